# One writer for epochs

Four places read the newest record and wrote a new one later: calibration, an operator's mute, the
muting policy and the takeover of a stranded record. Three of them passed `derived=True`, and were
refused if another record had come first. Calibration did not, since seconds of scoring must not be
thrown away for a mute. But it copied the operators' mutings from the record that it had read. A mute
that was acknowledged while it chose its power and built its table was undone without a word. A test
that mutes as soon as scoring ends showed it for a mute and for an unmute.

| Option | Why not |
|---|---|
| Refuse mutes while a calibration runs | Another hub's calibration can't be seen, and a mute is often urgent. |
| Reserve the number first, and hold it while calibrating | Any other hub may outbid it, so it is no lock. |
| Patch the mutings into the finished draft | The power and the other mutings were chosen given them, and the table and the zero-cutoff check too. |
| Keep mutings as standing orders | A set must be a function of the epoch. |

So `propose` takes a function of the newest epoch, and calls it again if the record under the reserved
number is not the one that the function saw. Scoring stays outside it. Only the choice and the table are
repeated. None of the other options was built.

The function runs outside the hub's own lock on proposals. Inside it, a mute on the calibrating hub would
have waited for the table.

Two cases needed care. A proposal that is outbid may find its own unsaved record as the newest. A mute
would then see nothing to change, and report an epoch that is not saved, so the same draft is given a
new number instead. And when the newest record is lost, the function gets the one before, so that a
calibration finds the stored questions. A record can also merely *seem* lost to a hub that is cut off,
so the hub looks again once a majority has answered.

## Votes without a callback

Replication used to call up into the hub, so that the hub stopped vouching for an activation before it
voted for a higher one. Waking a task with an event would do so too, but only because of the order in
which asyncio runs callbacks. The vote loop is now a generator, which yields before each round of votes
leaves. The reader's loop body is the ordering.

The table cache was two dictionaries and a rule for forgetting. It is now a dictionary of weak
references, and one strong reference to the last table built.

## A slow calibration undid a quick one

`propose` calls a change again on the newest epoch, but a calibration had taken its questions and settings from
the epoch that was newest when it began. So it undid an `--add` or `--strict` that another hub acknowledged
meanwhile. Refusing whenever the epoch had changed would fail on every muting, and a list of the fields to compare
would miss the next new setting. So it plans again from the epoch that it is about to follow, and starts again if
the plan differs. A file replaces the cases that were stored when it came, and keeps those added since.
