# `hub backup` refused a disk of 0.1.0

Found by the operator tester. Reproduced with the stored samples of 0.1.0's epochs and orders: "orders.sqlite is missing or empty".
The last release has the same check.

**Cause.** 0.1.0 keeps its orders in `directives.json`, and the check for lost orders knew only the later file.

**Fix.** That file is enough if the disk has no trace of a later release. Later releases leave it in place, outdated, so the
backup also warns. A disk with neither file is still refused, since it looks like one that lost its orders.

**Test.** `test_a_disk_of_the_first_release_is_backed_up_with_its_orders`.
