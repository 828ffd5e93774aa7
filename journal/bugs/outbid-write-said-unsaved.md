# "Nothing was saved" was said of an epoch that then took effect

**Found by** reading.

**How it showed.** A hub wrote a record, was outbid, and lost its majority before it could reserve another number. The
command said that nothing was saved. When the links returned, the record was given a new number and served.

**Cause.** A failed reservation always said so, whatever an earlier attempt had left on the disk.

**Fix.** Once a record is written, later failures to reserve say that it may still take effect. It costs nothing.

**Test.** `test_a_write_that_was_outbid_is_not_said_to_have_saved_nothing` in `tests/epoch/test_replication.py`.
