"""A question is dated by its hub's clock, and a snapshot by its node's."""

from concordance.hub.cases.indexed import Indexed
from tests.hub.test_editions import drawn, with_confirmed
from tests.hub.test_stored_cases import OLD, after, labelled
from tests.known_issues.showing import known, the_fault


@known("nothing records how far apart the two clocks were")
def test_a_case_from_before_every_index_is_left_out_though_its_hub_was_90_seconds_ahead():
    asked_ms, indexed = 1_000_000, Indexed(dict.fromkeys("abc", 1_050_000), 1)
    stored = after(None, questions=labelled("gout", "gout", "flu"), catalogue=OLD)

    def cases(ahead_ms):
        sampled = [drawn("a sore toe", "gout")._replace(time_ms=asked_ms + ahead_ms)]
        return with_confirmed(stored, sampled, indexed=indexed)[1].cases

    assert not cases(0)
    with the_fault():
        assert not cases(90_000)
