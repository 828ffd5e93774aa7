# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

import sys, pickle, argparse

sys.path.insert(0, "benchmarks")
from guide import *


def load(n, seed=0):
    p = Path(f"workloads/cache/{n}-{seed}.pkl")
    if not p.exists():
        p.write_bytes(
            pickle.dumps(
                Trial(
                    argparse.Namespace(
                        workload=Path("workloads") / n,
                        seed=seed,
                        min_patients=1 if "phen" in n else 5,
                    )
                )
            )
        )
    return pickle.loads(p.read_bytes())


if __name__ == "__main__":
    from concordance.hub.guide import fitting as F

    for n in sys.argv[1:]:
        t = load(n)
        T = {e.id for e in t.lesson.teachers}
        cut = [e for e in t.cases if e.id not in T]
        r = 31 if "phen" in n else 42
        none = Replies.of([None] * len(t.lesson.terms))
        y = [e.answer for e in t.heldout]

        def ev(g, bar):
            s = GuideScorer(g, t.catalogue)
            c = np.array([s.chances(e.question) for e in t.heldout]) >= bar
            return f"{c.sum(1).mean():.1f} {c[np.arange(len(y)), y].mean():.1%}"

        h = fitted(t.lesson, t.practice, 0)
        ch = t.chances(h, t.cases)
        o = np.argsort(ch)
        ln = np.argsort([len(e.question) for e in t.cases])
        bycls = np.bincount(
            [e.answer for e in t.cases], np.log(ch + 1.0), len(t.catalogue)
        ) / np.bincount([e.answer for e in t.cases], None, len(t.catalogue)).clip(1)
        cl = np.argsort([bycls[e.answer] for e in t.cases])
        for name, known in (
            ("honest", None),
            ("fifth0", t.cases[::5]),
            ("fifth1", t.cases[1::5]),
            ("fifth2", t.cases[2::5]),
            *(
                (k, [t.cases[a] for a in v[: len(o) // 5]])
                for k, v in (("hardest", o), ("shortest", ln), ("hard diseases", cl))
            ),
        ):
            pr = (
                t.practice
                if known is None
                else [replies_from(5 * memorised(t.lesson, known))] * 8 + t.practice[8:]
            )
            g = fitted(t.lesson, pr, 0)
            c = t.chances(g, cut)
            tab = F._table_of(pr, len(t.catalogue))
            w = F._Weights(tab, np.zeros(40))
            x, a, _ = F._exercises(t.lesson)
            use = (
                (x.T @ np.eye(len(t.catalogue))[a])[tab.words, tab.candidates] * w.values / w._sums
            )
            X = np.argsort(-np.bincount(tab.nodes, w._parts * use[tab.cells], 40))[:8]
            out = []
            for X in (X, range(8)):
                s = t.chances(
                    fitted(t.lesson, [none if i in X else p for i, p in enumerate(pr)], 0), cut
                )
                out.append(ev(g, min(np.sort(c)[r - 1], np.sort(s)[r - 1])))
            print(n, name, ev(g, np.sort(c)[r - 1]), "| sceptic found, oracle", out, flush=True)
