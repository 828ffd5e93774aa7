"""Turns a hook into a question, and its set into a card."""

import asyncio
import re
import ssl
import string
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Any

from concordance.cds.charts import DAYS, Worded, worded
from concordance.cds.fhir import UnreadableChart
from concordance.cds.pages import Json, patient_of, whole_prefetch
from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import NotFound, NotProven
from concordance.errors import ConcordanceError
from concordance.wire.api import Answer, AnswerOrLeads, Leads, NotExcluded
from concordance.wire.calls import NO_PATIENT
from concordance.wire.promises import as_promised
from concordance.wire.sections import line_in_words, sections_of, sections_outside

_MOST_LEADS = 20
_LONG_CHART = 200  # entries
WAIT_S = 1.5  # the chart is opening, and the client alone would try paused hubs for 10 s
UNREAD = "Concordance could not read this patient's findings"


def _plain(text: str) -> str:
    return re.sub(f"[{re.escape(string.punctuation)}]", r"\\\g<0>", " ".join(text.split()))


def _as_list(title: str, lines: Iterable[str]) -> str:
    listed = "\n".join(f"- {_plain(each)}" for each in lines)
    return listed and f"{title}:\n\n{listed}"


def _card(summary: str, *paragraphs: object) -> Json:
    detail, source = "\n\n".join(map(str, filter(None, paragraphs))), {"label": "Concordance"}
    return {"summary": summary, "detail": detail, "indicator": "info", "source": source}


async def card_for(
    client: AsyncClient,
    chart: Worded,
    wait_s: float = WAIT_S,
    accept_unproven: bool = False,
    **who: Any,
) -> Json:
    """A failure gets a card too, as silence would read as "nothing to consider"."""
    ask = partial(client.ask, chart.question, findings=chart.findings, **who)
    service = chart.service
    try:
        async with asyncio.timeout(wait_s):
            try:
                reply = await ask(service=service, details=True, accept_unproven=accept_unproven)
            except NotFound:
                return await _without_service(service, ask, accept_unproven)
    except TimeoutError:
        return _card("Concordance could not answer", f"No hub replied within {wait_s:g} s.")
    except NotProven as refusal:
        shown, answer_id = _unproven(refusal.problem.detail, None), refusal.problem.answer_id
    except ConcordanceError as error:
        return _card("Concordance could not answer", _plain(str(error)))
    else:
        answer_id = reply.answer_id
        if isinstance(reply, Leads):
            shown = _unproven(reply.unproven, [each.text for each in reply.leads])
        else:
            shown = _card_of(reply)
    if not answer_id:
        return shown
    detail = f"{shown['detail']}\n\nThe answer's id: {_plain(answer_id)}"
    # Confirming the diagnosis takes both.
    extension = {"concordance.answer_id": answer_id, "concordance.question": chart.whole}
    return {**shown, "detail": detail, "extension": extension}


async def _without_service(
    service: str, ask: Callable[..., Awaitable[AnswerOrLeads]], accept_unproven: bool
) -> Json:
    """The default service's cases prove nothing for charts, and no chart may join its sample."""
    why = f"its operator has not calibrated the service {service}"
    if not accept_unproven:
        return _unproven(why, None)
    reply = await ask(accept_unproven=True, question_id=NO_PATIENT)
    found = reply.leads if isinstance(reply, Leads) else reply.answers
    return _unproven(why, [each.text for each in found])


def _unproven(why: str, leads: list[str] | None) -> Json:
    """Leads are a sentence, so that nobody takes them for a set's list."""
    cause = (
        f"The consortium has not shown that its sets are right for charts like this: {_plain(why)}."
    )
    if not leads:
        return _card("No checked set of diagnoses for this chart", cause, "This rules nothing out.")
    named = "; ".join(map(_plain, leads[:_MOST_LEADS]))
    more = f", and {len(leads) - _MOST_LEADS:,} more" if len(leads) > _MOST_LEADS else ""
    caution = "These may often miss the diagnosis, and rule nothing out."
    return _card(
        "Only unchecked leads, with no guarantee", cause, f"Leads: {named}{more}.", caution
    )


def _card_of(answer: Answer) -> Json:
    not_excluded = _not_excluded(answer.not_excluded)
    if not answer.answers:
        return _card(
            "No listed diagnosis has enough support", "This rules nothing out.", *not_excluded
        )
    note = (
        f"Such lists hold the diagnosis in at least {as_promised(answer.coverage)} of cases, if it "
        "is among the conditions that the consortium lists. It may be any of these, whatever its "
        f"place. Epoch {answer.epoch}."
    )
    cause = "some hospitals did not reply"
    cause += ", or only the guide suggests them" if answer.guided else ""
    cause = "the service has just been updated" if answer.bridged else cause
    first = "likeliest" if answer.guided else "best supported"
    titles = {
        "must_not_miss": "Must not be missed",
        "assured": f"Supported by the hospitals, with the {first} first",
        "unassured": "With support from few hospitals or none",
        "precaution": f"Kept as a precaution, since {cause}",
    }
    sections = sections_of(answer.answers)
    lists = [_as_list(titles[name], map(line_in_words, own)) for name, own in sections.items()]
    summary = f"Diagnoses to consider: {len(answer.answers)}"
    if marked := sections.get("must_not_miss"):
        summary += f", of which {len(marked)} must not be missed"
    unusual = (
        answer.unusual and "These findings are unlike the checked cases: this may mean little."
    )
    return _card(summary, unusual, *lists, note, *not_excluded)


def _not_excluded(conditions: list[NotExcluded]) -> list[object]:
    marked, backed, rest = sections_outside(conditions)
    return [
        _as_list("Not ruled out, and must not be missed", (each.text for each in marked)),
        _as_list("Not ruled out, with some support", (each.text for each in backed)),
        rest and f"Conditions that the records can neither support nor rule out: {len(rest)}.",
    ]


@cache
def _reader_of(doublings: int) -> ThreadPoolExecutor | None:
    """Long charts are read in turn, but none waits for one of over twice its length."""
    return ThreadPoolExecutor(1) if doublings else None


async def cards_for(
    client: AsyncClient,
    hook: Json,
    wait_s: float = WAIT_S,
    days: int = DAYS,
    tls: ssl.SSLContext | bool = True,
    **who: Any,
) -> list[Json]:
    """One card, or none for a chart with no recent finding. Raises `NoFindings`."""
    try:
        prefetch = await whole_prefetch(hook, days, wait_s, tls)
        length = len(prefetch["findings"].get("entry", ()))
        chart = await asyncio.get_running_loop().run_in_executor(
            _reader_of((length // _LONG_CHART).bit_length()),
            partial(worded, prefetch, days, None, patient_of(hook), client.profile.service),
        )
    except UnreadableChart as cause:
        return [_card(UNREAD, f"No question was asked, since {cause}.")]
    left_out = f"Findings left out, as personal or not clearly present or absent: {chart.left_out}."
    if not chart.question:
        return [_card(UNREAD, left_out)] if chart.left_out else []
    shown = await card_for(client, chart, wait_s, **who)
    return [{**shown, "detail": f"{shown['detail']}\n\n{left_out}"} if chart.left_out else shown]
