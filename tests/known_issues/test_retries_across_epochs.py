"""A caller that asks again after any refusal lets liars choose."""

import asyncio
import time

from concordance.hub.answering.handover import Handover
from concordance.hub.refusal import HubRefusal
from tests.hub.test_answering import scenario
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


@known("an answer is kept back only until its own deadline")
def test_an_epoch_with_a_shorter_deadline_overtakes_no_answer():
    async def is_overtaken():
        handover = Handover(None)
        handover.enter(1)  # with a long deadline
        newer = asyncio.create_task(handover.wait(2, time.monotonic()))
        done, _ = await asyncio.wait([newer], timeout=10)
        return bool(done)

    was_overtaken = asyncio.run(is_overtaken())
    with the_fault():
        assert not was_overtaken
