# A node that fell behind spent more on each question

**Found** by the check of 250 hospitals, where two services once fell to 18% answered, and nodes took 53 ms a question against 21. It [suspected](../national-check.md) this cause.

**Cause.** A node scores a prompt batch whole, and sends and records it as one. Three things turned a batch into one job for each question, each with its own call, reply and line:

- it had queued for an eighth of the deadline;
- its scoring had taken 10 ms by the clock, which waiting for a core is enough for;
- any job was waiting. So a node that could carry its load in batches, but not in jobs, never got back.

**Fix.** Late batches wait whole, behind fresh ones. The 10 ms are processor time. The built-in ranker passes waiting jobs.

By `benchmarks/node_wakes.py --sources OLD NEW`, with ten nodes of each at once, on a busy machine. Each cell is one run, in µs of a node's processor for a batch.

| Questions in a batch | Prompt: before, after | With `--late`: before, after |
|---|---|---|
| 10 | 696, 699 | 1,239, 689 |
| 60 | 1,851, 1,843 | 4,642, 1,731 |

That is 2.5 times the prompt cost, as in the collapse. **The collapse itself was not run again**, so this is its likely cause, and not a proved one.
The table has the first two changes. The third was not timed. A quick plug-in still gets jobs while any wait, since only jobs keep callers' shares.

**Test:** `tests/node/test_catching_up.py`. Each of its three failed before.
