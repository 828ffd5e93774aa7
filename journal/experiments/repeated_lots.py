"""What tables show of one new patient if their lots repeat from night to night.

PYTHONPATH=. python journal/experiments/repeated_lots.py
"""

from pathlib import Path
from tempfile import TemporaryDirectory

from concordance.node.search import tables
from concordance.node.search.arithmetic import Lots
from concordance.node.search.cells import CellChooser
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.wire.catalogue import Condition
from tests.search.corpora import snapshot_of
from tests.search.test_privacy import crowd

FORMS = ["kuru", "pinta", "yaws", "favus", "noma"]
SECRETS = 20


def sizes(folder, patients, *added):
    notes = [f"tremor. {form}." for form in [*FORMS * patients, *added]]
    snapshot = snapshot_of(folder, crowd() + notes)
    index = Index(snapshot, read_manifest(snapshot))
    parts = tables.cases_in(index, [*map(Condition, FORMS)], 5), tables.sample_of(index), len(FORMS)
    return [tables.table_from(*parts, 5, secret).patients for secret in range(SECRETS)]


def measure(label):
    for patients in 10, 40:
        with TemporaryDirectory() as name:
            before, score, others = sizes(Path(name), patients), 0.0, 0
            for place, form in enumerate(FORMS):
                for was, now in zip(before, sizes(Path(name), patients, form), strict=True):
                    changed = was != now
                    score += changed[place] / changed.sum() if changed.any() else 1 / len(FORMS)
                    others += changed.sum() - changed[place]
        trials = SECRETS * len(FORMS)
        print(f"{label}, {patients}: {score / trials:.0%} guessed, {others / trials} others moved")


measure("a lasting seed")
# As if patients were not numbered anew: here a group changes exactly if its size does.
CellChooser._lots = lambda self, patients: Lots(self._seed << 16 | len(patients))
measure("lots that repeat")
