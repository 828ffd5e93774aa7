# `mute --lift` accepted a node that had scored no case

Seen once, and reproduced in the driver's test: an operator's muting hides the cause `down`. The check for that looked only
for a missing fingerprint, but a node that was linked and silent has one. Once lifted, nothing marked it, so `calibrate --if-changed` left it.

**Fix.** The lift counts the node's replies in the calibration, and is refused under a half, with the remedy.

**Test.** `test_nor_one_that_was_linked_but_scored_no_case`. **Cost.** A node that missed most questions in one short stall is not
`down`, but if an operator mutes it, the lift needs a calibration first. An epoch in which such a node was already lifted stays
so until a `calibrate` without `--if-changed`.
