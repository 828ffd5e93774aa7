"""Decides which of a chart's findings still stand, where several are of one thing.

A result replaces only an earlier one, or an earlier stage, of the very same test and place. Or else
both stand, and nothing is denied that another standing finding may affirm: a normal left calf
says nothing of the right one. The order of the findings never matters.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator

from concordance.cds.fhir import Span
from concordance.cds.observations import Finding, entered, is_in
from concordance.cds.sentences import in_plain_words
from concordance.reading.worded_results import NEGATIVE, POSITIVE, Result

_ANY = ("preliminary", "final", "amended", "corrected")
_REVISES = {"cancelled": _ANY[:1], "final": _ANY[:1], "amended": _ANY, "corrected": _ANY}


def standing(findings: list[Finding]) -> list[Finding]:
    """Those that nothing has replaced. One that another puts in doubt becomes `UNCLEAR`."""
    findings = list(_last_reports(findings))
    waiting = [each for each in findings if each.result is Result.NONE]
    latest = list(_latest([each for each in findings if each.result is not Result.NONE]))
    return [*_without_disputed_denials(list(_without_outdated(latest))), *waiting]


def _latest(findings: list[Finding]) -> Iterator[Finding]:
    tests = defaultdict[Hashable, list[Finding]](list)
    for each in findings:
        tests[_test_of(each)].append(each)
    for results in tests.values():
        newest = max(each.time for each in results)
        yield from (e for e in results if not e.time.is_before(newest) or _is_of_own_sample(e))


def _last_reports(findings: list[Finding]) -> Iterator[Finding]:
    """A revision replaces a named sample's earlier report, and puts any other in doubt."""
    last_issued = defaultdict[Hashable, dict[tuple[str, Result], Span | None]](dict)
    dated = [(each, entered(each.source)) for each in findings]
    for each, issued in sorted(dated, key=lambda row: (row[1] is None, row[1] or ())):
        if (status := each.source.get("status")) in _REVISES:
            last_issued[_test_of(each), each.time][status, each.result] = issued
    for each, issued in dated:
        revisions = [
            (status, result, bool(issued and later and issued.is_before(later)))
            for (status, result), later in last_issued[_test_of(each), each.time].items()
            if each.source.get("status") in _REVISES[status]
            and not (issued and later and later.is_before(issued))
        ]
        if _names_its_sample(each) and any(is_later for *_, is_later in revisions):
            continue
        # One bottle's final report is often out before another's.
        differs = any(result is not each.result and e != "final" for e, result, _ in revisions)
        yield _doubted(each) if differs else each


def _test_of(finding: Finding) -> Hashable:
    return finding.labels, finding.codes, finding.place


def _names_its_sample(finding: Finding) -> bool:
    """An accession number does not, as it may be that of a whole order."""
    return "reference" in finding.source.get("specimen", {})


def _is_of_own_sample(finding: Finding) -> bool:
    """What grew in one bottle is not undone by the next, though the chart names neither."""
    is_found = finding.result is Result.PRESENT and is_in(finding.source, "laboratory")
    return is_found and not _names_its_sample(finding)


def _without_outdated(findings: list[Finding]) -> Iterator[Finding]:
    """A later, different result with one of a finding's codes may be of it, under another name."""
    newest = defaultdict[Hashable, dict[Result, Span]](dict)
    for each in sorted(findings, key=lambda each: each.time):
        for code in each.codes:
            newest[code, each.place][each.result] = each.time
    for each in findings:
        is_outdated = any(
            result is not each.result and each.time.is_before(time)
            for code in each.codes
            for result, time in newest[code, each.place].items()
        )
        yield _doubted(each) if is_outdated and not _is_of_own_sample(each) else each


def _without_disputed_denials(findings: list[Finding]) -> Iterator[Finding]:
    def keys(finding: Finding) -> set[Hashable]:
        return {in_plain_words(finding.name).lower(), *finding.labels, *finding.codes}

    affirming = (each for each in findings if each.result in {*POSITIVE, Result.UNCLEAR})
    disputed = {key for each in affirming for key in keys(each)}
    return (_doubted(e) if e.result in NEGATIVE and keys(e) & disputed else e for e in findings)


def _doubted(finding: Finding) -> Finding:
    return finding._replace(result=Result.UNCLEAR)
