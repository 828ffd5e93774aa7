# A full disk held up every epoch, and a hung one could freeze its hub

**Found by** a tester of disks. The freeze was a stated limit.

**How it showed.** With one replica unable to write, `mute` took 17.5 s and `calibrate` 18.7. A hub whose log or look at free space
hung answered nothing, and needed SIGKILL.

**Cause.** Hubs told each other only of a stall, and not of an error. Those looks, the log, the check for a new certificate and the
rename in a pruning ran on the event loop.

**Fix.** An error is told as a stall is, so those commands took 0.8 and 2.2 s in one run. The rename is a write like any other.
`hub/briefly.py` does the rest in a thread, and waits half a second at most. A plain queue for the log lost, since a kill would drop
the lines that matter most.

**Tests.** `test_no_epoch_waits_for_a_replica_whose_disk_takes_no_writes` and
`test_a_hub_whose_log_hangs_with_its_disk_says_so_and_ends_on_a_signal`. No test hangs the rename.

**Cost.** A trip to a thread for each line and each look, not measured. A hung log keeps 10,000 lines, and drops the rest. The very
first order after a disk fails can still wait 1.5 s.
