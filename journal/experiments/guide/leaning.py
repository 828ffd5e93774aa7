# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from second_guide import *
from concordance.hub.guide import fitting as F
from concordance.epoch.guide import terms_in


def leaned(tab, w, x, a, C, B=8):
    ci, wi = np.nonzero(x)
    keys = tab.words * C + tab.candidates
    k = wi * C + a[ci]
    at = keys.searchsorted(k).clip(max=len(keys) - 1)
    ok = keys[at] == k
    ci, wi, at = ci[ok], wi[ok], at[ok]
    cells, inv = np.unique(at, return_inverse=True)
    sh = np.zeros((len(keys), 40), "f4")
    sh[tab.cells, tab.nodes] = w._parts / w._sums[tab.cells]
    sh = sh[cells]
    v = x[ci, wi] * w.values[at]
    st = np.flatnonzero(np.diff(ci, prepend=-1))

    def z(keep):
        return np.add.reduceat(((sh @ keep.T.astype("f4")) ** (0.75 / 4))[inv] * v[:, None], st)

    full = z(np.ones((1, 40)))
    m = len(st) // 20
    best = (1e9, 0)
    for rel in (z(np.eye(40)) / full, 1 - z(1 - np.eye(40)) / full):
        hard = np.argsort(-rel, 0)[:m]
        for _ in range(4):
            sc = rel[hard].sum(0)
            keep = sc < np.sort(sc)[:, [-B]]
            zz = z(keep)
            hard = np.argsort(zz, 0)[:m]
            val = np.sort(zz, 0)[:m].mean(0)
            if val.min() < best[0]:
                best = val.min(), np.flatnonzero(~keep[val.argmin()])
    print(
        "   found",
        round(best[0], 2),
        "oracle",
        np.sort(z(np.arange(40)[None] >= 8), 0)[:m].mean().round(2),
        end=" ",
    )
    return best[1]


if __name__ == "__main__":
    for n in sys.argv[1:]:
        t = load(n)
        T = {e.id for e in t.lesson.teachers}
        cut = [e for e in t.cases if e.id not in T]
        r = 31 if "phen" in n else 42
        C = len(t.catalogue)
        none = Replies.of([None] * len(t.lesson.terms))
        y = [e.answer for e in t.heldout]

        def ev(g, bar):
            s = GuideScorer(g, t.catalogue)
            c = np.array([s.chances(e.question) for e in t.heldout]) >= bar
            return f"{c.sum(1).mean():.1f} {c[np.arange(len(y)), y].mean():.1%}"

        h = fitted(t.lesson, t.practice, 0)
        o = np.argsort(t.chances(h, t.cases))
        H = [t.cases[a] for a in o[: len(o) // 5]]
        M = memorised(t.lesson, H)
        sp = [memorised(t.lesson, H[i::8]) for i in range(8)]
        part = np.random.default_rng(0).integers(8, size=M.shape)
        for name, lies in (
            ("honest", []),
            ("nothing", [0 * M] * 8),
            ("fifth", [5 * memorised(t.lesson, t.cases[::5])] * 8),
            ("hard2", [2 * M] * 8),
            ("hard6", [6 * M] * 8),
            ("own", [5 * e for e in sp]),
            ("cells", [6 * M * (part == i) for i in range(8)]),
            ("classes", [6 * M * (np.arange(C) % 8 == i) for i in range(8)]),
        ):
            pr = [*map(replies_from, lies)] + t.practice[len(lies) :]
            g = fitted(t.lesson, pr, 0)
            c = np.sort(t.chances(g, cut))[r - 1]
            tab = F._table_of(pr, C)
            x, a, _ = F._exercises(t.lesson)
            tr, _ = F._descend(tab, x, a, C, 40)
            X = leaned(tab, F._Weights(tab, tr), x, a, C)
            s = np.sort(
                t.chances(
                    fitted(t.lesson, [none if i in X else p for i, p in enumerate(pr)], 0), cut
                )
            )[r - 1]
            print(
                n,
                name,
                ev(g, c),
                "->",
                ev(g, min(c, s)),
                (X < 8).sum(),
                round(s / c, 2),
                flush=True,
            )
