# Clearing the nodes' pins served an older epoch

**How it showed.** A caller saw epoch 2. Every replica then lost its disk and the hubs' `secret`, and was restored from a
backup of epoch 1. The operator ran `hub resume --clear-pins` while the nodes were away, as the manual allows. Once they
linked, hubs answered in epoch 1, with every node's disk intact. That breaks P4. No release had the command.

**Cause.** A clearance had a node forget all that hubs had given it. Only the mark and the pages are sealed with the
secret. The activation is signed with a replica's own key, so it was still good, and it was the last trace of epoch 2.
The existing test cleared pins with no later epoch, so it could not see this.

**Fix.** A node keeps its activation through a clearance. Hubs then refuse questions until a calibration, which takes a
higher number, as after any restore that lost an epoch.

**Test.** `test_p4_clearing_the_pins_brings_no_older_epoch_back` in `tests/simulation/test_restore_meetings.py`.

**Cost.** None. No command now takes a node back to an older epoch.
