"""Makes a hospital's model of a catalogue, from its snapshot alone."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from concordance.node.reading import Reader
from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Integers, Lots, log, ranges
from concordance.node.search.blending import Traits, fit_blend, gains_of, traits_of
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, find_cases
from concordance.node.search.cells import CellChooser
from concordance.node.search.descent import descend, unshown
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
_HELD_OUT = 0.15  # of the patients, at most
_MOST_HELD_OUT = 5000  # patients
_FEWEST_HELD_OUT = 50  # cases
_SPARED = 0.02  # with less held out than this, it doesn't pay to fit again on everyone
_MOST_TRIALS = 6000
_TRIALS_PER_CASE = 4


def is_worth_fitting(index: Index) -> bool:
    """Fewer patients can't spare enough to show what to trust. Their profiles do as well."""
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
        """With too few cases to hold some out, the profiles are the whole model."""
        profiled, everyone = self._profiled(), self._index.patient_count
        if not is_worth_fitting(self._index):
            return profiled
        cases = find_cases(self._index, self._candidates, self._floor)
        first_held = everyone - min(int(_HELD_OUT * everyone), _MOST_HELD_OUT)
        taught = int(cases.patients.searchsorted(first_held))
        if min(taught, len(cases.names) - taught) < _FEWEST_HELD_OUT:
            return profiled
        names, chooser = self._names(), CellChooser(self._index, self._floor, self._shuffle)
        unseen = self._profiled(2 * int(self._index.patients.searchsorted(first_held)))
        model, traits = self._fitted(unseen, cases, taught, names, chooser)
        possible = np.unique(
            np.concatenate([cases.owners[each] for each in np.unique(cases.names)])
        )
        blend = fit_blend(self._trials(model, cases, taught), traits, possible, self._lots)
        if taught < (1 - _SPARED) * len(cases.names):
            model, traits = self._fitted(profiled, cases, len(cases.names), names, chooser)
        return model._replace(gains=gains_of(traits, blend).astype(np.float32).tobytes())

    def _profiled(self, held_out: int | None = None) -> Model:
        """The model that gives the weights that a list would."""
        profiler = Profiler(self._index, self._rarities, self._floor, held_out)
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

    def _fitted(
        self, profiled: Model, cases: Cases, taught: int, names: Table, chooser: CellChooser
    ) -> tuple[Model, Traits]:
        """From the first `taught` cases. A condition gets the mean of its names' weights."""
        size, chosen = profiled.size, np.arange(taught)
        cells = chooser.choose(cases, chosen)
        vocabulary = np.union1d(cells.features, names.features)
        weights = descend(cases, chosen, cells, vocabulary, self._lots)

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
        model = profiled._replace(
            weights=postings_of(*both),
            baselines=baselines.tobytes(),
            lenders=find_lenders(marks, names, patients),
        )
        return model, traits_of(patients, by_condition(unshown(cells)), self._floor)

    def _trials(self, model: Model, cases: Cases, taught: int) -> Iterator[tuple[Floats, int]]:
        """The evidence from scraps of the held-out cases, and each one's condition."""
        drawn = self._lots.order(_TRIALS_PER_CASE * (len(cases.names) - taught))[:_MOST_TRIALS]
        chosen: Integers = taught + drawn // _TRIALS_PER_CASE
        terms, marks, ends = cases.scraps(chosen, self._lots)
        for name, (start, end) in zip(cases.names[chosen], pairwise([0, *ends]), strict=True):
            scrap = terms[start:end].tobytes(), marks[start:end].tobytes()
            rows = np.frombuffer(model.evidence(self._rarities, *scrap)[0], np.float32)
            yield rows.reshape(len(Kind), -1).astype(np.float64), cases.owners[name][0]
