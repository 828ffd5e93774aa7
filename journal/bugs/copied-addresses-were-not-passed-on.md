# After a restore, an empty disk readmitted a removed hub

**Found by** a tester of the operator's tools. Hubs were added and removed after a backup, and the restore followed recovery.md. All looked well.
Later, nodes that lost their disks never dialled the new hub, and a replica on an empty disk linked to the removed one.

**Cause.** The operator's copy of `addresses.json` mended each replica's own book. But only the standing order is passed on, and that was still the backup's.

**Fix.** A calibration, which is the restore's last step, saves the book's statement as an order if the orders have only an older one. The authority has signed it, so nothing new is trusted.
The tester's script now passes.

**Test.** `test_addresses_that_were_copied_to_a_restored_hub_reach_an_empty_disk` in `tests/end_to_end/test_restoring.py`.

**Cost.** One check of a signature for each calibration. No format or protocol changed.
