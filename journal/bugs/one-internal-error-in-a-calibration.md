# One first calibration ended in `internal_error`

**Found by** a fixer, once, in `test_may_stop_counts_nodes_that_are_linked_but_always_late` on busy cores. The hub's log was not kept.

**The cause is not known**, and no test shows it. A second reader found nothing that should raise. A hub's child process imports the source
afresh, and that checkout was rebased at about that time, so it may have mixed two versions. That is only a guess.
