# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from workloads import *

if __name__ == "__main__":
    for n in sys.argv[1:]:
        w = W(n)
        t = w.t
        for floor, cat, pairs in ((5, 1, 1), (5, 1, 0), (5, 0, 0), (2, 1, 0)):
            v, idf = vocab(w, floor, cat, pairs)
            L = w.ask(list(v.values()))
            x0 = X(v, w.texts[t:])
            print(n, floor, cat, pairs, len(v))
            lift = np.median(L, 0, keepdims=True).astype(np.float32) - L
            lift -= np.median(lift, 1, keepdims=True)
            T = P[L].mean(2)
            lt = np.log(T / np.median(T, 0))
            for nm, M in (
                ("logmean", lt.clip(0)),
                ("sqrtlog", lt.clip(0) ** 0.5),
                ("lift", lift.clip(0).mean(2)),
                ("lift2", np.sqrt((lift.clip(0) ** 2).mean(2))),
            ):
                o = []
                for a in (0, 1):
                    for cn in (0, 0.5, 1):
                        M2 = M / np.linalg.norm(M, axis=0).clip(1e-6) ** cn
                        z = nrm(x0 @ sp.diags(idf**a)) @ M2
                        z /= z.std()
                        o.append(min(w.size(z * s) for s in (0.5, 1, 2)))
                print("  ", nm, o, flush=True)
