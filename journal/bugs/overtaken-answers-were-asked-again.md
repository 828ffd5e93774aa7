# Liars could have an answer overtaken, and so asked again

**Found by** the fixer of [liars' choice between two epochs](liars-chose-an-epoch.md), who left it.

**How it showed.** On real processes, two liars held a question up while the epoch changed. Two hubs answered other questions in the new epoch before it came.
HAProxy and plain HTTP callers must then drop it and ask again. So liars could stall whenever the old set held the right answer. The worse of two sets had covered 92.5%.

**Cause.** Only the Python client kept newer answers back.

**Fix.** Hubs do so too, in `hub/answering/handover.py`. Each tells the others once it has no question out in an earlier epoch, and an epoch's first answers
wait for that, plus 50 ms. No answer waits more than 50 ms past its own deadline. A second copy at another hub waits too, so the first copy's answer comes first.

**Test.** `test_p6_liars_cannot_have_an_answer_overtaken_so_that_it_is_asked_again`.

**Weighed.** HAProxy could make the drop final, with a 409. But every change of epoch would then refuse some questions for good, and a clinician would ask again anyway.

**Cost.** Under load, the first answers of an epoch wait about 50 ms, and liars can make that one deadline. Neither was measured. Hubs have one more message, which 0.5.0 is not sent.

**What is left.** Nobody waits for a hub that is cut off, has a stalled disk or runs 0.5.0. Answering-only hubs don't wait for each other, since they have no link.
A caller's network can also delay one answer by over 50 ms.

## Why a retry after a refusal has no fix

Take a caller that asks until it is answered, with one honest node away.

1. The liars can get any try refused by going silent, since the hub must then refuse. So they can put a question off until a later epoch, or let it be answered now.
2. The question is therefore covered only if both epochs' sets would hold its answer. For 95% of that, either the later set must contain the earlier one, or the two must share the 5%.
3. A hub can't give the earlier set later. Honest nodes' earlier scorers may be gone, and the hub that has their replies may be too. Nor can it tell a retry: the caller may
   use another hub, id or wording. So it would have to do that for every question, and sets could then only grow from epoch to epoch.
4. Sharing takes 97.5% for two epochs, and more for each further one. With n cases no cutoff can promise over n / (n + 1), so that ends after finitely many epochs.

So the promise must count each question asked, as P6 does. This shows that no fix is complete. Hubs could still remember tipped refusals for a second or so,
to stop a balancer's immediate retry from landing in the next epoch. That was not built. `tests/known_issues/test_retries_across_epochs.py` stays.
