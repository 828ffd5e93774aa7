# An older copy of the operator's folder undid a hub's removal

**Found by** a second reading of the docs' caveats.

**How it showed.** After `hub remove`, `hub add` from an earlier backup of the folder succeeded. It signs the whole list, which
still had the removed hub.

**Cause.** A statement's number comes from the clock, so one from a stale folder is always the newest.

**Fix.** A hub's status has the number of the statement that it follows. The three commands refuse, before they sign, if that is
later than the folder's and is not the last that the folder signed. That exception lets a command run again after a lost reply.

**Test.** `test_an_older_copy_of_the_folder_brings_back_no_removed_hub` in `tests/provision/test_changing_hubs.py`.

**Cost.** One more field in the status, and one more call. A hub of an earlier release gives no number, and so no protection.
