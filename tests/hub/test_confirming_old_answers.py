"""A confirmed question is kept as it was asked, unless it identifies a patient."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from concordance.hub.http import confirming
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Candidate, ConfirmationRequest


def confirmed(monkeypatch, question):
    """The question that the hub stores."""
    given = ConfirmationRequest(answer_id="hub-1-0", question=question, answer="gout")
    monkeypatch.setattr(confirming, "read_body", AsyncMock(return_value=given))
    monkeypatch.setattr(confirming, "attempt_of", Mock())
    routes, audit = AsyncMock(), AsyncMock(hash_question=str.encode)
    routes._hub.required_audit, routes._store.sample.has = lambda: audit, lambda _: True
    summary = Mock(answer_id=given.answer_id, caller="ward", question_hash=question.encode())
    routes._summary.return_value = summary
    routes._diagnoses = lambda _: Mock(read=AsyncMock(return_value=(Candidate("gout"), True)))
    asyncio.run(confirming.Confirming._confirm(routes, Mock(), Mock(role="admin")))
    return routes._store.confirm.call_args.args[1].question


@pytest.mark.parametrize("question", ["A hot toe.<br>", "A hot toe, sans fever"])
def test_a_question_that_could_be_misread_is_confirmed(monkeypatch, question):
    assert confirmed(monkeypatch, question) == question


def test_one_with_an_identifier_is_never_kept(monkeypatch):
    with pytest.raises(HubRefusal):
        confirmed(monkeypatch, "Mrs Okafor has a hot toe")
