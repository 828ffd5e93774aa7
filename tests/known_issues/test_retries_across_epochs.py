"""A caller that asks again after any refusal, or for an overtaken answer, lets liars choose."""

from concordance.hub.refusal import HubRefusal
from tests.hub.test_answering import make_epoch, scenario
from tests.hub.test_ending_epochs import coverage
from tests.known_issues.showing import known, the_fault


@known("a hub can't tell a retry from a new question")
@scenario
async def test_questions_that_are_asked_again_after_every_refusal_are_covered(bench):
    async def ask(text):
        try:
            return await bench.ask(text)
        except HubRefusal:
            return await bench.ask(text)

    for name in "ab":  # and one honest node is away
        bench.connect(name)
    covered = await coverage(bench, ask)
    with the_fault():
        assert covered >= 0.95


@known("one node's decline could be a liar's choice")
@scenario
async def test_a_change_of_epoch_refuses_nothing_beside_a_node_of_the_last_release(bench):
    def declines_once_it_has_moved_on(asked):
        bench.epoch = make_epoch(2)
        return "failed" if asked.id == 1 else b""

    for name in "ab":  # and the budget is away
        bench.connect(name)
    bench.connect("c", declines_once_it_has_moved_on).version = "0.5.0"
    with the_fault(HubRefusal):
        await bench.ask()
