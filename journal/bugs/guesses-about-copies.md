# Cases were merged by guesses about their wording

**Found by** a reader of the code, and known since ids came. A tester of the core saw repeated `--add` thin the commonest complaint from 10% to 7.7%.

**Cause.** A file's copies, and two files' overlap, were estimated from the long wordings, and the estimate was then dropped. A few short complaints are "in" any large file.

**Fix.** A guess now only lowers the rank.

- Within a file, only a repeated id or number, or the whole file again, is dropped. Other suspected copies stay and are scored, and each 19 cost one rank. So do confirmed cases that read alike.
- Between files, whole earlier files are recognised, and so are runs of rows in the same order. I first refused those too, which broke an overlapping `--add`. A single case that gives way to a row of its wording costs a rank. Over 20 of them, or a new answer for one of several alike, are refused with a request for ids.
- A case is removed only together with what may be its copy.

Dropping suspects at a whole rank each was the other choice, and costs 19 times as much. Working the suspects out afresh each time would need no stored flag, but then no `occurrence` could clear them.

A tester found that one rank in 19 is too little for the shorter list, which fell to 74.8%. Its rank now leaves those cases out of the count.

Copies of only short rows still counted as patients, until [a later fix](copies-of-short-rows.md).

**Cost.** One stray copy costs one rank. In a test with 300 cases, that left too few to pay for a muting, and under 199 cases it is a refusal if the copy could raise any rank, or a stratum has floors.

**Test.** `tests/hub/test_alike_cases.py`.
