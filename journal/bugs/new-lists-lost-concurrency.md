# Lists with new candidates lost a plug-in its concurrency and batches

**Found by** a tester who read the fix in [new-lists-starve-a-token.md](new-lists-starve-a-token.md). It was never released.
One caller sent 25 lists a second, each with 10 new candidates, to a plug-in that computes for 15 ms and waits for 85.
With `concurrency = 8`, or with `score_batch`, 102 to 110 of 300 were answered. 0.5.0 answered all.

**Cause.** `node/costly.py` took a job for costly by its count of new candidates alone. It allowed one at a time, even if
they cost nothing more and there was nobody else to protect.

**Fix.** The bound holds only while both of these do.

- A job with over 8 new candidates takes, on average, 20 ms more processor time than twice that of other calls.
  Those figures were chosen by reasoning, and no others were tried.
- In the last 5 s, some share has asked that sends no such jobs.

**Measured** on a shared machine whose load was 55 to 100.

| Answers | With the fix | 0.5.0, at the same time |
|---|---|---|
| `concurrency = 8`, of 300 | 300, 300, 300 | not run |
| `score_batch`, four cores each | 289, 300, 300 | 300, 300, 300 |
| `score_batch`, six clusters on eight cores | 87, 300, 300 | 300, 127, 300 |
| `score_batch`, on the same cores as the flood below | 236 | not run |
| The light token beside a flood of new lists, of 450 | 445, 448, 440 | not run |

Every loss with `score_batch` was an `overloaded` from the hub. Since 0.5.0 has them too, I suspect the hub's own
charge for new candidates, whose discount halves after each slow answer. That was not confirmed.

**Cost.** The light token got 450 under the wider bound, in runs at another time. A caller that has been silent for 5 s may find
several costly calls already running. If new candidates really are dear and others are asking, even a plug-in that
computes on several cores still gets such lists one at a time.

**Test.** `test_new_lists_keep_concurrency_and_batches` in `tests/node/test_costly_jobs.py`. All eight cases fail without the fix.
