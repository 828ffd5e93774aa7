# A hospital of 25 million notes

**Decision:** passages are sorted in 16 piles. Nothing more was made parallel, since four cores already take under half of the hour that sixteen were allowed.

## Disk was the limit, and not cores

The figure had only been extrapolated. Planning a real run showed that indexing kept every term twice: once in a spool, in the export's order, and once by patient. That is 45 GB for 25 million notes.
It also read the spool's 19 GB at random, which is fast only while all of it stays cached.

Now each batch is sorted by its child process, and split by patient among 16 piles. A pile is sorted, appended and deleted. So the peak is the snapshot and one pile, and only that pile need be cached.
A snapshot of 100,000 notes kept its bytes. `tests/search/test_passages.py` holds the peak to 1.1 times the result.

## The run

    python benchmarks/fitting.py WORKLOAD/hospital-09.jsonl DATA_DIR --grow-to 25000000

This is one run, on four cores that tests and experiments shared for much of it.

| | Seconds | Core-seconds | Largest process, with its mapped files |
|---|---|---|---|
| Indexing | 1,041 | 2,143 | 20.5 GB |
| Fitting both models, for lists and for 1,007 conditions | 498 | 473 | 16.8 GB |
| A restart | 16 | 16 | 0.5 GB |

That is 26 minutes. The snapshot takes 25.7 GB, and a question 54 µs, as it does at 40,000 notes. Most of that memory is files' pages, which the system can take back. All processes' own memory, sampled every few seconds, peaked at 3.4 GB.

**What it does not show.** The notes are one general hospital's 391,000, repeated for new patients, since the generator is slower than the indexer. Real notes have far more distinct words. The machine had 125 GB, so the snapshot
could stay cached, which on 32 GB it only just would.

## What more cores would give

The export's reader is one process, and took about 26 µs a note while it had its core to itself. That is 11 minutes, whatever else is done. Inverting and digesting take about 2, and each fit about 4. Spreading those over many cores could save
at most 10 minutes, and a fit is meant to stay out of a serving node's way.

`node cases` is slower than any of these. It reads every note on one core, and took over a minute for a hospital of a few hundred thousand. It was not profiled. A huge hospital should draw from one month's notes.
