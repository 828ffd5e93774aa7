# Catching up flooded the line

**Found by** a tester of disks and links.

**How it showed.** Copying 9 MB of summaries at 20 Mbit/s took 244 MB and 50 s, and the replica refused most questions. At
3 Mbit/s a calibration of 4.7 MB never arrived. Each new link carried every confirmation again.

**Cause.** Every report of summaries called up a page, though the last was on its way. A blob's window of 1 MiB was pulled again
after 2 s, and three stalls threw all away. Two maps that differed at all were sent whole, both ways.

**Fix.** A link has one page of summaries in flight. A blob's window is what the line carried in half a second, a late one is
chased with a pull of one byte, and a broken download goes on from any replica. A link's first message has checksums of 4,096 parts
of the confirmations, and only the parts that differ are sent. Remembering a place in the other's log lost to that, since it would
not outlast a restart.

**What went wrong.** I first dropped a download as soon as its blob was held. After a restore the replies to it were then ignored,
and the hub waited out three stalls. An existing test of restores caught it.

**Result.** In one run of each script, 8.6 MB took 18 MB and 7 s, and the calibration was there when the command ended. Each other
replica still sends the summaries once.

**Tests.** `test_no_block_crosses_a_slow_link_twice`, `tests/epoch/test_slow_lines.py` and
`test_a_new_link_carries_little_more_than_the_entries_that_differ`.

**Cost.** Up to 50 KB as a link opens, a list of the map's keys in memory, and a round trip or two for each large blob. Not timed.
A hub of 0.5.0 still sends as before.
