"""Makes a hospital's model of a catalogue, from its snapshot alone.

A catalogue picks groups of patients, each by a name that passes the floor. The words of its names
are weighed apart, and never meet a note: they could be those of one patient.
"""

from collections.abc import Sequence

import numpy as np

from concordance.node.reading import Reader
from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Lots, log, ranges
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, find_cases
from concordance.node.search.cells import CellChooser, Cells
from concordance.node.search.familiar import as_tuple
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.likeness import Table, find_lenders, joined
from concordance.node.search.model import Fit, Model, postings_of
from concordance.node.search.profiles import Profiler
from concordance.node.search.rarity import Rarities
from concordance.node.search.rates import rarities_of, weigh
from concordance.node.search.synonyms import learn_lexicon
from concordance.node.search.vectors import ENTRY
from concordance.node.search.weighing import packed_prior
from concordance.node.search.wording import Counter, lexicon_of
from concordance.wire.catalogue import Condition

_FEWEST_PATIENTS = 1000
_FEWEST_LABELLED = 330  # patients, summed over the names
# The power of a condition's patients in its chance. It is under 1, since other hospitals have other
# mixes, and less where counts are small and the profiles already count them.
_PREVALENCE, _PREVALENCE_IF_RARE = 0.85, -0.4
_UNKNOWN = 0.8  # times the floor: the patients that a condition is given if it has too few
_NAME_GAIN = 0.1
_PROFILE_GAIN, _PROFILE_GAIN_IF_RARE = 0.1, 0.5


def is_worth_fitting(index: Index) -> bool:
    """With fewer patients, the profiles do as well."""
    return index.patient_count >= _FEWEST_PATIENTS


class Fitter:
    """`shuffle` draws all the lots. No catalogue may change it, or they could be averaged away."""

    def __init__(
        self, index: Index, floor: int, conditions: Sequence[Condition], shuffle: int
    ) -> None:
        self._index, self._floor, self._shuffle = index, floor, shuffle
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
        lexicon = learn_lexicon(self._index, self._floor)
        cells = CellChooser(self._index, lexicon, self._floor, self._shuffle).choose(cases)
        if cells.patients.sum() < _FEWEST_LABELLED:
            return profiled
        return profiled._replace(
            fit=self._fitted(lexicon, *_by_condition(cases, cells, profiled.size))
        )

    def _profiled(self) -> Model:
        """The model that gives the weights that a list would."""
        profiler = Profiler(self._index, self._rarities, self._floor)
        listed = _scoring.with_longer(self._candidates, [each.runs for each in self._candidates])
        profiles = [profiler.profile(*as_tuple(each)) for each in listed]
        self._index.page_out()
        size = len(profiles)
        entries = np.frombuffer(b"".join([each.vector for each in profiles]), ENTRY)
        owners = np.arange(size).repeat([len(each.vector) // ENTRY.itemsize for each in profiles])
        return Model(
            size,
            profiles=postings_of(entries["feature"], owners, entries["weight"]),
            priors=b"".join(map(packed_prior, profiles, self._places)),
            fit=None,
        )

    def _names(self, lexicon: bytes) -> Table:
        """The features of each condition's names, by their rarity in the catalogue."""
        size = len(self._conditions)
        texts = [". ".join([each.text, *each.synonyms]) for each in self._conditions]
        counter = Counter(self._reader.read(texts), np.arange(size), lexicon)
        found = [counter.count(np.array([condition]))[0] for condition in range(size)]
        features = np.concatenate(found)
        _, rows, uses = np.unique(features, return_inverse=True, return_counts=True)
        return Table(
            features, np.arange(size).repeat(list(map(len, found))), log(size / uses[rows])
        )

    def _fitted(self, lexicon: bytes, cells: Cells, patients: Floats) -> Fit:
        names = self._names(lexicon)
        # Notes make "chronic" a synonym of whichever illness is most often chronic. Names must not.
        table, scales, slopes = weigh(cells, find_lenders(cells, self._names(lexicon_of({}))))
        lengths = Table(cells.vocabulary, np.full(len(scales), len(patients)), scales)
        tables = table, names._replace(weights=_NAME_GAIN * names.weights), lengths
        # Profiles hold rarer words than cells do, which matters where most conditions are rare.
        rarity = (rarities_of(patients) * patients).sum() / patients.sum()
        power = _PREVALENCE + _PREVALENCE_IF_RARE * rarity
        biases = power * log(np.maximum(patients, _UNKNOWN * self._floor))
        return Fit(
            lexicon,
            weights=postings_of(*joined(tables)),
            baselines=np.array([biases, slopes], np.float32).tobytes(),
            profile_gain=_PROFILE_GAIN + _PROFILE_GAIN_IF_RARE * float(rarity),
        )


def _by_condition(cases: Cases, cells: Cells, size: int) -> tuple[Cells, Floats]:
    """The sum of each condition's names' cells, and about how many patients it has in all."""
    counts = np.array([len(each) for each in cases.owners])
    name, condition = np.arange(len(counts)).repeat(counts), np.concatenate(cases.owners)
    links = ranges((counts.cumsum() - counts)[cells.groups], counts[cells.groups])
    cell = np.arange(len(cells.groups)).repeat(counts[cells.groups])
    keys, merged = np.unique(cells.rows[cell] * size + condition[links], return_inverse=True)
    sampled, every = (
        np.bincount(condition, each[name], size).astype(np.float64)
        for each in (cells.patients, cells.patients / cases.sampled)
    )
    having = np.bincount(merged, cells.having[cell]).astype(np.float64)
    rows, groups = np.divmod(keys, size)
    return cells._replace(rows=rows, groups=groups, having=having, patients=sampled), every
