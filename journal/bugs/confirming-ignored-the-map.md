# After an edition with a map, confirming took hits for misses, or took only hits

**Found by** a tester of the operator's tools.

**How it showed.** Answers waited for their diagnoses while an edition gave every condition a new code and wording. Confirmed by the new code, 680 of 680
hits were saved as misses, and `coverage_low` rose. By the old code, all hits were taken and all 9 misses refused, so the hub itself chose the easy cases.

**Cause.** Confirming looked names up in today's catalogue and in the answer's set, and never in the maps that calibration follows.

**Fix.** `hub/http/diagnoses.py` reads the name and the set through the same `Edition` as a calibration. An earlier name that may mean two conditions is refused.
The tester's script now gives 666 hits and 9 misses, by either code.

**Test.** `tests/hub/test_confirmed_names.py`.

**Cost.** A hub's first confirmation in each calibration builds the edition's tables, off the loop. I did not time that. No format changes.

**The first fix was incomplete**, as the next tester found. It asked the edition only about names that today's catalogue lacked. But an old code
falls back on its category, so 700 of 900 were saved as the category. And a row number that had moved was refused for hits, and saved as the neighbouring
row for all 28 misses. Now the edition always reads the name, and a reused id is checked against the answer's own catalogue. That loads an old
epoch once, and once that epoch is pruned the caller must send the text.

**A split made earlier hits look like misses**, which the same tester found. A set that held `X04` was scored against `X04.4`, which its catalogue lacked, and live
coverage read 87% for a true 99%. The watch now starts afresh at an edition that adds conditions, as it does for new cases. That costs the evidence so far.
Such a confirmation still returns `covered: false`, since the set did not hold that condition, so the tester's script still exits with 1.
`test_an_edition_that_adds_conditions_starts_the_watch_afresh` shows it.
