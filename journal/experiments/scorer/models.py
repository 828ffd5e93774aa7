"""The scorers that were tried, as one function of many settings."""

import numpy as np
import scipy.sparse as sp
from scipy.special import betainc

DEFAULTS = dict(  # noqa: C408
    model="cos", floor=5, least=3, chance=0.002, lift=1.5, steps=2.0, first=2.0, root=0.5,
    idf=1.0, qidf=1.0, pair=0.5, negated=1.0, pivot=20.0, qpivot=5.0, norm=1.0, power=8.0,
    miss=0.1, bonus=0.02, unknown=0.003, prior=0.0, backoff=0.7, blend=0.0, wordidf=2.0, name=0.3,
    smooth=1.0, length=0.5, search=0.0, mixpivot=0.01, noise=0.0, namepivot=1.0, nameidf=1.0,
    budget=0.0, cap=0.0, most=256, ridge=0.0, family=0.0, inherit=1.0,
)  # fmt: skip


def rarity(work, hospital, o):
    kind = np.where(work.is_pair, o["pair"], 1) * np.where(work.is_negated, o["negated"], 1)
    idf = np.log((hospital.patients + 50) / (np.maximum(hospital.df, o["floor"]) + 0.5))
    return idf.astype(np.float32), kind.astype(np.float32)


def coarse(counts, o):
    """Counts in steps, each `steps` times the last. The first ends at `first` times the floor."""
    if not o["steps"] or o["floor"] == 1:
        return counts
    start = o["floor"] * o["first"] / o["steps"]
    steps = np.floor(np.log(np.maximum(counts / start, 1)) / np.log(o["steps"]) + 1e-6)
    return start * o["steps"] ** steps


def profiles(counts, sizes, own_terms, hospital, idf, kind, o):
    """One row of term weights for each group of patients that reaches the floor."""
    n = (counts - counts.multiply(own_terms)).tocoo()
    keep = (sizes[n.row] >= o["floor"]) & (n.data >= min(o["least"], o["floor"]))
    keep &= (hospital.df[n.col] >= o["floor"]) & (kind[n.col] > 0)
    row, col, used = n.row[keep], n.col[keep], n.data[keep]
    size = sizes[row]
    elsewhere = o["lift"] * (hospital.df[col] - used + 0.5) / (hospital.patients - size + 50)
    if o["chance"] < 1 and o["floor"] > 1:
        noise = np.random.default_rng(len(used)).random(len(used)) < o["noise"]
        others = np.maximum(used - 1 - noise, 1e-3)
        each = np.asarray(counts.sum(1))[:, 0] / np.maximum(sizes, 1)
        allowed = o["budget"] / each[row] if o["budget"] else o["chance"]
        keep = betainc(others, size - others, np.minimum(elsewhere, 1)) < allowed
        row, col, used, size, elsewhere = (a[keep] for a in (row, col, used, size, elsewhere))
    share = coarse(used, o) / coarse(size, o)
    if o["model"] == "bayes":
        values = np.log1p(share / (o["smooth"] * hospital.df[col] / hospital.patients)) * kind[col]
    else:
        values = share ** o["root"] * idf[col] ** o["idf"] * kind[col]
    order = np.lexsort((-values, row))
    place = np.arange(len(row)) - np.searchsorted(row[order], row[order])
    most = o["cap"] * coarse(size[order], o) if o["cap"] and o["floor"] > 1 else np.inf
    kept = order[place < np.minimum(most, o["most"])]
    values, row, col = values[kept], row[kept], col[kept]
    return sp.csr_matrix((values.astype(np.float32), (row, col)), counts.shape)


def discriminating(work, hospital, weights, o):
    """Ridge regression of each known condition against the rest, with no test for coincidences."""
    asked = np.asarray(work.questions.sum(0))[0] > 0
    notes = unit_rows(hospital.notes @ sp.diags(weights * asked * (hospital.df >= o["floor"])), 0)
    labels = hospital.labels.toarray() * (hospital.sizes >= o["floor"])
    kernel = (notes @ notes.T).toarray() + o["ridge"] * np.eye(notes.shape[0], dtype=np.float32)
    return unit_rows(sp.csr_matrix((notes.T @ np.linalg.solve(kernel, labels)).T), 1e-6) * 30


def own_profiles(work, hospital, idf, kind, o):
    """Terms that are typical of a name's rarest word take their weight from that word."""
    own = profiles(hospital.counts, hospital.sizes, work.name_terms, hospital, idf, kind, o)
    counts, sizes = hospital.word_counts, hospital.word_sizes
    words = profiles(counts, sizes, work.word_terms, hospital, idf, kind, o)
    if o["family"] and o["floor"] > 1:
        shares = sp.diags(1 / np.maximum(sizes, 1)) @ counts
        rarest = (work.name_words @ sp.diags(1 / np.maximum(sizes, 1))).toarray().argmax(1)
        known = sp.diags((hospital.sizes >= o["floor"]).astype(np.float32))
        typical = known @ words.multiply(shares >= o["family"]).tocsr()[rarest]
        typical = typical - typical.multiply(work.name_terms)
        own = own - own.multiply(typical > 0) + o["inherit"] * typical
    if o["ridge"]:
        own = discriminating(work, hospital, idf * kind, o)
    if o["model"] == "bayes":
        return own, words
    return unit_rows(own, o["pivot"]), unit_rows(words, o["pivot"])


def unit_rows(rows, pivot):
    norms = np.sqrt(np.asarray(rows.multiply(rows).sum(1))[:, 0] + pivot)
    return sp.diags(1 / (norms + 1e-9)).astype(np.float32) @ rows


def similarities(work, hospital, o):
    idf, kind = rarity(work, hospital, o)
    own, words = own_profiles(work, hospital, idf, kind, o)
    known = hospital.sizes >= o["floor"]
    if o["backoff"] or o["blend"]:
        sizes = hospital.word_sizes
        rare = np.log((hospital.patients + 50) / (sizes + 0.5)) * (sizes >= o["floor"])
        mix = work.name_words @ sp.diags(rare ** o["wordidf"] * (rare > 0)).astype(np.float32)
        mix = unit_rows(mix, 0) @ words
        mix = mix if o["model"] == "bayes" or o["mixpivot"] < 0 else unit_rows(mix, o["mixpivot"])
        own = own + sp.diags(np.where(known, o["blend"], o["backoff"])) @ mix
    names = work.name_terms @ sp.diags(idf ** o["nameidf"] * kind)
    own = own + o["name"] * (names if o["model"] == "bayes" else unit_rows(names, o["namepivot"]))
    asked = work.questions @ sp.diags(idf ** o["qidf"] * kind)
    common = asked @ sp.diags((hospital.df >= o["floor"]).astype(np.float32))
    lengths = np.asarray(common.multiply(common).sum(1))[:, 0] + o["qpivot"]
    asked = sp.diags(lengths ** -o["length"]) @ asked
    return (asked.astype(np.float32) @ own.T.astype(np.float32)).toarray(), known


def searched(work, hospital, o):
    """Search as released: the best notes' similarity to the 8th power, capped by the floor."""
    idf, kind = rarity(work, hospital, o)
    lengths = hospital.notes @ kind
    gain = 1 / (1 + 1.2 * (0.1 + 0.9 * lengths / lengths.mean()))
    terms = sp.diags(idf * kind * (hospital.df >= o["floor"]))
    scores = (work.questions @ terms @ (sp.diags(gain) @ hospital.notes).T).toarray()
    wanted = min(20 * o["floor"], scores.shape[1])
    scores *= scores >= np.partition(scores, -wanted, axis=1)[:, -wanted, None]
    scores = (scores / (scores.max(1, keepdims=True) + 1e-9)) ** 8
    weights = np.zeros((len(scores), hospital.labels.shape[1]), np.float32)
    for condition, notes in enumerate(hospital.labels.T.tocsr()):
        if notes.nnz >= o["floor"]:
            own = scores[:, notes.indices]
            cap = np.partition(own, -o["floor"], axis=1)[:, -o["floor"], None]
            weights[:, condition] = np.minimum(own, cap).sum(1)
    return weights


def weigh(o, work, hospital, lists):
    def pick(table):
        table = np.broadcast_to(table, (len(work.answers), table.shape[-1]))
        return table if lists is None else np.take_along_axis(table, lists, 1)

    def shares(weights):
        return weights / (weights.sum(1, keepdims=True) + 1e-30)

    similar, known = map(pick, similarities(work, hospital, o))
    prior = np.maximum(coarse(hospital.sizes, o) / o["floor"], 1) ** o["prior"]
    similar = similar + ~known * np.float32(o["bonus"])
    top = similar.max(1, keepdims=True)
    if o["model"] == "cos":
        weights = ((similar + o["miss"]) / (top + o["miss"])) ** np.float32(o["power"])
    else:
        weights = np.exp(np.float32(o["power"]) * (similar - top))
    weights = np.maximum(
        weights * pick(prior.astype(np.float32)), ~known * np.float32(o["unknown"])
    )
    if o["search"]:
        found = shares(pick(searched(work, hospital, o)))
        weights = (1 - o["search"]) * shares(weights) + o["search"] * found
    return weights.astype(np.float32)
