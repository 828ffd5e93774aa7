# ruff: noqa
"""A rough script behind journal/guide.md. It reads public workloads from ./workloads."""

import sys, json, re, hashlib, time
from pathlib import Path
from collections import Counter
from functools import cached_property
import numpy as np
import scipy.sparse as sp
from concordance.files.catalogue import read_catalogue
from concordance.measure.node_scoring import read_labelled
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue
from concordance.node.reading import Reader, contexts, BREAK
from concordance.files.terms.stems import stem

R = Path("workloads")


class W:
    def __init__(s, name):
        s.name = name
        s.cat = Catalogue(read_catalogue(R / name / "catalogue.jsonl"))
        s.C = len(s.cat)
        parts = [
            read_labelled(R / name / f"{p}.jsonl", (), s.cat) for p in ("calibration", "heldout")
        ]
        s.n = len(parts[0])
        al = parts[0] + parts[1]
        s.texts = [c.question for c in al]
        s.y = np.array([c.answer for c in al])
        s.L = s.ask(s.texts)
        s.t = s.n // 3

    @cached_property
    def rankers(s):
        out = []
        for i in range(40):
            f = R / "snap" / s.name / str(i)
            f.mkdir(parents=True, exist_ok=True)
            if not snapshots.listed(f):
                snapshots.ensure(f, R / s.name / f"hospital-{i:02}.jsonl")
            out.append(
                open_scorer(
                    f"hospital-{i:02}",
                    {
                        "snapshot": snapshots.listed(f)[-1],
                        "min_patients": 1 if "pheno" in s.name else 5,
                    },
                ).for_catalogue(s.cat.conditions)
            )
        return out

    def ask(s, texts):
        p = R / "cache" / (s.name + hashlib.md5("\n".join(texts).encode()).hexdigest() + ".npy")
        p.parent.mkdir(exist_ok=True)
        if p.exists():
            return np.load(p)
        L = np.zeros((len(texts), s.C, 40), np.uint8)
        for i, r in enumerate(s.rankers):
            w = np.zeros((len(texts), s.C))
            for row, t in zip(w, texts):
                a, b = r.best(t, s.C)
                row[a] = b
            L[..., i] = np.minimum(np.rint(-8 * np.log2(w / w.sum(1, keepdims=True) + 1e-30)), 255)
        np.save(p, L)
        return L

    def size(s, z, q=0.025):
        "z: logits for texts[t:]"
        z = z - z.max(1, keepdims=True)
        z = z - np.log(np.exp(z).sum(1, keepdims=True))
        r = z[np.arange(len(z)), s.y[s.t :]]
        return round(
            float(
                np.mean([(z >= np.quantile(r, x)).sum(1).mean() for x in (q * 0.85, q, q * 1.15)])
            ),
            1,
        )


P = (2 ** (-np.arange(256) / 8)).astype(np.float32)
names = {}


def _n(t):
    return names.setdefault(t, len(names) + 1)


rd = Reader(_n)


def node_terms(text):
    r = rd.read([text])
    neg = (contexts(r.marks) == 5).tolist()
    t = [("!" if n else "") + str(x) for x, n in zip(r.terms.tolist(), neg)]
    m = r.marks.tolist()
    return set(t) | {t[i - 1] + " " + t[i] for i in range(1, len(t)) if not m[i] & BREAK}


DEN = re.compile(r"\s*(no|denies|negative|has not|-ve)\b")


def surf(text, k=6):
    out = {}
    for s in text.lower().split("."):
        d = DEN.match(s)
        m = "!" if d else ""
        pre = "No " if d else ""
        if d:
            s = s[d.end() :]
        for c in s.split(","):
            ws = re.findall("[a-z]+", c)
            for x in ws:
                out[m + x[:k]] = pre + x
            for a, b in zip(ws, ws[1:]):
                out[m + a[:k] + " " + b[:k]] = pre + a + " " + b
    return out


def vocab(w, floor=5, cat=True, pairs=True, t=None, k=6):
    t = t or w.t
    c = Counter()
    s = {}
    for x in w.texts[:t]:
        f = surf(x, k)
        c.update(f.keys())
        for a, b in f.items():
            s.setdefault(a, Counter())[b] += 1
    v = {
        a: s[a].most_common(1)[0][0] for a in sorted(c) if c[a] >= floor and (pairs or " " not in a)
    }
    if cat:
        for x in w.cat.texts:
            for a, b in surf(x, k).items():
                if " " not in a:
                    v.setdefault(a, b)
    return v, np.array(
        [np.log(t / max(c[a] if c[a] >= floor else 0, floor / 2)) + 1 for a in v], np.float32
    )


def X(v, texts, k=6):
    pl = {a: i for i, a in enumerate(v)}
    m = sp.lil_matrix((len(texts), len(v)), dtype=np.float32)
    for i, x in enumerate(texts):
        m.rows[i] = sorted(pl[a] for a in surf(x, k) if a in pl)
        m.data[i] = [1.0] * len(m.rows[i])
    return m.tocsr()


def nrm(x):
    return (sp.diags((x.multiply(x).sum(1).A1 + 1e-9) ** -0.5) @ x).tocsr().astype(np.float32)
