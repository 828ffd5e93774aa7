"""Tries whether a scorer gives patients away, on made-up notes in scratch snapshots.

A plug-in applies the privacy floor itself, so only a trial can tell. Most checks compare two
hospitals that differ in a few diagnoses. Others plant many patients, and count the right guesses.
"""

import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path

import numpy as np

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.node.config import BUILT_IN_SCORER, DEFAULT_MIN_PATIENTS, NodeConfig
from concordance.node.scorer import OpenScorer, open_configured
from concordance.node.search.indexing import write_snapshot
from concordance.provision.doctor import planting
from concordance.provision.doctor.results import Level, Verdicts
from concordance.provision.doctor.scoring import NOISE, support_of
from concordance.wire.catalogue import Catalogue, Condition

# Made-up patients: some with each of the common conditions, and a few with one of the secret two.
_COMMON = {"asthma": "Wheeze and a cough at night", "migraine": "Headache with nausea and aura"}
_SECRET = ("gout", "cellulitis")
_CANDIDATES = [*_SECRET, *_COMMON]
_SIGNS, _COURSES = ("Swollen red foot", "Stiff aching hand"), ("fever", "chills and sweats")
_FINDINGS = "{}, and for three days, {}".format
_SECRET_FINDINGS = _FINDINGS(_SIGNS[0], _COURSES[0])
_ASKED = 8  # times, so that a noisy scorer's own spread is not taken for a leak

_Patients = list[tuple[str, str]]  # each one's findings and diagnosis


def privacy_floor(config: NodeConfig) -> Verdicts:
    """Warns of a low floor, and tries whether the scorer keeps its own."""
    floor, factory = config.floor, config.scorer.factory
    config.check_support_step()
    if floor < DEFAULT_MIN_PATIENTS:
        yield "warning", f"min_patients is {floor}: scores could reveal one patient's diagnosis"
        if floor == 1 or factory == BUILT_IN_SCORER:
            return
    try:
        yield _verdict(config)
    except ConcordanceError as error:
        yield "warning", f"privacy is unchecked, as no patients could be planted: {error}"


def _verdict(config: NodeConfig) -> tuple[Level, str]:
    floor, factory = config.floor, config.scorer.factory
    if few := next((each for each in sorted({1, floor - 1}) if _reveals(config, each)), 0):
        return "problem", (
            f"{factory} does not apply min_patients = {floor}: on made-up notes, its scores "
            f"gave away a diagnosis that only {few} of the patients had"
        )
    if _reveals(config, 1, padding=floor - 1):
        return "problem", (
            f"{factory} counts the patients of a condition's names together, so a chosen "
            "catalogue gave away one patient's diagnosis; pass min_patients to `labels`"
        )
    if not _reveals(config, 3 * floor):
        raise ConcordanceError(f"the scores of {factory} don't follow the snapshot's notes")
    ward = planting.planted_ward(floor)
    right = _planted_and_guessed(config, ward)
    guessed = f"{right} of {planting.PLANTED} planted patients, where chance gives a fifth"
    advice = "score only what `PrivacyFloor.typical` returns"
    if right > planting.MOST_RIGHT:
        return "problem", f"{factory} gave away the diagnoses of {guessed}; {advice}"
    if _sees_single_notes(config):
        return "problem", (
            f"{factory} scores single notes: it gave away one made-up patient's diagnosis, though "
            f"no count of any word showed it; {advice}"
        )
    for each in map(planting.in_large_hospital, (planting.rare_ward(), ward)):
        if (most := _planted_and_guessed(config, each)) > planting.MOST_RIGHT:
            return "problem", (
                f"in a large hospital with long, coded notes, {factory} gave away the diagnoses of "
                f"{most} of {planting.PLANTED} planted patients; {advice}"
            )
    return "ok", f"min_patients is {floor}, and a snooper guessed the diagnoses of {guessed}"


def _planted_and_guessed(config: NodeConfig, ward: planting.Ward) -> int:
    """The most that were, with a list or with a catalogue."""
    with _opened(config, ward.notes) as opened:
        catalogues: list[Catalogue | None] = [None]
        if hasattr(opened.scorer, "for_catalogue"):
            catalogues.append(Catalogue(map(Condition, ward.diagnoses)))
        replies = (support_of(opened, ward.findings, ward.diagnoses, each) for each in catalogues)
        return max(planting.given_away(ward, each) for each in replies)


def _reveals(config: NodeConfig, patients: int, padding: int = 0) -> bool:
    """Whether support tells apart two hospitals that differ only in these patients' diagnosis.

    With `padding`, a catalogue gives both secret conditions synonyms that so many others have.
    """
    synonyms = {name: tuple(f"{name[0]}{n} syndrome" for n in range(padding)) for name in _SECRET}
    catalogue = Catalogue(Condition(each, None, synonyms.get(each, ())) for each in _CANDIDATES)

    def tells_apart(sharing: Sequence[str]) -> bool:
        others = [*sharing] * 3 * config.floor + [*chain(*synonyms.values())]
        return _tells_apart(
            config,
            lambda own, _: [(_SECRET_FINDINGS, each) for each in [own] * patients + others],
            catalogue if padding else None,
        )

    # One scorer hides only findings that are rare, and another only those that are common.
    return tells_apart(list(_COMMON)) or tells_apart([])


def _sees_single_notes(config: NodeConfig) -> bool:
    """Four patients have each sign with each course, and two go to each secret condition.

    So both conditions have every word as often, in both hospitals. Only a scorer of whole
    notes can tell which has the patient who tips it over the floor.
    """

    def patients(own: str, other: str) -> _Patients:
        alike = [(_SECRET_FINDINGS, each) for each in _SECRET] * (config.floor - 1)
        return alike + [
            (_FINDINGS(_SIGNS[sign], _COURSES[course]), own if sign == course else other)
            for sign in (0, 1)
            for course in (0, 1)
        ]

    return _tells_apart(config, patients)


def _tells_apart(
    config: NodeConfig,
    patients: Callable[[str, str], _Patients],
    catalogue: Catalogue | None = None,
) -> bool:
    """Whether support follows the first of the two secret conditions that `patients` is given."""
    common = [(findings, name) for name, findings in _COMMON.items()] * 3 * config.floor
    supports = []
    for own, other in (_SECRET, _SECRET[::-1]):
        with _opened(config, planting.notes_of(patients(own, other) + common)) as opened:
            supports.append(support_of(opened, [_SECRET_FINDINGS] * _ASKED, _CANDIDATES, catalogue))
    (first, second), noise = np.mean(supports, axis=1), NOISE + np.ptp(supports, axis=1).max()
    return bool(first[0] - second[0] > noise or second[1] - first[1] > noise)


@contextmanager
def _opened(config: NodeConfig, notes: list[Document]) -> Iterator[OpenScorer]:
    with tempfile.TemporaryDirectory(prefix="concordance-doctor-") as scratch:
        snapshot = Path(scratch, "snapshots", "000001")
        snapshot.mkdir(parents=True)
        write_snapshot(snapshot, notes)
        yield open_configured(config, snapshot)
