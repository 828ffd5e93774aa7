"""Judges the audit record against the answers that callers got."""

import math

from concordance.client.errors import NotFound

_NOTICED_S = 10.0  # a hub may take this long to find that another is back
_EXPLAINED_ONE_IN = 4


def unmet(consortium):
    """With no fault left: each summary or reply that the record has lost, though promised."""
    history, listed, since_ms = consortium.history, set(), 0
    with consortium.client() as client:
        while since_ms is not None:
            page = client.audit(since_ms=since_ms)
            listed |= {each.answer_id for each in page.answers}
            since_ms = page.next_ms
        for at, (call, answer) in enumerate(history.answers()):
            lost = _disks_lost_since(history, call, history.hubs)
            others = _disks_lost_since(history, call, consortium.nodes)
            if lost and len(lost | others) > 1 and _may_have_been_alone(history, call):
                continue
            if answer.answer_id not in listed:
                yield f"audit: {answer.answer_id} has no summary"
            elif len(lost) < 2 and at % _EXPLAINED_ONE_IN == 0:
                try:
                    client.audit_entry(answer.answer_id)
                except NotFound:
                    yield f"audit: {answer.answer_id} has no replies"


def _disks_lost_since(history, call, names):
    losses = (each for each in history.injections if each.fault.kind in ("wipe", "rollback"))
    return {n for e in losses if call.sent_s < e.held_s for n in e.fault.names} & {*names}


def _may_have_been_alone(history, call):
    """Whether some hub was out of reach as it was answered, so that nodes may have stood in."""
    hubs = set(history.hubs)
    return any(
        each.fault.kind != "clock"
        and (hubs & {*each.fault.names} or any(map(hubs.issuperset, each.fault.cuts)))
        and each.started_s < call.returned_s
        and call.sent_s < (each.mended_s or math.inf) + _NOTICED_S
        for each in history.injections
    )
