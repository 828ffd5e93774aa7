# A caught node was let back, unmended

**Found by** a tester of the core's answers.

**How it showed.** A node lost a stratum's condition, on 2 to 10 of 700 cases, and was caught. It counted again after a hub's restart,
after another hospital was scored again, or, if it was noisy, after 3 s. With one liar, that stratum went from 60 of 60 covered to 0.

**Cause.** The evidence lived in memory, under a key for the whole calibration. Only a number of owed replays was saved, and random
replays rarely meet a narrow change. A noisy node's evidence was thrown away at the catch itself. A catch by a lean was never saved,
hubs shared none, and extra cases were never replayed.

**Fix.** A catch now names the cases that failed, and the member's own row, and every kind of catch goes one way.
`hub/nodes/catches.py` has the rule. It bears on every calibration from before it until the node has repeated those cases there.
If a calibration lacks them, or 0.5.0 stored the catch, the node repeats every replayed case, which is as good as scoring it again on
those. Hubs send each other their catches as a link opens and at each change, and merging only adds. Each round of replays also has one
extra case, which is judged by its answer's level.

**Tests.** `tests/hub/test_catches.py`, for exact and noisy nodes: a restart, the upgrade, another's rescoring, `revert`, a rescoring
and then `revert`, and extra cases. `tests/faults/test_changed_nodes.py` wipes each of three real hubs in turn.

The tester's three scripts pass. Two of them first ended in their set-up, with two of five nodes missing, and kept no log. Their liar
passes replays of the main cases only, so most likely a replay of an extra case caught it too.

**Wrong guesses.** I first let a rescoring end the catch for all other calibrations, but `revert` can name any epoch. Telling old rows
from new ones by digest fails too, since a rescoring can give the very bytes of an old calibration, and the node would never return.
My first stand-in for an extra case's reply had its places out of order, so a noisy node's lost answers read as unchanged.

A tester of the fix found three faults in it. A row's name left out the extra cases, so a rescoring looked like a mending, and `revert`
let the node back. A catch bore only on one fingerprint, though one model serves all of a node's snapshots. And nodes that had been
scored again still owed every case of each later file, which with slow plug-ins stopped all answers for 63 s. So the hub that scores a
member now settles its earlier catches for the new row, and all other rows owe. The first and third scripts now pass. The second still
sees the node count. The hub's log shows why: the node no longer offers its earlier snapshot, so it is scored again, which is allowed.
`tests/hub/test_catches.py` has the case in which it does offer one.

**What is left.** A hub that is cut off from the one that caught the node knows nothing of it until its own replays do.

**Cost.** `replays.json` has format 2, and hubs have a new message, which 0.5.0 is not sent. After a `revert` to other cases, a
node that was caught repeats up to 2,000 before it counts. An honest noisy node
that is caught by chance may stay out longer. Neither was timed. Sets are otherwise unchanged.
