"""Makes a hospital's model of a catalogue, from its snapshot alone.

A catalogue picks groups of patients, each by a name that passes the floor. The words of its names
are weighed apart, and never meet a note: they could be those of one patient.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Lots, exp, log
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, count_patients, find_cases
from concordance.node.search.cells import Cells, by_condition, choose_cells
from concordance.node.search.familiar import as_tuple
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.likeness import Lenders, Table, find_lenders, joined
from concordance.node.search.linking import OwnModel
from concordance.node.search.model import Fit, Model, postings_of
from concordance.node.search.own_conditions import find_own, names_of
from concordance.node.search.profiles import Profiler
from concordance.node.search.rarity import Rarities
from concordance.node.search.rates import lift_of, rarities_of, weigh
from concordance.node.search.recipes import PLAIN, Recipe, as_in_0_7, for_notes
from concordance.node.search.synonyms import learn_lexicon
from concordance.node.search.vectors import ENTRY
from concordance.node.search.weighing import packed_prior
from concordance.node.search.wording import Counter
from concordance.reading.meanings import lexicon_of
from concordance.reading.rules import Reader
from concordance.wire.catalogue import Condition

_FEWEST_PATIENTS = 1000
_FEWEST_LABELLED = 330  # patients, summed over the names
_UNKNOWN = 0.8  # times the floor: the patients that a condition is given if it has too few
_FEW = 3  # likewise
_IMAGINED_CONDITIONS = 10
_MOST_PROFILE_GAIN = 1.5
_MOST_SCARCITY, _USUAL_RARITY = 0.5, 0.2
_MOST_UNKNOWN = (
    400  # conditions. More share their benefit of the doubt, or they would fill a reply.
)
_WELL_LENT = 4  # patients
_LISTS_DOUBT = 2.2  # a list's rare candidates have no rates of their own, as a catalogue's do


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
        self._reader = Reader(term_of, edition=index.reading)
        read = CandidateReader(index, self._reader, floor).read
        self._candidates = [read(each.text, each.id, each.synonyms) for each in self._conditions]

    def fit(self) -> Model:
        """With too few cases, the profiles are the whole model."""
        profiled = self._profiled()
        if not is_worth_fitting(self._index):
            return profiled
        cases = find_cases(self._index, [each.names for each in self._candidates], self._floor)
        if not (counted := _count(self._index, cases, self._floor, self._shuffle, profiled.size)):
            return profiled
        recipe = self._recipe(counted)
        names = self._names(counted.lexicon)
        rarities = rarities_of(counted.cells.patients)[names.conditions]
        gains = recipe.name + recipe.name_if_rare * rarities * rarities
        hints = names._replace(weights=gains * names.weights)
        # Notes make "chronic" a synonym of whichever illness is most often chronic. Names must not.
        return profiled._replace(fit=counted.fit(self._names(lexicon_of({})), 1, recipe, hints))

    def _recipe(self, counted: "_Counted") -> Recipe:
        index = self._index
        if not index.sets_recipe:
            return as_in_0_7(counted.rarity) if index.tests_cells else PLAIN
        terms = index.lengths(2 * np.arange(len(index.patients)))
        return for_notes(counted.rarity, int(np.median(terms)), lift_of(counted.cells))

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


def fit_own(index: Index, floor: int, shuffle: int) -> OwnModel | None:
    """The model that weighs lists, if there are enough cases for one."""
    own = find_own(index, floor)
    cases = find_cases(index, [[name] for name in own], floor)
    if not (counted := _count(index, cases, floor, shuffle, len(own))):
        return None
    names = names_of(index, own, cases, floor)
    _, rows, uses = np.unique(names.features, return_inverse=True, return_counts=True)
    by_rarity = names._replace(weights=names.weights * log(len(own) / uses[rows]))
    fit = counted.fit(by_rarity, _LISTS_DOUBT, PLAIN)
    return OwnModel(postings_of(*names), float(counted.biases(0, PLAIN)), fit)


class _Counted(NamedTuple):
    """All that a fit learns from the notes."""

    lexicon: bytes
    floor: int
    cells: Cells
    patients: Floats  # about how many each condition has in all

    @property
    def rarity(self) -> float:
        """That of the average patient's condition."""
        return float((rarities_of(self.patients) * self.patients).sum() / self.patients.sum())

    def commonness(self, patients: ArrayLike) -> Floats:
        return log(np.maximum(patients, _UNKNOWN * self.floor))

    def biases(self, patients: ArrayLike, recipe: Recipe) -> Floats:
        power = recipe.prevalence + recipe.prevalence_if_rare * self.rarity
        return power * self.commonness(patients)

    def doubts(self, lenders: Lenders, recipe: Recipe) -> tuple[Floats, Floats]:
        """What each condition's bias and slope gain from how little is known of it."""
        patients = self.cells.patients
        is_unknown, lent = patients == 0, sum(lenders.worth.T)
        unlent = rarities_of(patients) * _WELL_LENT / (_WELL_LENT + lent)
        times = 1 / exp(-recipe.unknown * is_unknown - recipe.unlent * unlent)
        shared = log(1 + (times - 1) * _MOST_UNKNOWN / max(is_unknown.sum(), _MOST_UNKNOWN))
        # The fewer conditions only just pass the floor, the further under it the others are.
        has_few = ~is_unknown & (patients < _FEW * self.floor)
        crowd = (is_unknown.sum() + _IMAGINED_CONDITIONS) / (has_few.sum() + _IMAGINED_CONDITIONS)
        biases = shared + is_unknown * (recipe.if_unknown + recipe.if_crowded * log(crowd))
        slopes = recipe.slope_if_unknown * is_unknown + recipe.slope_if_unlent * unlent
        return biases, slopes + recipe.slope_if_common * self.commonness(self.patients)

    def fit(self, names: Table, doubt: float, recipe: Recipe, *more_weights: Table) -> Fit:
        lenders = find_lenders(self.cells, names)
        table, scales, slopes = weigh(self.cells, lenders, recipe)
        table = joined([table, *more_weights])
        usual, own = exp(-recipe.flatness * np.array([_USUAL_RARITY, self.rarity]))
        table, slopes = table._replace(weights=own / usual * table.weights), own / usual * slopes
        lengths = Table(self.cells.vocabulary, np.full(len(scales), len(slopes)), scales)
        baselines = np.add(
            [self.biases(self.patients, recipe), slopes], self.doubts(lenders, recipe)
        )
        # Profiles hold rarer words than cells do, which matters where most conditions are rare.
        scarcity = min(doubt * self.rarity * self.rarity, _MOST_SCARCITY)
        return Fit(
            self.lexicon,
            weights=postings_of(*joined([table, lengths])),
            baselines=baselines.astype(np.float32).tobytes(),
            gain=1 + recipe.gain_if_rare * scarcity,
            profile_gain=min(
                recipe.profile + recipe.profile_if_rare * scarcity, _MOST_PROFILE_GAIN
            ),
        )


def _count(index: Index, cases: Cases, floor: int, shuffle: int, size: int) -> _Counted | None:
    if count_patients(cases.names, cases.patients).sum() < _FEWEST_LABELLED / 2:
        return None
    lexicon = learn_lexicon(index, floor)
    cells = choose_cells(index, cases, lexicon, floor, shuffle)
    if cells.patients.sum() < _FEWEST_LABELLED:
        return None
    return _Counted(lexicon, floor, *by_condition(cases, cells, size))
