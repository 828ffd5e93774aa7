# The time of a reply showed a word that one note has

**Found by** a second reading of the docs' caveats.

**How it showed.** In a list epoch, a new candidate took 234 µs at the median if one note had it, and 196 µs if none did. Over 400
of each, timed inside the process, the first was the slower in 69% of pairs. A caller could have probed for a surname.

**Cause.** A name was spelled and looked up before the floor was applied to its patients.

**Fix.** `node/search/candidates.py` takes a word or code that is under the floor for one that the index lacks. The share fell to 53%, where chance gives 50 ± 4%.

**Test.** `test_the_work_on_a_new_candidate_does_not_show_a_rare_word` in `tests/search/test_privacy.py` counts calls, and not time.

**What failed.** Counting only affirmed uses lost "non-Hodgkin lymphoma", whose words are marked as negated. Counting patients from
the postings left 58%.

**Cost.** A name loses its profile if it reached the floor only through two spellings with different rare words, as B12 and B 12.

**Still open.** A phrase of common words is still searched for, so its time depends on how many notes have it. A trial of the first
variant gave 52% there. So is a word that reaches the floor only by counting a patient once affirmed and once negated.
`tests/known_issues/test_reply_time.py` shows the phrase: 1,175 calls against 1,125. No fix was tried, since passing over
such names would change scores, and with them every fingerprint, just before a release.

**Since 0.5.0**, [phrases are hidden too](../phrase-times.md).
