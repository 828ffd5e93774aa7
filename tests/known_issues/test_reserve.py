"""What `reserve_for_restarts` gives up to shorten slow restarts, and what is left of them."""

import asyncio

from concordance.hub.nodes.drift import DRIFTED
from concordance.hub.nodes.links import PROVING
from tests.hub.benches import until
from tests.hub.test_restarts import Night, _brisk, in_a_night  # noqa: F401
from tests.known_issues.showing import known, the_fault


@known("the sample lacks the cases that it has changed on")
@in_a_night
async def test_a_restarted_node_that_has_changed_on_a_stored_case_never_counts(night):
    night.restart("a", losing=night.rest[:1])
    await until(lambda: night.absence("a") == DRIFTED)
    with the_fault():
        assert PROVING not in night.verdicts["a"]


@known("a hub spoils the sample only for a sweep that it is following")
def test_a_failed_sample_is_spoilt_at_a_hub_that_starts_later(tmp_path):
    async def main():
        for each in (folders := [tmp_path / "first", tmp_path / "later"]):
            each.mkdir()
        first, later = [await Night(each).begin() for each in folders]
        first.restart("a", stalls_after=400)
        await until(lambda: first.absence("a") == PROVING)
        first.restart("b", losing=first.sample[-1:])
        await until(lambda: first.absence("b") == DRIFTED)
        later.check.learn(first.check.caught)
        later.restart("a")
        await until(lambda: later.absence("a") is None)
        return later.verdicts["a"]

    verdicts = asyncio.run(main())
    with the_fault():
        assert PROVING not in verdicts


@known("one failure spoils the sample for all")
@in_a_night
async def test_an_unchanged_plug_in_counts_after_the_sample_whatever_a_liar_does(night):
    night.restart("a", stalls_after=400)
    await until(lambda: night.absence("a") == PROVING)
    night.restart("b", losing=night.sample[-1:])
    await until(lambda: night.absence("b") == DRIFTED)
    with the_fault():
        assert night.absence("a") == PROVING
