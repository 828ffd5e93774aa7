# A sync of the journal's zeros could take the report of a lost write

**Found by** a second reading, before any release had the native appender.

**How it showed.** Only in a test whose disk reports a failure once to each opening of a file, as Linux does. The thread that makes room
got the error, and the appender's next sync succeeded. So an answer could leave with its record on one disk fewer than promised.

**Cause.** Both threads synced the same descriptor. An error while making room is not fatal, and was only tried again.

**Fix.** The zeros have an opening of their own, made with the appender's. A copy of the descriptor would share its errors. One that is
opened for each step would fail when a flood has used up the descriptors. No other file of a hub or node has two threads that sync one opening.

**Test.** `test_making_room_does_not_use_up_the_disks_report_of_a_lost_write`, in `tests/hub/test_audit_writer.py`. No real disk was made to fail.

**Cost.** One more descriptor for each file. One fault of the disk may now be reported twice.
