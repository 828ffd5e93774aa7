"""Who the patients of other sources are, when a FHIR export in the same run says who is who.

A table of letters may call the export's `Patient/7` by a record number. That is one person to the
privacy floor, to the draw of cases and to an exclusion, so the table's notes wait for the export,
and come out under its id.

Ids and record numbers may both be numbers, so one name can fit two people. A *scheme* is the
records' ids, or one system of identifiers. Such a name is read by the scheme that has all the
source's other names that the export knows. With no such scheme it is refused, and never guessed.
A number that two records share is a slip in the export, and costs only the notes under it.
"""

import pickle
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import IO

from concordance.files.diagnoses import Note
from concordance.files.ids import loosely
from concordance.files.omissions import Omissions
from concordance.files.plain import BORROWED, KnownAs
from concordance.files.streams import UnreadableFile

_BY_ID = "Patient/"  # a scheme is what stands before a name in it; the others end with `|`

_Readings = dict[str, set[str]]  # the people whom a name fits, by scheme
_People = dict[str, str | None]  # by name, with None for one that two records share


class OtherNames:
    """Holds the other sources' notes until it has heard the export's names."""

    def __init__(self, file: IO[bytes], known_as: KnownAs, omissions: Omissions) -> None:
        self._file, self._tell, self._omissions = file, known_as, omissions
        self._count = 0
        self._names: dict[Hashable, set[str]] = defaultdict(set)  # by source
        self._fits: dict[str, tuple[tuple[str, str, str], ...]] = {}  # scheme, spelling and person

    def hold(self, source: Hashable, origin: object, notes: Iterable[Note]) -> None:
        """All of a source's files are taken to name patients by one scheme."""
        for note in notes:
            pickle.dump((source, origin, note), self._file)
            self._count += 1
            if (name := note[2]) and name not in self._names[source]:
                self._names[source].add(name)
                self._fits.setdefault(loosely(_parted(name)[1]), ())

    def known_as(self, patient: str, names: list[str]) -> None:
        """Hears of one of the export's people, and passes that on."""
        self._tell(patient, names)
        if patient.startswith("DocumentReference/"):
            return
        for scheme, spelling in map(_parted, [_BY_ID + patient, *names]):
            if scheme and (key := loosely(spelling)) in self._fits:
                self._fits[key] = tuple({*self._fits[key], (scheme, spelling, patient)})

    def notes(self) -> Iterator[tuple[object, Note]]:
        """Each with its origin. First `known_as` hears what the sources call each person."""
        people = {source: self._people(source, names) for source, names in self._names.items()}
        self._file.seek(0)
        return self._renamed(people)

    def _renamed(self, people: dict[Hashable, _People]) -> Iterator[tuple[object, Note]]:
        for _ in range(self._count):
            source, origin, (id, text, name, diagnoses) = pickle.load(self._file)
            if (person := name and people[source].get(name, name)) is None:
                self._omissions.add("notes whose patient could be either of two FHIR records", name)
            else:
                yield origin, (id, text, person, diagnoses)

    def _people(self, source: Hashable, names: set[str]) -> _People:
        """The person for each name that the export knows."""
        known = {name: found for name in sorted(names) if (found := self._readings(name))}
        bare = [set(found) for name, found in known.items() if not _parted(name)[0]]
        schemes = set.intersection(*bare) if bare else set()
        people: _People = {}
        for name, found in known.items():
            readings = [found[scheme] for scheme in schemes & {*found} or found]
            fitting = set.union(*readings)
            if len(fitting) > 1 and fitting in readings:
                people[name] = None
                continue
            if len(fitting) > 1:
                raise UnreadableFile(
                    f"{source}: the patient {name!r} could be the FHIR export's "
                    f"Patient/{min(fitting)} or its Patient/{max(fitting)}. Write a record's id as "
                    "Patient/ID and an identifier as SYSTEM|VALUE, or link the two records if "
                    "they are one person's"
                )
            people[name] = person = fitting.pop()
            as_id = _BY_ID + name.removeprefix(_BY_ID)
            # Remembered, a name that is another record's id would exclude that record.
            is_own = self._readings(as_id).get(_BY_ID, set()) <= {person}
            if name != person:
                self._tell(person, [as_id if is_own else BORROWED + name])
        return people

    def _readings(self, name: str) -> _Readings:
        """Within a scheme, an exact spelling goes before a near one."""
        stated, wanted = _parted(name)
        near: _Readings = defaultdict(set)
        exact: _Readings = defaultdict(set)
        for scheme, spelling, person in self._fits.get(loosely(wanted), ()):
            if stated in ("", scheme):
                (exact if spelling == wanted else near)[scheme].add(person)
        return {**near, **exact}


def _parted(name: str) -> tuple[str, str]:
    """The scheme that a name states, if any, and the rest."""
    if name.startswith(_BY_ID):
        return _BY_ID, name.removeprefix(_BY_ID)
    system, bar, value = name.rpartition("|")
    return system + bar, value
