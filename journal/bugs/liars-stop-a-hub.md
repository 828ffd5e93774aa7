# A few liars could stop a hub

**Found by** the review that opened the round.

**How it showed.** Three nodes that dialled 45 times a second left 3-9% of questions in time. Three that saved up their
allowance and spent it at once made the hub stand still for 0.75 to 3 s.

**Cause.** The allowance belonged to the link, so each dial brought a fresh one. It held up to 16 MiB for ever. And bytes
that were earned by cheap replies could be spent on pins and pulls, which cost the hub far more.

**Fix.** `wire/meter.py` keeps one account for each name. A question earns only responses, and those lapse 5 s after its
deadline. Other messages and dials have small buckets of their own. Two more ways to save up were closed on the way: one
piece of a catalogue leaves in a turn of the loop, and a burst of handshakes is spread out, with addresses taking turns.

**Tests.** `tests/hub/test_metering.py`. With 3 or 8 redialling liars, 3,000 of 3,000 questions were in time, and the longest
wait was 0.09 s. The savers are cut off, and the longest wait beside them was 0.02 s.

**Cost.** After a hub restarts, 40 nodes need a tenth of a second more to link. An honest node that catches up on more than 5 s
of backlog in one burst loses its link, and dials again. No message changed.

**Left.** A handshake costs the hub about a millisecond before it knows who is there. A party that holds many half-finished
ones, and ends them all at one moment, is still limited only by their rate and their 10 s timeout. I did not try that.
By a later reading, the listener begins 200 a second, so about 2,000 can be held, and about 800 from one address. At a millisecond
each, ending them would take up to 2 s. That is an estimate, and it has no test.
