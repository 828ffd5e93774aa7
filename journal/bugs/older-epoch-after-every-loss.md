# An older epoch was served after every disk was lost and every node restarted

**Found by** a tester who checked clients' records against the promises.

**How it showed.** A caller saw epoch 3. Every replica lost its disk, every node restarted, and a backup of epoch 2 was
restored. Hubs then answered in epoch 2, unless the caller sent `min_epoch`.

**Cause.** Nodes pin an epoch only in memory, so nothing in the consortium remembers the later one.

**It is still open, and no fix was tried.** Nodes could keep their pins on disk. Or hubs could refuse after every such
restore until a calibration, even if the backup is current.

**Test.** The second in `tests/known_issues/test_restored_tokens.py`.

**A second look, with no code.** Nodes would store the signed activation at each change of epoch, and show it unconfirmed after a start. Hubs already
refuse when a node shows a later one. That needs a new file at nodes, and it changes what every restarted node shows, on which the proof of the order and its simulations
rest. It was judged too wide to land without a round of fault tests. It is still the fix to try.
