# One hub's refusal hid a copy that another may have saved

Found by the fixer of the client, by reading. Reproduced with scripted hubs: one took a confirmation or an erasure and then
broke the connection or fell silent, and the other said `not_saved: nothing was changed`, or `overloaded`. The caller saw only that.

**Cause.** A race reports one failure, and any refusal goes before a lost connection. Later rounds forgot earlier ones too.

**Fix.** The write collects, over all its rounds, the hubs that may have acted. Its last refusal keeps its type and code,
loses "nothing was changed", and names them. Raising `Unreachable` was considered and not tried: with one hub paused it would
change the type of every `NotFound` and `Overloaded`.

**Test.** `tests/client/test_ballots.py`. **Cost.** A hub that is silent before the connection is made is named too, though it can't have acted.
