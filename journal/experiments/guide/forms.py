# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from workloads import *


def lifts(L):
    l = np.median(L[:: max(1, len(L) // 100)], 0, keepdims=True).astype(np.float32) - L
    return (l - np.median(l, 1, keepdims=True)).clip(0)


def best(w, z):
    z = z / z.std()
    return min(w.size(z * s) for s in (0.5, 1, 2))


def cn(M, p=0.75):
    return M / np.linalg.norm(M, axis=0).clip(1e-6) ** p


def sm(z):
    z = np.exp(z - z.max(1, keepdims=True))
    return z / z.sum(1, keepdims=True)


if __name__ == "__main__":
    for n in sys.argv[1:]:
        w = W(n)
        t = w.t
        v, idf = vocab(w, 5, 1, 0)
        l = lifts(w.ask(list(v.values())))
        xa = nrm(X(v, w.texts) @ sp.diags(idf))
        x = xa[t:]
        print(
            n,
            "nonzero",
            (l > 0).sum(1).mean(),
            (l > 1).sum(1).mean(),
            np.quantile(l[l > 1], [0.1, 0.5, 0.9, 0.99]),
        )
        for th in (0, 1, 2):
            k = (l - th).clip(0)
            print(
                " th",
                th,
                {
                    (a, p): best(w, x @ cn((k**a).sum(2) ** (p / a)))
                    for a in (1, 2, 4)
                    for p in (0.5, 0.75, 1)
                },
            )
        M = (((l - 1).clip(0) ** 2).sum(2)) ** 0.33
        B = cn(M)
        z = x @ B
        z /= z.std()
        print(
            " temp",
            [w.size(z * s) for s in (0.01, 0.25, 0.5, 1, 1.5, 2, 3)],
            "dens",
            (M > 0).mean(),
        )
        print(" cn", [best(w, x @ cn(M, p)) for p in (0, 0.5, 0.75, 1)])
        for p in (0, 0.25, 0.5, 1):
            r = np.linalg.norm(B, axis=1, keepdims=True) + 0.1 * B.max()
            print(
                " rownorm",
                p,
                best(w, x @ (B / r**p)),
                "noidf",
                best(w, nrm(X(v, w.texts[t:])) @ (B / r**p)),
                "nolen",
                best(w, X(v, w.texts[t:]) @ (B / r**p)),
            )
        print(
            " zs",
            best(w, z / (z.std(1, keepdims=True) + 0.1)),
            best(w, z / (z.max(1, keepdims=True) + 0.5)),
        )
        N = cn(M * idf[:, None], 1)
        S = N.T @ N
        np.fill_diagonal(S, 0)
        print(
            " smooth", [best(w, z + a * z @ cn(S**p, 1)) for p in (1, 2) for a in (0.05, 0.15, 0.3)]
        )
        for K in (16, 32, 64):
            print(" top", K, best(w, x @ cn(M * (M >= np.sort(M, 1)[:, [-K]]))), end="")
        df = (xa[:t] > 0).sum(0).A1
        for K in (300, 600, 1000):
            print(
                " words",
                K,
                best(w, nrm(x @ sp.diags(1.0 * (df >= np.sort(df)[-min(K, len(df))]))) @ B),
                end="",
            )
        print(" nodenied", best(w, nrm(x @ sp.diags([1.0 * (a[0] != "!") for a in v])) @ B))
        for nm, Y in (
            ("self", sm(1.5 * (xa[:t] @ B) / (x @ B).std())),
            ("lab", np.eye(w.C)[w.y[:t]]),
        ):
            c = (xa[:t] > 0).T @ Y
            for fl in (0,) if nm == "self" else (0, 2, 3, 5):
                z2 = x @ cn((c * (c >= fl)) ** 0.5 * idf[:, None], 1)
                z2 /= z2.std()
                print(" ", nm, fl, [best(w, z + a * z2) for a in (0.2, 0.5, 1, 2)])
