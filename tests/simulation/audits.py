"""Judges the audit record against the answers that callers got."""

import math

_NOTICED_S = 10.0  # a hub may take this long to find that another is back


def unmet(consortium):
    """With no fault left: each answer that the record has lost, though it was promised."""
    history, listed, since_ms = consortium.history, set(), 0
    with consortium.client() as client:
        while since_ms is not None:
            page = client.audit(since_ms=since_ms)
            listed |= {each.answer_id for each in page.answers}
            since_ms = page.next_ms
    for call, answer in history.answers():
        if answer.answer_id not in listed and not _may_have_had_one_disk(history, call):
            yield f"audit: {answer.answer_id} has no summary"


def _may_have_had_one_disk(history, call):
    """Whether some hub was out of reach as it was answered, and a disk was lost afterwards."""
    hubs, was_troubled, has_lost = set(history.hubs), False, False
    for each in history.injections:
        fault = each.fault
        if fault.kind != "clock" and (
            hubs & {*fault.names} or any(map(hubs.issuperset, fault.cuts))
        ):
            until_s = (each.mended_s or math.inf) + _NOTICED_S
            was_troubled |= each.started_s < call.returned_s and call.sent_s < until_s
            has_lost |= fault.kind in ("wipe", "rollback") and call.sent_s < each.held_s
    return was_troubled and has_lost
