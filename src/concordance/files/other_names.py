"""Who the patients of other sources are, when a FHIR export in the same run says who is who.

A table of letters may call the export's `Patient/7` by a record number. That is one person to the
privacy floor, to the draw of cases and to an exclusion, so the table's notes wait for the export,
and come out under its id.

Ids and record numbers may both be numbers, so one name can fit two people. Then the operator says
in `table_ids` which the source holds, and nothing is guessed. A number that two records share is a
slip in the export, and costs only the notes under it.

A number of a stated system that no record has comes out as `SYSTEM|VALUE`, with or without an
export. So it is never taken for a record's id, or for a number of another system.
"""

import pickle
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from fnmatch import fnmatchcase
from pathlib import Path
from typing import IO

from concordance.files.diagnoses import Note
from concordance.files.ids import BY_ID, OWN, loosely, parted
from concordance.files.omissions import Omissions
from concordance.files.plain import BORROWED, KnownAs, NamedAs, Naming
from concordance.files.streams import UnreadableFile

_Readings = dict[str, set[str]]  # the people whom a name fits, by scheme
_People = dict[str, str | None]  # by name, with None for one that two records share


class TableIds:
    """What the operator says that each source holds."""

    def __init__(self, said: Mapping[str, str | list[str]], named_as: NamedAs) -> None:
        self._said, self.named_as = said, named_as

    def schemes(self, source: Path) -> set[str]:
        """Empty if nothing is said."""
        for pattern, said in self._said.items():
            if fnmatchcase(source.absolute().name, pattern):
                kinds = [said] if isinstance(said, str) else said
                return {BY_ID if each == "id" else f"{each}|" for each in kinds}
        return set()

    def alone(self, source: Path, notes: Iterable[Note]) -> Iterator[Note]:
        """The notes of a source that has no FHIR export beside it."""
        scheme = _one_of(self.schemes(source))
        for id, text, name, diagnoses in notes:
            yield id, text, name and self.stranger(source, scheme, name), diagnoses

    def stranger(self, source: Path, scheme: str, name: str) -> str:
        """The patient whom a name means, if no export knows it. A cell's own scheme comes first."""
        if stated := parted(name)[0]:
            scheme = stated
        elif "|" in scheme:
            name = scheme + name
        self.named_as(Naming(name, scheme, source))
        return name


class OtherNames:
    """Holds the other sources' notes until it has heard the export's names."""

    def __init__(
        self, file: IO[bytes], known_as: KnownAs, omissions: Omissions, table_ids: TableIds
    ) -> None:
        self._table_ids = table_ids
        self._file, self._tell, self._omissions = file, known_as, omissions
        self._count = 0
        self._names: dict[Path, set[str]] = defaultdict(set)  # by source
        self._fits: dict[str, tuple[tuple[str, str, str], ...]] = {}  # scheme, spelling and person
        self._strange_numbers: dict[Path, set[str]] = defaultdict(set)  # which no record has
        self._identified: set[str] = set()  # those people whose records have identifiers

    def hold(self, source: Path, origin: object, notes: Iterable[Note]) -> None:
        """All of a source's files are taken to name patients by one scheme."""
        for note in notes:
            pickle.dump((source, origin, note), self._file)
            self._count += 1
            if (name := note[2]) and name not in self._names[source]:
                self._names[source].add(name)
                self._fits.setdefault(loosely(parted(name)[1]), ())

    def known_as(self, patient: str, names: list[str]) -> None:
        """Hears of one of the export's people, and passes that on."""
        self._tell(patient, names)
        if not patient.startswith("DocumentReference/"):
            is_wanted = self._fit(patient, [BY_ID + patient, *names])
            if is_wanted and any("|" in name for name in names):
                self._identified.add(patient)

    def named_as(self, naming: Naming) -> None:
        """Likewise, of one who has no record."""
        self._table_ids.named_as(naming)
        self._fit(naming.patient, [naming.scheme + naming.patient])

    def _fit(self, patient: str, names: list[str]) -> bool:
        """Says whether another source may mean this person."""
        is_wanted = False
        for scheme, spelling in map(parted, names):
            if scheme and (key := loosely(spelling)) in self._fits:
                self._fits[key] = tuple({*self._fits[key], (scheme, spelling, patient)})
                is_wanted = True
        return is_wanted

    def notes(self, deleted: set[str]) -> Iterator[tuple[object, Note]]:
        """Each with its origin. First `known_as` hears what the sources call each person."""
        people = {source: self._people(source, names) for source, names in self._names.items()}
        self._file.seek(0)
        return self._renamed(people, deleted)

    def _renamed(
        self, people: dict[Path, _People], deleted: set[str]
    ) -> Iterator[tuple[object, Note]]:
        for _ in range(self._count):
            source, origin, (id, text, name, diagnoses) = pickle.load(self._file)
            if (person := name and people[source][name]) is None:
                self._omissions.add("notes whose patient could be either of two FHIR records", name)
            elif self._is_among(deleted, source, name, person):
                self._omissions.add("notes of patients whom the FHIR export deletes", id)
            else:
                yield origin, (id, text, person, diagnoses)

    def _is_among(self, deleted: set[str], source: Path, name: str, person: str) -> bool:
        """A source's record number is no deleted record's id, though it be spelt alike."""
        is_deleted_id = name.startswith(BY_ID) and name in deleted
        return is_deleted_id or (person in deleted and name not in self._strange_numbers[source])

    def _people(self, source: Path, names: set[str]) -> _People:
        """The person for each name."""
        known = {name: found for name in sorted(names) if (found := self._readings(name))}
        bare = {name: found for name, found in known.items() if not parted(name)[0]}
        stated, scheme = self._schemes(source, bare), _one_of(self._table_ids.schemes(source))
        people: _People = {}
        for name in sorted(names):
            found = known.get(name, {})
            readings = [found[each] for each in found if name not in bare or each in stated]
            fitting = set[str]().union(*readings)
            if not fitting:
                if stated and BY_ID not in stated and not parted(name)[0]:
                    self._strange_numbers[source].add(name)
                people[name] = self._table_ids.stranger(source, scheme, name)
                continue
            if len(fitting) > 1 and fitting in readings:
                people[name] = None
                continue
            if len(fitting) > 1:
                either = f"Patient/{min(fitting)} or its Patient/{max(fitting)}"
                raise doubt_about(
                    source, f"the patient {name!r} could be the FHIR export's {either}", found
                )
            people[name] = person = fitting.pop()
            naming = Naming(person, parted(name)[0] or scheme, source, person in self._identified)
            if not naming.has_record or (not naming.scheme and found.keys() == {BY_ID}):
                self._table_ids.named_as(naming)
            if name != person and "|" not in name and (naming.has_record or BY_ID in found):
                as_id = BY_ID + name.removeprefix(BY_ID)
                is_own = self._readings(as_id).get(BY_ID, set()) <= {person}
                self._tell(person, [as_id if is_own else BORROWED + name])
        return people

    def _schemes(self, source: Path, bare: dict[str, _Readings]) -> set[str]:
        """Those by which its bare names are read: what the operator says, or else all that fit."""
        fitting = {scheme for found in bare.values() for scheme in found}
        if stated := self._table_ids.schemes(source):
            if fitting and self._identified and stated.isdisjoint({OWN, *fitting}):
                cause = f"no Patient resource knows any of its patients by {_kinds(stated)}"
                raise doubt_about(source, cause, fitting)
            return stated
        ids = [name for name, found in bare.items() if found.keys() == {BY_ID}]
        if ids and (numbers := [name for name, found in bare.items() if BY_ID not in found]):
            mixture = f"{ids[0]!r} is a FHIR record's id, but {numbers[0]!r} is an identifier"
            raise doubt_about(source, f"the patient {mixture}", fitting)
        return fitting

    def _readings(self, name: str) -> _Readings:
        """Within a scheme, an exact spelling goes before a near one."""
        stated, wanted = parted(name)
        near: _Readings = defaultdict(set)
        exact: _Readings = defaultdict(set)
        for scheme, spelling, person in self._fits.get(loosely(wanted), ()):
            if stated in ("", scheme):
                (exact if spelling == wanted else near)[scheme].add(person)
        return {**near, **exact}


def doubt_about(source: Path, cause: str, schemes: Iterable[str]) -> UnreadableFile:
    """Asks which of these schemes the source holds."""
    return UnreadableFile(
        f"{source}: {cause}. Say which ids it holds in node.toml, as `table_ids = "
        f'{{ "{source.absolute().name}" = KIND }}`. KIND is one of {_kinds(schemes)}, or "own" if '
        "they have nothing to do with the export's. Or write each as Patient/ID or as SYSTEM|VALUE"
    )


def _kinds(schemes: Iterable[str]) -> str:
    return ", ".join(f'"{"id" if each == BY_ID else each[:-1]}"' for each in sorted(schemes))


def _one_of(schemes: set[str]) -> str:
    """All that they say of a name. Of several systems, that is only that it is no record's id."""
    if len(schemes) > 1:
        return "" if BY_ID in schemes else "|"
    return min(schemes, default="")
