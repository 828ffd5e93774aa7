"""Takes an export of a chart back to the Observations that the chart had at some moment.

Whatever came later is dropped before anything is read, so it can neither add a finding nor withdraw
one. An Observation that was changed in place has lost what it said then, and the chart is refused.
"""

from collections.abc import Callable

from concordance.cds.fhir import Resource, Span, UnreadableChart, codes_of, labels_of
from concordance.cds.observations import entered, is_in, times_of

_CHANGED = ("amended", "corrected", "cancelled", "entered-in-error")


def as_they_stood(
    observations: list[Resource], then: Span, matters: Callable[[Resource], bool]
) -> list[Resource]:
    """Raises `UnreadableChart` if what one that `matters` said then is not known."""
    known: dict[object, Resource] = {}  # by id, since an export may have several versions
    changed, unchanged = [], set[object]()
    for at, each in enumerate(sorted(observations, key=_stamps)):
        times = times_of(each)
        if times and then.is_before(times[0]):
            continue
        if _may_have_changed_since(each, then):
            changed.append(each)
            continue
        unchanged |= _names(each)
        if not any(map(then.is_before, filter(None, [*times, entered(each)]))):
            known[each.get("id") or at] = each
    for each in filter(matters, changed):
        if not _is_surely_later(each, then) or unchanged.isdisjoint(_names(each)):
            raise UnreadableChart(
                "an Observation may have been changed, withdrawn or ended after the chart's "
                "`time`. Give it its `meta.lastUpdated`, and add the version that it replaced"
            )
    return list(known.values())


def is_slow(observation: Resource) -> bool:
    """Whether it is dated by when its sample or its image was taken, and not by its result."""
    return is_in(observation, "laboratory", "imaging") or "specimen" in observation


def _may_have_changed_since(observation: Resource, then: Span) -> bool:
    if _has_ended_since(observation, then) and not is_slow(observation):
        return True
    if (status := observation.get("status")) not in _CHANGED:
        return False
    if status == "entered-in-error" and not observation.get("meta", {}).get("lastUpdated"):
        return True  # `issued` may still be that of the result
    stamps = _stamps(observation)
    return not stamps or any(
        then.is_before(each) if each.has_zone else not each.is_before(then) for each in stamps
    )


def _is_surely_later(observation: Resource, then: Span) -> bool:
    return _has_ended_since(observation, then) or any(map(then.is_before, _stamps(observation)))


def _has_ended_since(observation: Resource, then: Span) -> bool:
    return any(map(then.is_before, times_of(observation)[1:]))


def _stamps(observation: Resource) -> list[Span]:
    """When it was issued and updated, with the later first."""
    written = observation.get("issued"), observation.get("meta", {}).get("lastUpdated")
    return sorted(map(Span.written, filter(None, written)), reverse=True)


def _names(observation: Resource) -> set[object]:
    """What it shares with an earlier version: its id, or else its test, place and time."""
    code, where = observation.get("code", {}), map(observation.get, ("specimen", "bodySite"))
    test = frozenset(codes_of(code)), frozenset(labels_of(code)), *map(str, where)
    return {(*test, *times_of(observation)[:1]), observation.get("id")} - {None}
