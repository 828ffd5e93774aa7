"""Questions that a client refused in the hubs' place are drawn into the sample like any other."""

from unittest import mock

import pytest

from concordance.hub.config import TokenEntry
from concordance.hub.http.asking import Asking
from concordance.hub.http.parsing import Head
from concordance.wire.calls import MOST_UNSENT, QUESTION_HEADER, UNSENT_HEADER

WARD = TokenEntry("ward", "ask", "")


def drawn_by(method, headers):
    """The tickets that were put to the lot, and how many requests the token was charged."""
    hub = mock.MagicMock()
    hub.services.names, hub.audit.hash_question = ["default"], str
    method(Asking(hub, None), Head("POST", "", "", headers, 0, True, True), WARD, "default")
    calls = hub.services["default"].live_watch.observe_refusal.call_args_list
    return [each.args[1] for each in calls], hub.tokens.charge.call_count


@pytest.mark.parametrize("count", [0, 1, MOST_UNSENT, 1_000])
def test_each_gets_the_ticket_that_its_own_request_would_have_up_to_a_limit(count):
    ids = [f"q{number}" for number in range(count)]
    own = [drawn_by(Asking.note_unread, {QUESTION_HEADER: e})[0][0] for e in ids[:MOST_UNSENT]]
    assert len(set(own)) == len(own)
    assert drawn_by(Asking.note_unsent, {UNSENT_HEADER: ", ".join(ids)}) == (own, len(own))


def test_one_that_is_no_patients_is_not_drawn():
    assert drawn_by(Asking.note_unsent, {UNSENT_HEADER: "test"}) == ([], 1)
