"""What `reserve_for_restarts` gives up to shorten slow restarts, and what is left of them."""

from concordance.hub.nodes.drift import DRIFTED
from concordance.hub.nodes.links import PROVING
from tests.hub.benches import until
from tests.hub.test_restarts import _brisk, in_a_night  # noqa: F401
from tests.known_issues.showing import known, the_fault


@known("the sample lacks the cases that it has changed on")
@in_a_night
async def test_a_restarted_node_that_has_changed_on_a_stored_case_never_counts(night):
    night.restart("a", losing=night.rest[:1])
    await until(lambda: night.absence("a") == DRIFTED)
    with the_fault():
        assert PROVING not in night.verdicts["a"]


@known("one failure spoils the sample for all")
@in_a_night
async def test_an_unchanged_plug_in_counts_after_the_sample_whatever_a_liar_does(night):
    night.restart("a", stalls_after=400)
    await until(lambda: night.absence("a") == PROVING)
    night.restart("b", losing=night.sample[-1:])
    await until(lambda: night.absence("b") == DRIFTED)
    with the_fault():
        assert night.absence("a") == PROVING
