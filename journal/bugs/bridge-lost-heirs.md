# A bridge across an edition lost some of a condition's patients

**Found by** [a second reading](../editions-second-reading.md). No release had it.

**How it showed.** The earlier rule kept a condition, and the bridge's set lacked one that had taken some of its patients. For that minute,
liars who forced a retry could have those patients missed more often. It took one of these editions:

- Synonyms or narrower codes of one condition went to two others, or a condition left and others took its synonyms.
- A synonym went to a condition that had taken one from the same place before.
- A condition's origin was `*`, and it was an old one, or also had a named origin or a narrower code.
- An edition with such a condition was reverted.

**Cause.** `Heirs` read `History.parts` as a full account of who went where. It is kept for another purpose, and names one taker for each
condition. The safeguard covered only conditions that nothing else accounted for.

**Fix.** `Heirs` also compares what the two catalogues make of each changed name, with the code that calibrations use for that. It counts
every recorded part of a condition that was split again, and links a part of `*` to everything.

**Test.** `test_p6_every_condition_that_may_take_its_patients_is_kept`. The test of reverts had left `*` out, and no longer does.

**Cost.** Sets can be full for a minute after such a revert. The time to prepare a bridge was not measured.
