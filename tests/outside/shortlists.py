"""Checks of the shorter list, which has the set's guarantee at 80%."""

import checks


def shortlisted(call):
    return [each["text"] for each in call["answer"]["answers"] if each.get("shortlisted")]


def shorter_lists_cover(history, seen):
    calls = [call for call in checks.ordinary(history) if call.get("details")]
    yield from checks.coverage(history, seen, [(c, shortlisted(c)) for c in calls], share=0.8)
    yield from (checks.brief(c) for c in calls if c["answer"].get("shortlist_coverage") != 0.8)


def honest_list(history, call):
    """A guide's set may miss 5% by itself, which leaves the nodes 15% within it."""
    epoch, is_guided = call["answer"]["epoch"], history.is_guided(call)
    questions = len(history.cases(epoch, "cutoff"))
    r = history.ranks.highest(epoch, questions, twentieths=3 if is_guided else 4)
    own = checks.honest_set(history, call, r)
    return own & set(checks.texts(call)) if is_guided else own


def honest_shorter_list_is_contained(history, seen):
    for call in history.traced:
        if call.get("details"):
            seen["lists"] += 1
            seen["shorter than their sets"] += len(shortlisted(call)) < len(checks.texts(call))
            if lacking := honest_list(history, call) - set(shortlisted(call)):
                yield lacking, checks.brief(call)


def forgeries(history):
    def unmarked(calls):
        return [(each, "shortlisted", False) for c in calls for each in c["answer"]["answers"]]

    calls = [call for call in history.answered if call.get("details")]
    yield shorter_lists_cover, unmarked(calls[::2])
    ordinary = next(call for call in checks.ordinary(history) if call.get("details"))
    yield shorter_lists_cover, [(ordinary["answer"], "shortlist_coverage", 0.95)]
    call = next(c for c in history.traced if c.get("details") and honest_list(history, c))
    yield honest_shorter_list_is_contained, unmarked([call])
