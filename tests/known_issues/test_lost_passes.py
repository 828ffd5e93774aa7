"""A row that no pass names is excused by any earlier sweep of its service."""

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.nodes.drift import replay_key
from concordance.hub.nodes.links import UNCHECKED
from tests.epoch.builders import make_draft
from tests.hub.benches import NAMES, until
from tests.hub.test_restarts import CANDIDATES, SOUND, _brisk, in_a_night  # noqa: F401
from tests.known_issues.showing import known, the_fault


@known("hubs can't tell it from a row that was made from the one that it repeated")
@in_a_night
async def test_a_plug_in_repeats_a_later_calibration_that_no_pass_names(night):
    others = [CalibrationQuestion(f"other {at}", CANDIDATES, 0) for at in range(1_000)]
    calibration = Calibration(tuple(ScoredQuestion(each, (SOUND,) * 4) for each in others))
    record = replace(make_draft(calibration, NAMES, 1), number=2)
    night.restart("a")
    await until(lambda: night.absence("a") is None)
    await night.check.include(record, calibration)
    verdicts = night.bench.links.by_name["a"].verdicts
    await until(lambda: verdicts.get(replay_key(record), UNCHECKED) != UNCHECKED)
    with the_fault():
        assert len(night.nodes["a"].asked) >= 2_000
