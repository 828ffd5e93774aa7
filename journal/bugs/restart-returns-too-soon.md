# `cluster restart` returned before a question would count its nodes

**Found by** the review that opened the round: `make test` failed once on 2 cores, in
`test_p3_restarted_hubs_and_nodes_serve_the_same_open_sets`.

**Cause.** The node was not ready. It had not been passed over. The wait knew of the replay check, but a node that is still
preparing the catalogue gives that as its reason instead. On one busy core, `status` showed such nodes just after 4 of 6 restarts.

**Fix.** The wait covers both reasons. `tests/lab/test_readiness.py` has a node that takes 5 s to prepare, and failed before.

**Other exact checks of `missing`.** With a spare place, a hub rightly passes over a node whose receipt is 50 ms late, so
`missing == []` asked more than the product promises. `whole_answer` first checks that `status` counts every node, which the
old checks did not. It then excuses only a node that was passed over at no cost in budget, and at most twice. Clusters with a
budget of 1 have no spare place, and their checks are unchanged. The excuse was later taken out again (weakened-muting-tests.md).

`test_confirming.py` searched the files of running hubs as they moved. It now reads a folder again if anything changed meanwhile.
