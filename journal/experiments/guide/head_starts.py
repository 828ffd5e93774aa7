# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from trusts import *
from scipy.stats import binom


def pr(n, c):
    return int(np.sum(binom.cdf(np.arange(n), n, 0.05) <= 0.001 / c))


if __name__ == "__main__":
    for n in sys.argv[1:]:
        w = W(n)
        t = w.t
        v, x = voc(w, 6)
        B, th = fit(lifts(w.ask(list(v.values()))), x[:t], w.y[:t], hi=0.3, rate=0.8, steps=20)
        z = x[t:] @ top(B)
        g = np.exp(z - z.max(1, keepdims=True))
        g /= g.sum(1, keepdims=True)
        ar = np.arange(len(g))
        y = w.y[t:]
        m = w.n - t
        q1, q2 = pr(int(0.8 * m), 2) / m, pr(int(0.8 * m), 1000) / m
        gr = g[ar, y]
        print(
            n,
            len(v),
            "alone",
            [(round(q, 4), round((g >= np.quantile(gr, q)).sum(1).mean(), 1)) for q in (q1, q2)],
            "teacher",
            w.size(np.log(P[w.L[t:]].sum(2))),
        )
        R_ = w.L[t:][ar, y]
        S = w.L[t:][:300]
        gs = g[:300]
        hon = np.delete(np.arange(40), LI)
        out = []
        for mid in (8, 16, 24, 32, 40, 48, 56, 64, 80):
            for reach in (4, 16):
                tab = ((mid + reach - np.arange(256)) / (2 * reach)).clip(0, 1).astype(np.float32)
                a = tab[R_]
                s = tab[S]
                sc = np.sort(s[..., 3:], 2)[..., 8:]
                sf = np.sort(s[..., hon[3:]], 2)[..., 8:]
                for e in (0, 0.1, 0.2, 0.4, 0.6, 0.8, 1):
                    bar = np.quantile(gr, q2) / e if e else 1e9
                    A = (a + (gr / bar)[:, None]).clip(0, 1)
                    h = (gs / bar).astype(np.float32)[..., None]
                    q = q2 if e else pr(w.n, 100) / w.n
                    o = np.argsort(A[np.argsort(A.sum(1))[:150]].sum(0))
                    oh = [i for i in o if i in hon]
                    c = np.quantile(A[:, o[2:34]].sum(1), q) - 1e-4
                    c0 = np.quantile(A[:, oh[2:26]].sum(1) + 8 * (gr / bar).clip(0, 1), q) - 1e-4
                    out.append(
                        (
                            e,
                            round(((sf + h).clip(0, 1).sum(2) + 11 >= c0).sum(1).mean(), 1),
                            round(((sc + h).clip(0, 1).sum(2) + 3 >= c).sum(1).mean(), 1),
                            mid,
                            reach,
                        )
                    )
        for e in (0, 0.1, 0.2, 0.4, 0.6, 0.8, 1):
            print(
                "  ",
                [
                    tuple(map(float, o))
                    for o in sorted((o for o in out if o[0] == e), key=lambda o: o[1] * o[2])[:3]
                ],
                flush=True,
            )
