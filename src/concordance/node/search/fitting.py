"""Makes a hospital's model of a catalogue, from its snapshot alone.

A catalogue picks groups of patients, each by a name that passes the floor. The words of its names
are weighed apart, and never meet a note: they could be those of one patient.
"""

from collections.abc import Sequence

import numpy as np

from concordance.node.reading import Reader
from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Lots, log, ranges
from concordance.node.search.blending import gains_of
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, find_cases
from concordance.node.search.cells import CellChooser, Cells
from concordance.node.search.descent import descend
from concordance.node.search.familiar import as_tuple
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.likeness import Table, find_lenders
from concordance.node.search.model import Kind, Model, postings_of
from concordance.node.search.profiles import Profiler
from concordance.node.search.rarity import Rarities
from concordance.node.search.vectors import ENTRY
from concordance.node.search.weighing import packed_prior
from concordance.node.search.wording import Counter
from concordance.wire.catalogue import Condition

_FEWEST_PATIENTS = 1000
_FEWEST_LABELLED = 330  # patients, summed over the names


def is_worth_fitting(index: Index) -> bool:
    """With fewer patients, the profiles do as well."""
    return index.patient_count >= _FEWEST_PATIENTS


class Fitter:
    """`shuffle` draws what no catalogue may draw again, and `seed` draws the scraps."""

    def __init__(
        self, index: Index, floor: int, conditions: Sequence[Condition], shuffle: int, seed: int
    ) -> None:
        self._index, self._floor, self._lots = index, floor, Lots(seed)
        self._shuffle = shuffle
        self._rarities = Rarities(index, floor)
        # Ties must fall differently at each hospital and for each question. Otherwise all would
        # spend their spare support on the same few conditions, and none on the rest.
        self._places = Lots(shuffle).order(len(conditions)).tolist()
        self._conditions = [conditions[place] for place in self._places]
        self._reader = Reader(term_of)
        read = CandidateReader(index, self._reader, floor).read
        self._candidates = [read(each.text, each.id, each.synonyms) for each in self._conditions]

    def fit(self) -> Model:
        """With too few cases, the profiles are the whole model."""
        profiled = self._profiled()
        if not is_worth_fitting(self._index):
            return profiled
        cases = find_cases(self._index, self._candidates, self._floor)
        if not len(cases.names):
            return profiled
        cells = CellChooser(self._index, self._floor, self._shuffle).choose(cases)
        if cells.patients.sum() < _FEWEST_LABELLED:
            return profiled
        return self._fitted(profiled, cases, cells)

    def _profiled(self) -> Model:
        """The model that gives the weights that a list would."""
        profiler = Profiler(self._index, self._rarities, self._floor)
        listed = _scoring.with_longer(self._candidates, [each.runs for each in self._candidates])
        profiles = [profiler.profile(*as_tuple(each)) for each in listed]
        self._index.page_out()
        size = len(profiles)
        entries = np.frombuffer(b"".join([each.vector for each in profiles]), ENTRY)
        owners = np.arange(size).repeat([len(each.vector) // ENTRY.itemsize for each in profiles])
        gains = np.zeros((len(Kind), size), np.float32)
        gains[Kind.PROFILE] = 1
        return Model(
            size,
            profiles=postings_of(entries["feature"], owners, entries["weight"]),
            priors=b"".join(map(packed_prior, profiles, self._places)),
            weights=postings_of(entries["feature"][:0], owners[:0], []),
            baselines=np.zeros((2, size), np.float32).tobytes(),
            lenders=b"",
            gains=gains.tobytes(),
        )

    def _names(self) -> Table:
        """The features of each condition's names, by their rarity in the catalogue."""
        size = len(self._conditions)
        texts = [". ".join([each.text, *each.synonyms]) for each in self._conditions]
        counter = Counter(self._reader.read(texts), np.arange(size))
        found = [counter.count(np.array([condition]))[0] for condition in range(size)]
        features = np.concatenate(found)
        _, rows, uses = np.unique(features, return_inverse=True, return_counts=True)
        return Table(
            features, np.arange(size).repeat(list(map(len, found))), log(size / uses[rows])
        )

    def _fitted(self, profiled: Model, cases: Cases, cells: Cells) -> Model:
        """A condition gets the mean of its names' weights."""
        size, names, weights = profiled.size, self._names(), descend(cases, cells, self._lots)

        counts = np.array([len(each) for each in cases.owners])
        name, condition = np.arange(len(counts)).repeat(counts), np.concatenate(cases.owners)
        estimates = (cells.patients / cases.sampled)[name]
        patients = np.bincount(condition, estimates, size).astype(np.float64)
        shares = estimates / np.maximum(patients[condition], 1)
        links = ranges((counts.cumsum() - counts)[cells.names], counts[cells.names])
        cell = np.arange(len(cells.names)).repeat(counts[cells.names])

        def by_cell(values: Floats) -> Table:
            return Table(cells.features[cell], condition[links], values[cell] * shares[links])

        def by_condition(values: Floats) -> Floats:
            return np.bincount(condition, values[name] * shares, size).astype(np.float64)

        marks = by_cell(log(cells.shares / cells.usual) * np.sqrt(cells.shares))
        both = by_cell(weights.cells).plus(names._replace(conditions=names.conditions + size))
        baselines = np.array([by_condition(weights.biases), by_condition(weights.slopes)], "f4")
        return profiled._replace(
            weights=postings_of(*both),
            baselines=baselines.tobytes(),
            lenders=find_lenders(marks, names, patients),
            gains=gains_of(patients, self._floor).astype(np.float32).tobytes(),
        )
