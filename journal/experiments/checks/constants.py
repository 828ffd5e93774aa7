# See ../../checks.md. From the repository's root: python THIS_FILE WORKLOAD PHENOPACKETS
# ruff: noqa
from prep import *
import itertools

dice = random.Random(0)
ch = lambda L: 2.0 ** (-L / 8)


def rob(L):
    return np.sort(ch(L), axis=-2)[..., :-8, :].mean(-2)


H = lambda p: -(p * np.log2(p) + (1 - p) * np.log2(1 - p))


def choose(P, prior, ok):
    out = []
    W = prior[None]
    for _ in range(3):
        m = W.sum(1)
        py = (W @ P.T) / m[:, None]
        g = (m[:, None] * H(py)).sum(0) - H(P) @ prior
        g = np.where(ok, g, -1)
        g[out] = -1
        f = int(g.argmax())
        if g[f] <= 0:
            break
        out.append(f)
        W = np.vstack([W * P[f], W * (1 - P[f])])
    return out


pool = {}
for c, a, _ in cal:
    pool.setdefault(a, []).extend(c["present"])
k = Counter((w, a) for c, a, _ in cal for w in {w.lower() for w in c["present"]})
n = np.bincount([a for _, a, _ in cal], minlength=230)
u = Counter(w for c, a, _ in cal for w in {w.lower() for w in c["present"]})
F = sorted({w for (w, a), v in k.items() if v >= 5})
idx = {w: i for i, w in enumerate(F)}
K = np.array([[k[w, a] for a in range(230)] for w in F])
pf = np.array([u[w] for w in F])[:, None] / len(cal)
r = lambda x: np.where(x >= 5, 5 * 2 ** np.floor(np.log2(np.maximum(x / 5, 1))), 0)
K = r(K)
n = r(n)
sh = K > 0
Q = []
for c, a, _ in [h for h in held if len(h[0]["present"]) > 3]:
    q = dice.sample(c["present"], 3)
    s0 = rob(levels([[Finding(w) for w in q]], 128)[0])
    st = np.argsort(-s0, kind="stable")[:120]
    said = {w.lower() for w in q}
    ws = set()
    while len(ws) < 3:
        w = dice.choice(pool.get(dice.choice(st[:10]), q)).lower()
        if w not in said:
            ws.add(w)
    if a in st:
        Q.append((st, list(st).index(a), {w.lower() for w in c["present"]}, said, ws))
print(len(Q), len(F))
for pw_, mix, top in itertools.product((1, 1.5), (0, 0.25, 0.5, 1), (0.6, 0.8)):
    pr = 1 / np.arange(1, 121.0) ** pw_
    pr /= pr.sum()
    v = {"s": [], "r": []}
    for st, p0, has, said, rnd in Q:
        s = sh[:, st]
        P = np.minimum(K[:, st] / (n[st] + 1), top)
        avg = ((P * s) @ pr)[:, None]
        P = np.where(s, P, np.minimum(pf + mix * avg, 2.5 / (n[st] + 1))).clip(0.003, top)
        ok = s.any(1) & np.array([w not in said for w in F])
        for m, ws in (("s", [F[i] for i in choose(P, pr, ok)]), ("r", rnd)):
            x = pr.copy()
            for w in ws:
                if w in idx:
                    x *= P[idx[w]] if w in has else 1 - P[idx[w]]
            v[m].append((p0 + 1, 1 + (x > x[p0]).sum()))
    print(
        pw_,
        mix,
        top,
        *[
            f"{m} {np.mean(np.array(z)[:, 0] - np.array(z)[:, 1]):.2f} rr {np.mean(1 / np.array(z)[:, 1] - 1 / np.array(z)[:, 0]):.3f}"
            for m, z in v.items()
        ],
    )
