# A killed hub lost its last draws and replies

**Found by** a tester, who once saw `sampled: true` for an answer that was later listed as not sampled. The outside check had shown
kills losing the replies of 155 and 160 answers.

**Cause.** An answer waited only for its summary. Draws and replies gathered in memory for up to 0.25 s and 0.1 s.

**Fix.** The summary carries the draw, and any hub that takes a copy or reads its journal again puts that in the map. Waiting for the
map's own write would have slowed a quarter of all answers. Replies are written before the answer leaves, on a thread of their own,
and synced afterwards.

**What is left.** A power cut loses about the last 0.1 s of replies, and a lost disk all of them. No answer waits for a disk that
fails or is stuck for 0.25 s. A second copy would double some 30 GB a day, and was not built. Another tester could not show the lost
draw again on real processes, so only the simulated hubs show it.

**Test.** `tests/hub/test_audit_of_what_left.py`. The outside check no longer excuses a kill. Eight kills of real hubs under
load lost the replies of none of 2,359 answers.

**Cost.** With 40 nodes at 300 questions a second, in three alternating runs on 32 cores, p50 went from 9.6-10.7 ms to 10.8-11.6, and
p99 from 23-27 ms to 32-37. Files of replies are 15% larger, since their blocks are smaller, so `keep_bytes` holds fewer answers. The
commit that was timed also has the fixes for refusals on record and for hung disks.
