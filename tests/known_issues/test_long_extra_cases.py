"""A stratum's cases ought to stand for the shortest questions that hubs accept."""

from contextlib import suppress

from concordance.hub.refusal import HubRefusal
from tests.hub.test_extra_cases import CATALOGUE, rare
from tests.hub.test_fewest_words import notes_of
from tests.hub.test_stored_cases import after
from tests.known_issues.showing import known, the_fault


@known("drawn cases don't show how long typed questions are")
def test_typed_extra_cases_of_32_words_do_not_count_beside_drawn_ones_of_8():
    stored = after(None, questions=notes_of(8, range(40)), catalogue=CATALOGUE)
    with suppress(HubRefusal):
        stored = after(stored, extra_questions=rare("a boy" + " and so on" * 8, 30))
    with the_fault():
        assert not stored.extra or stored.unasked.fewest_words > 8
