"""A hub that takes a hospital's table of counts from many snapshots."""

import numpy as np

from concordance.node.search import tables
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.wire.catalogue import Condition
from tests.known_issues.showing import known, the_fault
from tests.search.corpora import snapshot_of
from tests.search.test_privacy import crowd

FORMS = ["kuru", "pinta", "yaws"]
NIGHTS = 20


@known("each snapshot's table has new lots, which can be averaged away")
def test_many_tables_do_not_show_the_diagnosis_of_the_patient_who_reaches_the_floor(tmp_path):
    def mean_sizes(*added):
        notes = [f"tremor. {form}." for form in [*FORMS * 4, *added]]
        snapshot = snapshot_of(tmp_path, crowd() + notes)
        index = Index(snapshot, read_manifest(snapshot))
        parts = tables.cases_in(index, [*map(Condition, FORMS)], 5), tables.sample_of(index), 3
        return np.mean([tables.table_from(*parts, 5, lots).patients for lots in range(NIGHTS)], 0)

    before = mean_sizes()
    guesses = [FORMS[(mean_sizes(form) - before).argmax()] for form in FORMS]
    with the_fault():
        assert guesses != FORMS
