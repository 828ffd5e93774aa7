# Callers keep to one hub

`gathering.patch` applies to b802e5bc, and its own tests pass. The tests of whole clusters were not all run with it.
[The journal](../../holding-the-peak.md#gathering-not-kept) has the design, and why it was not kept: it saved about 7% of the cores, and added 3 to 8 ms to the p99.

Time it again once a hub's loop is under half busy at 300 questions a second, with `benchmarks/path.py W FOLDER calm faults --peak 300`.
