"""Tells whether a search's Bundle holds all of a patient's recent Observations."""

from datetime import datetime
from itertools import pairwise

from yarl import URL

from concordance.cds.fhir import Resource, Span, UnreadableChart
from concordance.cds.observations import times_of

# An issue with one of these codes means that results may be missing, however mild its severity.
_SHORTFALLS = {"incomplete", "too-costly", "timeout", "throttled", "transient", "suppressed"}


def whole_chart(bundle: Resource, oldest: datetime) -> list[Resource]:
    """Its Observations. Raises `UnreadableChart` if one since `oldest` may be missing."""
    observations = _observations(bundle)
    # Pages that shift while they are fetched repeat one result, and lose another.
    distinct = {each.get("id") or at for at, each in enumerate(_observations(bundle, "include"))}
    is_short = not _link(bundle, "next") and (bundle.get("total") or 0) > len(distinct)
    if is_short or next_page(bundle, oldest):
        raise UnreadableChart("the EHR has sent only some of the findings")
    return observations


def next_page(bundle: Resource, oldest: datetime) -> str | None:
    """The link to more findings, unless they can only be older than `oldest`.

    That takes the EHR's word that it has sorted them, which FHIR has it give in the `self` link.
    One page's order shows nothing, as an EHR may sort each category by itself.
    """
    if not (link := _link(bundle, "next")):
        return None
    if URL(_link(bundle, "self") or "").query.get("_sort") != "-date":
        return link
    ends = [times[-1] for each in _observations(bundle) if (times := times_of(each))]
    is_sorted = len(set(ends)) > 1 and not any(a.is_before(b) for a, b in pairwise(ends))
    return None if is_sorted and ends[-1].is_before(Span.at(oldest)) else link


def joined(bundle: Resource, page: Resource) -> Resource:
    """The search so far, with its next page."""
    links = {"self": _link(bundle, "self"), "next": _link(page, "next")}
    return {
        "total": max(each.get("total") or 0 for each in (bundle, page)),
        "link": [{"relation": relation, "url": url} for relation, url in links.items() if url],
        "entry": [*bundle.get("entry", []), *page.get("entry", [])],
    }


def require_kind(resource: Resource, kind: str) -> None:
    """Refuses what the EHR sent in place of a resource of that kind."""
    sent = resource.get("resourceType", kind)
    if sent == "OperationOutcome":
        raise UnreadableChart("the EHR reported an error when it looked for the chart")
    if sent != kind:
        raise UnreadableChart(f"the EHR sent something else in place of a {kind}")


def _link(bundle: Resource, relation: str) -> str | None:
    return next((e["url"] for e in bundle.get("link", []) if e.get("relation") == relation), None)


def _observations(bundle: Resource, but_for_mode: str = "outcome") -> list[Resource]:
    require_kind(bundle, "Bundle")
    found = []
    for entry in bundle.get("entry", []):
        resource = entry.get("resource") or {}
        kind = resource.get("resourceType")
        if kind in (None, "Bundle"):
            raise UnreadableChart("an entry of the findings has no resource, or is a Bundle")
        if kind == "OperationOutcome" and not all(map(_is_harmless, resource.get("issue", []))):
            raise UnreadableChart("the EHR gave an error or a warning with the findings")
        if kind == "Observation" and entry.get("search", {}).get("mode") != but_for_mode:
            found.append(resource)
    return found


def _is_harmless(issue: Resource) -> bool:
    if issue.get("severity") == "warning":
        return issue.get("code") == "informational"
    return issue.get("severity") == "information" and issue.get("code") not in _SHORTFALLS
