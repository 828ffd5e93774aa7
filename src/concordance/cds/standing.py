"""Decides which of a chart's findings still stand, where several are of one thing.

A result replaces only an earlier one, or an earlier stage, of the very same test and place. Or else
both stand, and nothing is denied that another standing finding may affirm: a normal left calf
says nothing of the right one. The order of the findings never matters.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator

from concordance.cds.fhir import Span
from concordance.cds.observations import Finding, entered, is_in
from concordance.cds.results import NEGATIVE, POSITIVE, Result
from concordance.cds.sentences import in_plain_words

_STAGES = {"preliminary": 0, "final": 1, "amended": 2, "corrected": 2}


def standing(findings: list[Finding]) -> list[Finding]:
    """Those that nothing has replaced. One that another puts in doubt becomes `UNCLEAR`."""
    waiting = [each for each in findings if each.result is Result.NONE]
    latest = list(_latest([each for each in findings if each.result is not Result.NONE]))
    return [*_without_disputed_denials(list(_without_outdated(latest))), *waiting]


def _latest(findings: list[Finding]) -> Iterator[Finding]:
    tests = defaultdict[Hashable, list[Finding]](list)
    for each in findings:
        tests[each.labels, each.codes, each.place].append(each)
    for results in map(_last_reports, tests.values()):
        newest = max(each.time for each in results)
        yield from (e for e in results if not e.time.is_before(newest) or _is_of_own_sample(e))


def _last_reports(results: list[Finding]) -> list[Finding]:
    """Of one test of one named sample, a report replaces those of an earlier stage and issue."""
    if "reference" not in results[0].source.get("specimen", {}):
        return results
    staged = [
        (each, _STAGES[each.source["status"]], issued)
        for each in results
        if each.source.get("status") in _STAGES and (issued := entered(each.source))
    ]
    last = {(e.time, stage): issued for e, stage, issued in sorted(staged, key=lambda row: row[2])}
    replaced = {
        id(each)
        for each, stage, issued in staged
        for later in _STAGES.values()
        if later > stage and issued.is_before(last.get((each.time, later), issued))
    }
    return [each for each in results if id(each) not in replaced]


def _is_of_own_sample(finding: Finding) -> bool:
    """What grew in one bottle is not undone by the next, though the chart names neither."""
    is_found = finding.result is Result.PRESENT and is_in(finding.source, "laboratory")
    return is_found and "reference" not in finding.source.get("specimen", {})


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
