# A hub's fast clock lets indexed patients count

**Found by** a tester of the record. With the answering hub 90 s ahead, all 20 cases from before the nodes' index counted, against none otherwise. Coverage was not measured.

**Cause.** The question's time is the hub's, and the snapshot's is the node's.

**Open, with no attempt yet.** A fixed margin would only move the limit. Each draw could instead note how far its hub's clock is from the nodes'.

**Test.** `tests/known_issues/test_fast_clock_dates_cases.py`.
