# The documented restore let old things back in

**Found by** the review that opened the round.

| How it showed | Cause | Fix |
|---|---|---|
| A restore on the surviving disk used an epoch's number twice | Numbers jumped only if the backup was newer than the disk | Every restore jumps to the Unix time |
| A stolen key worked again, with no sign. Revoking it again revoked its replacement too. | Nothing compared the hubs with the authority's ledger | `status` does, with the operator's profile. `member revoke --again` gives only the old revocations, and the plain command stops at those if the hubs lack them. |
| A case that was removed after the backup went to every hospital again | Its removal was lost with the disks | `cases remove` notes the ids beside the profile. A calibration leaves them out if the epoch that removed them was lost. |
| `token revoke` said that too few nodes had heard of it | The pins were counted among the members of an epoch that was lost | They are counted among those of the newest epoch left, once every replica is linked and none has the lost one |
| Every later backup warned of the lost epoch | A missing record was a gap even below the pruning | It no longer is |

**Tests.** `tests/end_to_end/test_restoring.py`, and the last two in `tests/epoch/test_whole_backups.py`.

**Dropped.** Refusing a plain `calibrate` after a restore would have broken the documented step 3, and the operator
still would not have known which cases to remove. A list of ids with no epochs would have undone a deliberate re-adding.

**Cost.** A status has two new fields, `revocations` and `stored_epoch`. While the newest epoch is lost, an order takes
1.5 s. After any restore, even on one replica of a sound consortium, the next `calibrate --if-changed` runs.

**A refused restore left epochs behind.** The tester of restores found a damaged backup's sound records on the disk after
the refusal. A restore now checks every file before it writes any, so it unpacks the backup twice. The test is
`test_a_damaged_backup_leaves_none_of_its_epochs_on_the_disk`.

**A restore undid a fresh calibration.** The same tester restored on a replica that had missed a fresh calibration on empty
disks. The backup's higher epoch then won at the other hubs, in 2 of 2 runs, since a restore sees only its own disk. The first
guess was that this needs a change of protocol. It did not: the backup's epochs now wait in `data_dir/restored/`, and the running
replica makes the same comparison once it has copied what the others hold. The backup's pruning waits with them, or it would
delete fresh calibrations. The test is `test_p3_a_restore_on_a_replica_that_lacks_a_fresh_calibration_leaves_it`. The cost is that
an empty replica serves a backup only once a node or a replica shows one of its epochs, or all replicas have started.

**A restore made `data_dir` readable by all**, unlike a hub's start. The files in it had their own modes. Both now make it alike.

**The profile's list of removed cases missed one, and dropped another.** The operator's tester reworded a condition after the
backup and then removed one of its cases. Its id had changed with the answer, so it came back. And a case that was added again on
purpose was dropped for as long as the list named a lost epoch. The list now has a hash of the wording alone. It forgets a case that
its profile gives again, and spares one that any epoch since the loss was without. The test is
`test_a_profile_keeps_a_removed_case_out_when_the_nodes_have_forgotten_it`.

**A removed case returned under another profile**, such as a timer's. After a loss of every hub disk only the nodes can know. So
a removal is now an order too, and hubs give the nodes a sealed list of those, which a node shows when it links. Cases are named
by a keyed hash of their wording: from a case's id, a node that has seen the question could have worked out its answer. The tests are
`test_a_removed_case_stays_out_whoever_calibrates_after_a_restore` and `tests/hub/test_removed_cases.py`. It costs two optional
fields on a node's link, of up to 32 KiB once. Nodes keep the list only in memory, since on their disks its epoch numbers would
outlive a fresh start. So if they all restarted too, the profile's file was still needed,
until [a later fix](removed-cases-returned.md).

**A removed hub came back with an older backup**, with no sign. `status` now compares the hubs with the ledger for that too. The
test is `test_status_names_a_removed_hub_that_a_restore_lets_back_in`.

**A late node let a restore undo a fresh calibration after all.** The tester of the fixes to orders paused one node through the loss.
It later showed the backup's epoch, which the replicas took as settled, and so a restore took the two histories for one. An empty
replica likewise took up the backup on that node's word. Histories are now compared by the records that a disk holds, and no node's
word counts. The test is `test_p3_a_late_node_does_not_let_a_restore_undo_a_fresh_calibration`. The cost is that an empty replica
serves a backup only once another replica has one of its epochs, or all have started. The tester also saw `cases list` show the old
cases of an answering-only hub that had been down through the loss. That was real: it listed 300 old cases where the replicas had 400 new ones,
since the command took the highest epoch of any hub. `cases list` and `export` now ask only replicas, if any replies. They therefore read every hub's
status even with `--epoch`. The test is `test_an_answering_hub_from_before_a_fresh_start_lists_none_of_its_cases`.
