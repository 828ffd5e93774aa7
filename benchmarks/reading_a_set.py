"""The shorter list, the groups and the reasons, on a running consortium with an open epoch.

python benchmarks/reading_a_set.py PROFILE HELDOUT [--questions 2000]
"""

import argparse
import time
from pathlib import Path
from statistics import fmean, median

from concordance import Client
from concordance.measure.asked_questions import read_for_epoch

parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("profile")
parser.add_argument("heldout", type=Path)
parser.add_argument("--questions", type=int, default=2000)
given = parser.parse_args()
with Client.from_profile(given.profile) as client:
    cases = read_for_epoch(client, given.heldout, with_lists=False).questions[: given.questions]
    sets = [client.ask(each.question, details=True).answers for each in cases]
    for name, lists in (
        ("set", sets),
        ("shorter list", [[e for e in s if e.shortlisted] for s in sets]),
    ):
        held = fmean(c.answer in {e.text for e in s} for c, s in zip(cases, lists, strict=True))
        print(f"{name}: {fmean(map(len, lists)):.1f} conditions, covered {held:.1%}")
    print(f"lines once grouped: {fmean(len({e.group or e.text for e in s}) for s in sets):.1f}")
    waits_s, right, others = [], [], []
    for case in cases[:200]:
        started_s = time.monotonic()
        for each in client.reasons(case.question).conditions:
            (right if each.text == case.answer else others).append(each)
        waits_s.append(time.monotonic() - started_s)
    for name, some in ("right answers", right), ("others", others):
        counts = fmean(len(e.speak_for) for e in some), fmean(len(e.speak_against) for e in some)
        print(f"{name}: {counts[0]:.1f} findings for, {counts[1]:.1f} against")
    print(f"reasons took {1000 * median(waits_s):.0f} ms at the median")
