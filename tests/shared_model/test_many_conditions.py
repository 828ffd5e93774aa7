"""A catalogue so large that each condition has few patients, and some have none."""

import tracemalloc
from functools import cache
from itertools import product

import numpy as np
from msgspec import msgpack

from concordance.shared_model import freezing
from concordance.shared_model.building import build
from concordance.shared_model.features import IS_WORD, as_reading, features_in
from concordance.shared_model.model import POSTING, Frozen, Model
from concordance.shared_model.pool import Pool
from concordance.shared_model.synonyms import LOOSE
from concordance.wire.catalogue import Catalogue, Condition
from tests.shared_model.consortium import counts_of, findings

WORDS = ["zq" + "".join(each) for each in product("bcdfghkm", repeat=3)]
SITES, ORGANS, PROCESSES, VARIANTS, GENERAL = (WORDS[at : at + 30] for at in range(0, 150, 30))
SIGNS = [WORDS[at : at + 3] for at in range(150, 186, 3)]  # each in three wordings
FAMILIES = list(product(range(30), range(8)))  # an organ, and a process there
NAMED = {
    f"{VARIANTS[variant]} {ORGANS[organ]} {PROCESSES[process]}": (organ, process)
    for organ, process in FAMILIES
    for variant in np.random.default_rng([organ, process]).choice(6, 4, replace=False)
}
CATALOGUE = Catalogue(map(Condition, NAMED))
FAMILY = [NAMED[each] for each in CATALOGUE.texts]
UNSEEN = np.arange(0, len(FAMILY), 15)  # no hospital has a patient with these


def cases(seed, count, among=None):
    dice, made = np.random.default_rng(seed), []
    among = np.delete(np.arange(len(FAMILY)), UNSEEN) if among is None else among
    for answer in dice.choice(among, count).tolist():
        own = np.random.default_rng([1, *FAMILY[answer]])
        signs, general = own.choice(len(SIGNS), 3, replace=False), own.choice(GENERAL, 3)
        said = [f"{SITES[FAMILY[answer][0]]} {SIGNS[e][dice.integers(3)]}" for e in signs]
        said = [each for each in (*said, *general) if dice.random() < 0.5]
        made.append((findings(", ".join([*said, dice.choice(GENERAL)])), answer))
    return made


@cache
def tables(patients):
    return [counts_of(cases(100 + node, patients), len(FAMILY)) for node in range(6)]


def built(patients):
    return build([each.encode() for each in tables(patients)], CATALOGUE, cases(0, 300), 0)


def size_for(made, later):
    model = Model(made.encoded)
    logs = np.array([model.log_chances(each) for each, _ in later])
    right = logs[np.arange(len(later)), [answer for _, answer in later]]
    return (logs >= np.quantile(right, 0.05)).sum(axis=1).mean()


def test_synonyms_are_joined_though_few_conditions_show_both():
    vocabulary = Pool(tables(1200), 0, LOOSE).vocabulary
    said = [f"{site} {each}" for site in SITES for sign in SIGNS for each in sign]
    found = [features_in(as_reading([findings(each)])).features for each in said]
    rows = [vocabulary.rows_of(each.keys[each.kinds != IS_WORD]).item() for each in found]
    by_sign = [set(each) - {-1} for each in np.reshape(rows, (-1, 3)).tolist()]
    assert max(map(len, by_sign)) == 1
    assert len(set.union(*by_sign)) == sum(map(len, by_sign)) > 300


def test_a_condition_with_no_patients_borrows_by_the_words_of_its_name_that_matter():
    """Names that share its organ and variant are as many as those that share organ and process."""
    assert size_for(built(6000), cases(1, 500, UNSEEN)) < 22


def test_a_model_that_is_over_its_limit_keeps_what_rare_findings_say(monkeypatch):
    whole, later = built(6000), cases(1, 1000)
    limit = len(msgpack.decode(whole.encoded, type=Frozen).postings) // POSTING.itemsize // 3
    monkeypatch.setattr(freezing, "_MOST_POSTINGS", limit)
    cut = built(6000)
    assert len(msgpack.decode(cut.encoded, type=Frozen).postings) <= limit * POSTING.itemsize
    assert size_for(cut, later) < 1.1 * size_for(whole, later)


def test_a_build_holds_few_arrays_of_rates_at_once():
    """One has 1.7 MB here, and 160 MB at 5,000 conditions. The rest is the cases' and the cells."""
    tables(6000)
    tracemalloc.start()
    try:
        built(6000)
        assert tracemalloc.get_traced_memory()[1] < 40e6
    finally:
        tracemalloc.stop()
