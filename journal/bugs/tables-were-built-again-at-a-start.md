# A hub built its tables again at a start

**Found by** a tester at full size, and by the national check. The third cause was found by reading.

**How it showed.** After a power cut, a hub answered nothing for the 10 to 48 s of a build. The hub that had calibrated built again after any restart.

**Causes.**

1. Tables of over 8 MB were not synced, lest a slow disk look stalled.
2. The calibrating hub's draft had `floor=0`, and the stored record has `0.0`. They are equal, but encode differently, so the table's key differed. That hub also described the epoch in other bytes.
3. As soon as one table was in use, all other files were deleted. Those of later services and of bridges had yet to be read.

**Fixes.** A table is synced a megabyte at a time, and each step is timed by itself. A record is decoded from its own encoding before it is keyed or stored, so no field's type can differ between hubs.
The folder is left alone while any epoch is being prepared.

**Tests.** `test_a_hub_builds_no_table_of_any_service_or_bridge_after_a_power_cut`, in which the old code built two of four. `test_a_table_outlasts_a_power_loss_and_no_sync_is_large`, and
`test_a_whole_number_for_a_float_changes_neither_the_key_nor_the_stored_epoch`.

**Cost.** A new table of 220 MB takes 220 syncs, beside those of answers. I did not measure what that adds to their waits.
