"""Compares signs that a question is off topic, on what record.py recorded.

python signs.py RECORDING...
"""

import pickle
import re
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from concordance.hub.epochs.familiar_words import FamiliarWords

BUDGET, RARELY = 8, 0.01
PARTS = ("heldout", "off topic", "requests")


def dense(nodes, mode, part, width):
    """Support, as (questions, nodes, candidates)."""
    support = np.zeros((len(nodes[0][mode, part]), len(nodes), width), np.int16)
    for seat, node in enumerate(nodes):
        for at, reply in enumerate(node[mode, part]):
            values = np.frombuffer(reply, "<u2")
            if mode == "open":
                support[at, seat, values[::2]] = values[1::2]
            else:
                support[at, seat, : len(values)] = values
    return support


def agreement(support):
    return np.sort(support, axis=1)[:, :-BUDGET].sum(axis=1).max(axis=1)


def median_peak(support):
    return np.median(support.max(axis=2), axis=1)


def ninth_peak(support):
    return np.sort(support.max(axis=2), axis=1)[:, -BUDGET - 1]


def proved_peak(support):
    """Under it are 29 replies, and so those of 21 honest nodes."""
    return np.sort(support.max(axis=2), axis=1)[:, 20 + BUDGET]


def lying(support, peak):
    """The first 8 nodes send nothing, or all their support for the others' favourite."""
    support = support.copy()
    support[:, :BUDGET] = 0
    favourite = support.sum(axis=1).argmax(axis=1)
    support[np.arange(len(support)), :BUDGET, favourite] = peak
    return support


def words(text):
    return set(re.findall(r"\w+", text.lower()))


def familiarity(texts, users, least):
    return np.array([np.mean([users[w] >= least for w in words(t)] or [0]) for t in texts])


def show(name, usual, values):
    least = np.quantile(usual, RARELY, method="lower")
    print(f"{name:44}", *(f"{np.mean(each < least):9.1%}" for each in values), f"  < {least:.2f}")


for path in sys.argv[1:]:
    texts, parts, nodes = pickle.loads(Path(path).read_bytes())
    print(f"{Path(path).stem:44}", *(f"{part:>9}" for part in PARTS))
    asked = {part: [each[0] for each in parts[part]] for part in parts}
    users = Counter(word for text in asked["calibration"] for word in words(text))
    is_unusual = FamiliarWords(asked["calibration"]).is_unusual
    shipped = [np.array(list(map(is_unusual, asked[part]))) for part in PARTS]
    print(f"{'as shipped':44}", *(f"{each.mean():9.1%}" for each in shipped))
    for least in (1, 3, 5):
        usual = familiarity(asked["calibration"], users, least + 1)  # without the question itself
        show(f"words of {least} cases", usual, [familiarity(asked[p], users, least) for p in PARTS])
    # Words that a tenth of the cases use say little about the topic.
    usual_words = {word for word, count in users.items() if count > len(asked["calibration"]) / 10}
    rest = {part: [" ".join(words(text) - usual_words) for text in asked[part]] for part in asked}
    usual = familiarity(rest["calibration"], users, 6)
    show("  less the commonest", usual, [familiarity(rest[p], users, 5) for p in PARTS])
    for mode, width in (("open", len(texts)), ("lists", 50)):
        support = {part: dense(nodes, mode, part, width) for part in parts}
        for sign in (agreement, median_peak, ninth_peak, proved_peak):
            name, usual = f"{mode}, {sign.__name__}", sign(support["calibration"])
            show(name, usual, [sign(support[part]) for part in PARTS])
            for lie, peak in (("hide", 0), ("feign", 1024)):
                show(f"  8 liars {lie}", usual, [sign(lying(support[p], peak)) for p in PARTS])
        live = [proved_peak(support[part]) for part in PARTS]
        show(f"{mode}, proved_peak under median_peak", median_peak(support["calibration"]), live)
        least = np.quantile(proved_peak(support["calibration"]), RARELY, method="lower")
        either = (words | (peaks < least) for words, peaks in zip(shipped, live, strict=True))
        print(f"{mode + ', as shipped or proved_peak':44}", *(f"{e.mean():9.1%}" for e in either))
