# `prune --keep 1` left old calibrations, with erased cases in them

**Found by** the review that opened the round. The damaged copy was found by reading, during the fix.

**How it showed.** A proposer that died between its two writes left a calibration that no record named. Every replica
copied it, and none pruned it. One missing file stopped a pruning halfway. A copy that was known to be damaged no
longer counted as held, so it was never deleted either.

**Fix.** Once anything has been pruned, a replica neither keeps nor copies a calibration that no record names. It holds
back while it lacks any kept epoch's record, since that record might name it. Deleting goes on past a failure, covers
damaged files, and is tried again.

**A trap.** A replica votes only when its files are the same as every other's. Had upgraded replicas dropped such a
file while an older one kept it, none that restarted would have voted again. So gossip has a new field,
`prunes_unnamed`, and a replica keeps the file while any other lacks that field. Writing the record first would have
prevented new strays, but removed no old ones.

**Tests.** The last six in `tests/epoch/test_pruning.py`. The review's script now leaves 0 files in both of its cases.

**Cost.** One field in the replicas' gossip, which older ones ignore. On real processes, three hubs of the last release with such a
file were upgraded in turn. Each voted again, and the file went once the last was upgraded.

**Also here.** A fault test that runs `prune` beside `mute` failed once under load: a hub that was switching to the muting's
epoch refused to prune. It now waits up to 5 s for the switch. The test was not changed.
