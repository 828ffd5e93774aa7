# Liars chose between two epochs' sets

[A bridge](../bridges.md) has since replaced this fix.

**Found by** a reader of the rule, and measured by a second reader.

**How it showed.** With 10 made-up nodes and two caps, each epoch covered at least 95%, and the worse of their sets 92.5%.

**Cause.** A question that was out at a change of epoch was asked again in the new one, if it had failed or lacked a few nodes.
Liars could reply at once when the old set suited them, and otherwise stall until the change. They had a whole deadline for that.
The client gave them the same choice twice more: it dropped an answer that a newer epoch had overtaken, and it took a refusal to
the next hub.

**Fix.** A question stays in the epoch in which nodes saw it.

- A hub never drops replies that are enough for an answer.
- Once the next epoch is saved and prepared, a hub proves its own current by a probe *before* each question, and says so. Nodes then
  score it whatever they have pinned since, with the scorer that they had. So no honest node declines, and there is nothing to tip.
- If it still fails, with at most the budget declining and twice that missing, the refusal has the cause `epoch_ended` and the status 409. The library,
  the page and HAProxy take it to no other hub.
- The library holds a newer epoch back until the calls that were out have returned.

**Tests.** `tests/hub/test_ending_epochs.py` has a liar try that choice on the real answerer.
`test_p6_a_question_that_liars_hold_up_is_answered_in_the_epoch_that_they_saw` has real processes. The client's are the two `test_p6_`
in `tests/client/test_failover.py`, and the node's is the last in `tests/node/test_load_reports.py`.

## Weighed, and not built

| Idea | Why not |
|---|---|
| Give a retried question both epochs' sets | It mixes epochs, and a rescored node's reply can't be judged by its old row. |
| Refuse every question that a change catches | A calibration must refuse none. |
| Decide from the count of replies alone | Liars can tip any threshold. Only a proof from before the question is out of their reach. |
| Pay in the rank | Each epoch would need 97.5%, at all times. |
| Always ask again after a change | Liars still choose which questions are out when it comes. |

**What is left.** No hub can know that a caller's question is a retry, so a caller that asks again in a later epoch still gives liars
the choice. HAProxy and plain HTTP callers do that for an overtaken answer, which [hubs now prevent](overtaken-answers-were-asked-again.md).
`tests/known_issues/test_retries_across_epochs.py` shows it. The guarantees list the narrower ways.

**A noisy scorer's retry is no such choice.** The 0.2 points were for the worst of three tries, which takes sight of the honest replies.
Liars have none, and whether a try fails depends only on who replied. So the try that stands is a fair draw. This is an argument, and was not run.

**Cost.** No cutoff changed, so sets are the same, calm and attacked. A question that is out at a change keeps its missing nodes' whole
votes. While the next epoch waits for other hubs' tables, questions wait 10 ms and a round trip more. At a change, the library's first
answers wait for its slowest call. Neither wait was measured. `Questions` has one more field, which nodes of 0.5.0 ignore.

A tester of the fix ran such nodes beside new hubs, with 2 of 7 down and a budget of 2. Over 16 changes of epoch, 4 of 4,012 questions were refused for good, and 3 of 3,933
in a second run. With new nodes none of 13,619 was, and on 0.5.0 none of 5,370. One honest decline tips it. Excusing a node that runs 0.5.0 would trust a liar's word for its
version. It was [fixed in another way](old-node-tipped-a-refusal.md).

**Closed since.** [Every change now has a bridge](../bridges.md#every-change-has-a-bridge), and that test is in `tests/simulation/test_bridges.py`.
