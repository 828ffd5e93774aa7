# Two things kept outside the epoch protocol

Neither choice was a measured trade-off. They follow from what must work when a majority does not.

## The replay check

A node must repeat a few calibration scores before it counts. The question was when to ask.

- **After the switch to a new epoch** is the obvious time. Every node would then be missing until it
  passed, and a recalibration under load would refuse questions. So each replica replays while it
  builds its table, before the activation, and keeps verdicts for both epochs.
- **A verdict was first keyed by the calibration's digest.** A fault test found the hole: a plug-in
  that changes its version and not its scores gives the very same calibration with a new fingerprint.
  The hub went on wanting the old fingerprint, and the node stayed missing until the hubs restarted.
  The key now covers the members too.
- **A node that fails must pass the same question**, or one that drifted on a tenth of the questions
  would get back in on a lucky draw. A replay with no reply changes no verdict, since a slow node is
  not a changed one.
- **The tolerance is 16 of 1,024.** Noise in a weight's last bits can cross one rounding step, and
  the largest step is 16. A drift smaller than that goes unseen.

It is no defence against liars, who can see that a question is a replay.

## Standing orders

This design was replaced: see [standing-orders.md](standing-orders.md).

A quarantine has to work with no majority, and survive restarts. Tokens, revocations and the list of
next members have the same shape, so they share one map in which the latest order for a name wins,
and which hubs pass to each other.

- **Putting them in the epoch** would need a majority and a table build to revoke a token.
- **Telling each hub from the command, with no gossip**, would lose the order on a hub that was down
  or wiped, which would then count a node known to be hacked.
- **A counter as the version** ties when two cut-off hubs get opposite orders. The version is the
  clock, but never below the known version plus one, so a hub with a fast clock can't freeze an order.

The cost: a hub with an empty disk has no orders until it reaches another replica. It has no epoch to
serve until then either, but it does accept a configured token that was later revoked.

## The set-aside fifth

Choosing it by position or by a plain hash would let liars behave on exactly those questions. A fresh
random draw at each calibration would let a muting that was chosen on a question meet that question
among the next cutoffs. So it is a hash keyed by the hubs' secret, with a threshold and not a count:
a question stays on its side as the file grows. The fifth is therefore 499 or 521 of 2,500, not 500.
