# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from second_guide import *

sys.path.insert(0, ".")
from concordance.hub.guide import fitting as F
from tests.hub.guide.test_guided_rule import (
    TEACHERS,
    OTHERS,
    CATALOGUE,
    sample_guide,
    honest,
    cases,
)

got = []
f = F._fit
F._fit = lambda *a: (got.append(r := f(*a)), r)[1]
l = F.leaned_on
F.leaned_on = lambda *a: (print(np.flatnonzero(r := l(*a)), end=" "), r)[1]


def rep(name, cat, cut, held):
    y = [e.answer for e in held]
    K = []
    for g, tr in got[-2:]:
        s = GuideScorer(g, cat)
        bar = np.quantile([s.chances(e.question)[e.answer] for e in cut], 0.024)
        K.append(np.array([s.chances(e.question) for e in held]) >= bar)
    print(
        name,
        [f"{c.sum(1).mean():.1f} {c[np.arange(len(y)), y].mean():.1%}" for c in (*K, K[0] | K[1])],
    )


every, lesson = TEACHERS + OTHERS, lesson_from(TEACHERS, CATALOGUE)
sc = GuideScorer(sample_guide(), CATALOGUE)
M = memorised(lesson, sorted(every, key=lambda e: sc.chances(e.question)[e.answer])[:400])
r = list(map(Replies.of, zip(*map(honest, lesson.questions))))
fitted(lesson, r + [replies_from(4 * M)] * 2, 0, 2, OTHERS)
rep("toy", CATALOGUE, OTHERS, cases(2000, "held out"))
print(got[-2][1])
for n in ("phenopackets-1", "banking77-1", "clinc150-1"):
    t = load(n)
    T = set(t.lesson.teachers)
    cut = [e for e in t.cases if e not in T]
    for k in (0, 8):
        fitted(t.lesson, t.practice[k:], 0, 8, cut)
        rep(n, t.catalogue, cut, t.heldout)
