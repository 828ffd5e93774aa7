# See ../../checks.md. From the repository's root: python THIS_FILE WORKLOAD PHENOPACKETS
# ruff: noqa
from pathlib import Path

exec(open(Path(__file__).with_name("asking_again.py")).read().split("res={}")[0])
idx = {w: i for i, w in enumerate(F)}


def counts(rows):
    n = np.zeros(len(cat))
    k = np.zeros((len(F), len(cat)))
    for c, a in rows:
        n[a] += 1
        for w in {w.lower() for w in c["present"]}:
            if w in idx:
                k[idx[w], a] += 1
    return np.clip((k + pf[:, None] * 0.5) / (n + 1), 0.003, 0.9)


docs = []
for h in W.glob("hospital-*"):
    for r in map(json.loads, open(h)):
        t, l = r["text"].split(" Filed under: ")
        docs.append((by[t.lower()], cat.place_of(l[:-1])))
O = counts(docs)

u = Counter(w for c, _, _ in cal for w in {w.lower() for w in c["present"]})


def floored(rows, fl, coarse=False):
    n = np.zeros(len(cat))
    k = np.zeros((len(F), len(cat)))
    for c, a in rows:
        n[a] += 1
        for w in {w.lower() for w in c["present"]}:
            if w in idx:
                k[idx[w], a] += 1
    sh = k >= fl
    if coarse:
        r = lambda x: fl * 2 ** np.floor(np.log2(np.maximum(x / fl, 1)))
        k = r(k)
        n2 = r(n)
    else:
        n2 = n
    rest = np.minimum(pf[:, None], fl / 2 / (n2 + 1))
    return np.clip(np.where(sh, k / (n2 + 1), rest), 0.003, 0.8)


R_ = [x[:2] for x in cal]
est = {"oracle": O}
for fl in (1, 2, 3, 5):
    est[f"h{fl}"] = floored(R_[:1000], fl)
    est[f"w{fl}"] = floored(R_, fl)
est["w5c"] = floored(R_, 5, True)
est["h5c"] = floored(R_[:1000], 5, True)
ex = fall - np.median(fall, axis=2, keepdims=True)
rel = np.clip(ex / np.maximum(ex.max(2, keepdims=True), 4), 0, 1)
ncal = np.bincount([a for _, a in R_], minlength=len(cat)) + 1.0
pc = ncal / ncal.sum()
for nm, r in (("rel2", rel**2), ("rel4", rel**4), ("ch", ch(T) * (fall >= 8))):
    J = r.sum(1)
    J = J / np.maximum(J.sum(1, keepdims=True), 1e-9)
    est["n" + nm] = np.clip(J * pf[:, None] / pc, 0.003, 0.8)
    J = r.sum(1) ** 2
    J = J / np.maximum(J.sum(1, keepdims=True), 1e-9)
    est["q" + nm] = np.clip(J * pf[:, None] / pc, 0.003, 0.8)
lead4 = (fall >= 4).sum(1) - (fall <= -4).sum(1)
for n, P in est.items():
    print(
        n,
        np.corrcoef(P.ravel(), O.ravel())[0, 1].round(2),
        P.mean().round(3),
        P[O > 0.5].mean().round(2),
        O[P > 0.4].mean().round(2),
    )
print(
    "true cells gated",
    (lead >= 10)[O > 0.4].mean(),
    (lead4 >= 10)[O > 0.4].mean(),
    "precision",
    O[lead >= 10].mean(),
    O[lead4 >= 10].mean(),
)
res = {}
for c, a, _ in [h for h in held if len(h[0]["present"]) > 3][:500]:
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
    new = np.array([w not in said for w in F])
    ok = (lead[:, st] >= 10).any(1) & new
    pr = 1 / np.arange(1, 121.0) ** 1.2
    pr /= pr.sum()
    r0 = np.zeros(len(cat))
    r0[st] = pr
    rs = {}
    for n, k in (("rand", 120), ("rand10", 10)):
        ws = set()
        while len(ws) < 3:
            w = dice.choice(pool.get(dice.choice(st[:k]), [q[0].text])).lower()
            if w not in said:
                ws.add(w)
        rs[n] = ws
    for n, P in est.items():
        for m, ws in {
            "all": [F[i] for i in choose(P[:, st], pr, new)],
            "gate": [F[i] for i in choose(P[:, st], pr, ok)],
            **rs,
        }.items():
            s = r0.copy()
            for w in ws:
                if w in idx:
                    s *= P[idx[w]] if w in has else 1 - P[idx[w]]
            res.setdefault(n, {}).setdefault(m, []).append((p0, place(s), len(has & {*ws})))
for n, d in res.items():
    o = f"{n:8}"
    for m, v in d.items():
        v = np.array(v, float)
        o += f" | {m} {np.mean(v[:, 0] - v[:, 1]):5.2f} rr {np.mean(1 / v[:, 1] - 1 / v[:, 0]):6.3f} h{v[:, 2].mean():.2f}"
    print(o)
print(len(v), v[:, 0].mean(), (1 / v[:, 0]).mean())
