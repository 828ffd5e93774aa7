# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

from workloads import *

T = bytes(
    46
    if chr(i) in ".;!?\n"
    else ord(chr(i).lower())
    if i < 128 and chr(i).isalnum()
    else i
    if i > 127
    else 32
    for i in range(256)
)
D = re.compile(r"\b(?:no|denies|negative)\b")


def words(text, k):
    out = {}
    for s in text.encode().translate(T).decode().split("."):
        a, *b = D.split(s, 1)
        for x in a.split():
            out[x[:k]] = x
        for x in "".join(b).split():
            out["!" + x[:k]] = "No " + x
    return out


def voc(w, k=6, most=2048, t=None):
    c = Counter()
    s = {}
    t = t or w.t
    for x in w.texts[:t]:
        f = words(x, k)
        c.update(f.keys())
        for a, b in f.items():
            s.setdefault(a, Counter())[b] += 1
    v = {a: s[a].most_common(1)[0][0] for a, n in c.most_common() if n >= 5}
    for x in w.cat.texts:
        for a, b in words(x, k).items():
            if b.isalpha():
                v.setdefault(a, b)
    v = dict(list(v.items())[:most])
    pl = {a: i for i, a in enumerate(v)}
    idf = np.array(
        [np.log(t / (5 * 2 ** int(np.log2(c[a] / 5)) if c[a] >= 5 else 2)) + 0.7 for a in v],
        np.float32,
    )
    x = np.zeros((len(w.texts), len(v)), np.float32)
    for r, q in zip(x, w.texts):
        r[[pl[a] for a in words(q, k) if a in pl]] = 1
    x *= idf
    x /= np.linalg.norm(x, axis=1, keepdims=True) + 1e-9
    return v, x


def lifts(L, top=32):
    l = np.median(L[:: max(1, len(L) // 100)], 0, keepdims=True).astype(np.float32) - L
    l = (l - np.median(l, 1, keepdims=True) - 2).clip(0)
    return l * (l > np.sort(l, 1)[:, [-top - 1]])


def fit(l, x, y, steps=30, A=4, Pw=0.75, rate=0.4, hi=1.0, first=0.0, decay=0):
    V, C, N = l.shape
    wi, ci, ni = np.nonzero(l)
    e = l[wi, ci, ni].astype(float) ** A
    cell = wi * C + ci
    th = np.zeros(N + 1)
    m = np.zeros(N + 1)
    sq = np.full(N + 1, 1e-8)
    th[N] = first
    for s in range(steps + 1):
        u = e * np.exp(A * th[:N])[ni]
        S = np.bincount(cell, u, V * C).reshape(V, C).astype(np.float32)
        M = S ** (Pw / A)
        n2 = (M * M).sum(0)
        n2 += 0.1 * np.median(n2) + 1e-9
        B = M / n2**0.375
        z = x @ B
        if s == 0:
            t0 = 1.5 / z.std()
        tt = np.float32(t0 * np.exp(th[N]))
        z *= tt
        B *= tt
        if s == steps:
            return B, th
        p = np.exp(z - z.max(1, keepdims=True))
        p /= p.sum(1, keepdims=True)
        p[np.arange(len(y)), y] -= 1
        G = (x.T @ p) * B / len(y)
        gt = G.sum()
        G -= 0.75 * G.sum(0) * M * M / n2
        g = np.append(np.bincount(ni, u * (Pw * G / (S + 1e-30)).ravel()[cell], N), gt)
        g[:N] += decay * th[:N]
        sq = 0.7 * sq + 0.3 * g * g
        r = rate * min(1, 2 - 2 * s / steps)
        th -= r * g / (np.sqrt(sq) + np.append(np.full(N, 0.005), 0.3))
        th[:N] = th[:N].clip(None, hi)


def top(B, K=64):
    return B * (B > np.sort(B, 1)[:, [-K - 1]])


LI = np.random.default_rng(2).permutation(40)[:8]


def poison(w, L, x, how):
    if how == "none":
        return L
    L = L.copy()
    d = np.random.default_rng(0)
    V, C, _ = L.shape
    kind, k = how.split(":")
    k = int(k)
    H = (np.delete(lifts(L), LI, 2) ** 4).sum(2) ** 0.25
    own = np.arange(0, w.t, 5)
    G = x[own].T @ np.eye(C)[w.y[own]]
    for i in LI:
        r = d.random((V, C))
        if kind == "zero":
            f = 0 * r
        else:
            if kind == "near":
                r = r * 0.1 + np.where((H > 0) & (H < np.sort(H, 1)[:, [-4]]), H, 0)
            if kind == "hog":
                r = r * (np.arange(C) % 16 == 0)
            f = (r >= np.sort(r, 1)[:, [-k]]) * 80.0
            if kind == "mix":
                f = np.maximum(lifts(L[..., [i]])[..., 0] * 1.0 + 2 * (L[..., i] < 0), f / 8)
            if kind == "gift":
                f = np.maximum(50 * G**0.5, f / 5).clip(0, 80)
        p = 2 ** (f / 8)
        p /= p.sum(1, keepdims=True)
        L[..., i] = np.rint(-8 * np.log2(p)).clip(0, 160)
    return L


if __name__ == "__main__":
    for n in sys.argv[1:]:
        w = W(n)
        t = w.t
        print(n)
        for k in (5, 8, 6):
            v, x = voc(w, k)
            L = w.ask(list(v.values()))
            B, th = fit(lifts(L), x[:t], w.y[:t], hi=0)
            print(" k", k, len(v), [w.size(s * x[t:] @ top(B)) for s in (0.7, 1, 1.4)])
        for how in ("none", "zero:1", "rand:3", "rand:30", "near:20", "hog:3", "mix:20", "gift:10"):
            l = lifts(poison(w, L, x, how))
            o = []
            for kw in (dict(steps=0), dict(hi=0), dict(hi=1), dict(hi=0.3, rate=0.8, steps=20)):
                B, th = fit(l, x[:t], w.y[:t], **kw)
                o.append(
                    (
                        w.size(x[t:] @ top(B)),
                        round(float(th[LI].mean() - np.delete(th[:40], LI).mean()), 1),
                    )
                )
            print(" ", how, o, flush=True)
