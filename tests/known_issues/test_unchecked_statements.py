"""An operator's word is taken where no name, code or date speaks against it."""

from contextlib import suppress

from concordance.hub.refusal import HubRefusal
from tests.hub.test_editions import answers
from tests.hub.test_splits import BROAD, FILE, PART
from tests.hub.test_stored_cases import after
from tests.known_issues.showing import known, the_fault


@known("nothing that hubs hold relates the two conditions")
def test_no_case_keeps_its_broad_answer_if_a_split_is_wrongly_denied():
    stored = after(None, questions=FILE, catalogue=BROAD)
    with the_fault(), suppress(HubRefusal):
        assert "anaemia" not in answers(after(stored, catalogue=[*BROAD, PART], no_splits=True))
