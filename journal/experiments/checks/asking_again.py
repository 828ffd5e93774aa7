# See ../../checks.md. From the repository's root: python THIS_FILE WORKLOAD PHENOPACKETS
# ruff: noqa
from prep import *

dice = random.Random(0)
B = 8
u = Counter(
    f.words.lower()
    for _, _, q in cal[:1000]
    for f in set(read_question(q).findings)
    if f.mark == "present"
)
u.update(
    w.lower()
    for c, _, _ in cal[1000:]
    for w in dice.sample(c["present"], min(3, len(c["present"])))
)
F = [w for w, v in u.most_common() if v >= 5]
pf = np.array([u[w] for w in F]) / 1300
print(len(F))
T = levels([[Finding(w)] for w in F], 128)
base = np.median(T, axis=0)
fall = base - T
lead = (np.sign(fall) * (abs(fall) >= 8)).sum(1)
print("for", (lead >= 10).sum(), "conds", (lead >= 10).any(0).sum(), "against", (lead <= -10).sum())
ch = lambda L: 2.0 ** (-L / 8)


def rob(L, lo=0):
    return np.sort(ch(L), axis=-2)[..., lo:-B, :].mean(-2)


pool = {}
for c, a, _ in cal:
    pool.setdefault(a, []).extend(c["present"])
nfor = (fall >= 8).sum(1)
lift = rob(T) / rob(base[None])
est = {
    "lift": np.clip(pf[:, None] * lift, 0.005, 0.85),
    "liftgate": np.clip(
        pf[:, None] * np.where(lead >= 10, lift, np.minimum(lift, 1) * 0.5), 0.005, 0.85
    ),
    "lead": np.where(lead >= 10, 0.6, np.minimum(pf[:, None] * 0.5, 0.3)),
    "share": np.clip(nfor / np.maximum(nfor.max(0), 4) * 0.7 + pf[:, None] * 0.3, 0.005, 0.85),
}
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


res = {}
idx = {w: i for i, w in enumerate(F)}
for c, a, _ in [h for h in held if len(h[0]["present"]) > 3][:400]:
    q = [Finding(w) for w in dice.sample(c["present"], 3)]
    has = {w.lower() for w in c["present"]}
    said = {f.text.lower() for f in q}
    L0 = levels([q], 128)[0]
    s0 = rob(L0)
    st = np.argsort(-s0, kind="stable")[:120]
    if a not in st:
        continue
    place = lambda s: 1 + list(st[np.argsort(-s[st], kind="stable")]).index(a)
    p0 = place(s0)
    ok = (lead[:, st] >= 10).any(1) & np.array([w not in said for w in F])
    picks = {}
    for pw_ in (1, 2):
        pr = s0[st] ** pw_
        pr /= pr.sum()
        for n, P in est.items():
            picks[f"{n}^{pw_}"] = [F[i] for i in choose(P[:, st], pr, ok)]
    for n, k in (("rand", 120), ("rand10", 10)):
        ws = set()
        while len(ws) < 3:
            w = dice.choice(pool.get(dice.choice(st[:k]), [q[0].text])).lower()
            if w not in said:
                ws.add(w)
        picks[n] = sorted(ws)
    for n, ws in picks.items():
        pres = [Finding(w) for w in ws if w in has]
        ab = [Finding(w, "absent") for w in ws if w not in has]
        La, Lp = levels([q + pres + ab, q + pres], 128)

        def bayes(s, P, which):
            s = s.copy()
            for w in ws:
                if w in idx and (w in has) in which:
                    s *= P[idx[w]] if w in has else 1 - P[idx[w]]
            return s

        P = est["lift"]
        for m, s in (
            ("ask", rob(La)),
            ("pres", rob(Lp)),
            ("pres+b", bayes(rob(Lp), P, [False])),
            ("bayes", bayes(s0, P, [False, True])),
            ("pres+lead", bayes(rob(Lp), est["lead"], [False])),
        ):
            res.setdefault(n, {}).setdefault(m, []).append((p0, place(s), len(pres)))
for n, d in res.items():
    o = f"{n:11}"
    for m, v in d.items():
        v = np.array(v, float)
        o += (
            f" | {m} {np.mean(v[:, 0] - v[:, 1]):5.2f} rr {np.mean(1 / v[:, 1] - 1 / v[:, 0]):6.3f}"
        )
    print(o, f"hits {v[:, 2].mean():.2f}")
print(len(v), v[:, 0].mean(), (1 / v[:, 0]).mean())
