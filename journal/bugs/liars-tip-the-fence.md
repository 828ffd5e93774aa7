# With 9 to 16 honest nodes confirmed, liars chose which questions were answered

**Found by** the review that opened the round, as a limit that guarantees.md stated in place of a fix.

**How it showed.** An answer needs 2A + 1 confirmed replies. On a bench of four nodes with two honest ones confirmed, a liar that
called itself confirmed only for questions that it liked got those answered, and the others refused.

**Cause.** The proof that the epoch is current came with the replies, and so after the liars had read the question.

**Fix.** In that state only, `hub/nodes/fence_check.py` has the nodes echo a probe before the question leaves. 2A + 1 confirmed
echoes in the hub's epoch are the same proof, and hubs already confirmed their orders so. If it passes, the replies' own flags are
ignored. If not, the question is refused unseen. A liar can bring the state about in a small consortium, or hide it, but it can hide
it only when enough honest nodes are confirmed.

**An idea that was dropped.** Refusing unless 3A + 1 nodes are confirmed would let one liar stop a consortium of 3A + 1.

**Tests.** `tests/hub/test_fence_check.py`. Three of its four tests failed before.

**Cost.** In that state a question waits 10 ms and one more round trip. No message changed, and older nodes echo the probe.
