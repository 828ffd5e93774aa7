"""Checks of how questions are read, and of those that no cases stand for."""

import re

import checks
from rig import BUDGET


def unproven_questions_get_no_set(history, seen):
    """Every case is long, typed English. Leads claim nothing, and need as many nodes as a set."""
    for call in history.unproven:
        reply = call["reply"]
        outcome = reply.get("code") or ("leads" if "leads" in reply else "no reply")
        seen[f"{call['unproven']}: {outcome}"] += 1
        if call["status"] == 200:
            wrong = not call["accepts"] or "answers" in reply or "coverage" in reply
            wrong = wrong or not reply.get("unproven") or len(call["silent"]) > BUDGET
        elif call["status"] == 422:
            wrong = call["accepts"] or outcome != "not_proven" or not reply.get("answer_id")
        else:
            wrong = call["status"] not in (0, 503)
        if wrong:
            yield call


def readings_are_shown_and_true(history, seen):
    """The same at every hub. Only the words of "Negative for" and the like are marked absent."""
    first = {}
    for call in history.answered:
        question, reading = (
            history.heldout[call["index"]]["question"],
            call["answer"].get("reading"),
        )
        seen["repeated"] += call["index"] in first
        if not reading or first.setdefault(call["index"], reading) != reading:
            yield "another reading", checks.brief(call)
            continue
        sentences = question.lower().split(". ")
        for finding in reading:
            denials = {
                bool(re.match("(no|negative|denies|without) ", each))
                for each in sentences
                if finding["text"].lower() in each
            }
            seen[finding["mark"]] += 1
            if (finding["mark"] == "absent") not in denials:
                yield finding, question


def forgeries(history):
    if history.is_upgrade:  # 0.6.0 has neither
        return
    leads = next(call for call in history.unproven if call["status"] == 200)
    refused = next(call for call in history.unproven if call["status"] == 422)
    yield unproven_questions_get_no_set, [(leads["reply"], "coverage", 0.95)]
    yield (
        unproven_questions_get_no_set,
        [(refused, "status", 200), (refused, "reply", leads["reply"])],
    )
    yield unproven_questions_get_no_set, [(leads, "silent", set(range(BUDGET + 1)))]
    denied = next(
        e for c in history.answered for e in c["answer"]["reading"] if e["mark"] == "absent"
    )
    yield readings_are_shown_and_true, [(denied, "mark", "present")]
    yield readings_are_shown_and_true, [(history.answered[0]["answer"], "reading", [])]
