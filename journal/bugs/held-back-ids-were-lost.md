# Questions that a client held back could leave the sample of diagnoses

**Found by** a second reading, before any release held questions back.

**How it showed.** The ids of up to 32 held questions go along with the next that is sent. If that one reached no hub, was given up, or was
turned away at the door, no hub heard of them. Nor did any hear of a question that the door refused. Liars can cause load, so they could
choose when that happened, and the proof would have been charged for too few refusals.

**Cause.** The client forgot the ids as soon as it had put them in a request.

**Fix.** It takes them back unless a hub's reply shows that they were read. The door's refusal has a detail of its own, and its question joins
them. Sending them again after every `overloaded` was dropped on paper: each id costs its token a request, and most replies to a flood are those.

**Test.** `test_ids_that_may_have_reached_no_hub_go_along_again`, in `tests/client/test_restraint.py`.

**What is left.** A client keeps the newest 10,000, and loses them if it closes. Ids that come with a token over its rate are dropped, as that
token's own questions would be. A question that ends as `Unreachable` is no refusal, and is not sampled. No node has seen any of the held ones.
