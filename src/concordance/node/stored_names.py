"""What a snapshot's patients are called besides, so that a later exclusion finds them.

Beside a FHIR export, a table's notes are stored under the export's ids. A draw from the table alone
excludes record numbers, which no stored note has. So the snapshot keeps other names' digests.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.exclusions import DIGEST, ExclusionFilter, Exclusions, digest_of
from concordance.files.ids import BY_ID, loosely
from concordance.files.plain import BORROWED, Naming
from concordance.node.search.manifest import add_file, read_manifest, unusable

FILE_NAME = "other-names.json"
_NOTE = "DocumentReference/"
_KEY_LENGTH = 16  # hex digits


class _Stored(msgspec.Struct, kw_only=True):
    format: Literal[1] = 1
    keys: dict[str, str]  # by patient, end to end
    versions: dict[str, str] = {}  # likewise, by note


class StoredNames:
    """Hears the names while a snapshot is built, and keeps those of the patients who are in it."""

    def __init__(self, excluding: ExclusionFilter) -> None:
        self._excluding = excluding
        self._has_ids = False
        self._bare_numbers: set[str] = set()
        self._heard: dict[str, str] = defaultdict(str)
        self._kept: dict[str, str] = {}
        self._unknown: set[str] = set()
        self._heard_versions: dict[str, str] = {}
        self._kept_versions: dict[str, str] = {}

    def known_as(self, patient: str, names: list[str]) -> None:
        """Passes them on."""
        self._excluding.known_as(patient, names)
        if patient.startswith(_NOTE):
            versions = sorted({patient.removeprefix(_NOTE), *names})
            self._heard_versions |= dict.fromkeys(versions, "".join(map(_key, versions)))
        else:
            self._heard[patient] += "".join(_key(name) for name in names if name != patient)

    def named_as(self, naming: Naming) -> None:
        """Passes it on."""
        self._excluding.named_as(naming)
        self._has_ids |= naming.scheme == BY_ID
        if naming.scheme != BY_ID and "|" not in naming.patient:
            self._bare_numbers.add(naming.patient)

    def meeting(self, documents: Iterable[Document]) -> Iterator[Document]:
        """The same documents."""
        for each in documents:
            if keys := self._heard.get(name := each.patient):
                self._kept[name] = keys
            elif "|" in name or name in self._bare_numbers:  # an export may know them later
                self._unknown.add(name)
            if keys := self._heard_versions.get(each.id):
                self._kept_versions[each.id] = keys
            yield each

    def write(self, snapshot: Path) -> None:
        """There is no file unless an export said who is who, or some names are ids."""
        if any(self._heard.values()) or self._has_ids or self._kept_versions:
            for name in sorted(self._unknown):
                self._kept[name] = _key(name if "|" in name else BORROWED + name)
            (snapshot / FILE_NAME).write_bytes(
                msgspec.json.encode(_Stored(keys=self._kept, versions=self._kept_versions))
            )
            add_file(snapshot, FILE_NAME)


def require(snapshot: Path) -> None:
    """Refuses one in which a newly excluded patient could hide under another name.

    From format 4 the manifest lists the file. Before, one with none may still be an export's.
    """
    if read_manifest(snapshot).format < 4 and not (snapshot / FILE_NAME).exists():
        raise ConcordanceError(
            f"snapshot {snapshot.name} is from an earlier version, and does not say what else its "
            "patients are called; run `concordance node index` first"
        )


def filter_for(snapshot: Path, exclusions: Exclusions) -> ExclusionFilter:
    """For its stored notes. With no file, they are under the names that the sources gave."""
    try:
        stored = msgspec.json.decode((snapshot / FILE_NAME).read_bytes(), type=_Stored)
    except FileNotFoundError:
        return ExclusionFilter(exclusions, sources=True)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise unusable(snapshot, f"its {FILE_NAME} is damaged") from None
    wanted: set[str] = set()
    for id in (*exclusions.patients, *exclusions.either):
        is_bare = not id.startswith((BY_ID, BORROWED, DIGEST))
        wanted.update(map(_key, [id, BY_ID + id, BORROWED + id] if is_bare else [id]))
    patients = frozenset(BY_ID + each for each in _having(wanted, stored.keys))
    versions = set(map(_key, (*exclusions.notes, *exclusions.either)))
    notes = frozenset(_NOTE + each for each in _having(versions, stored.versions))
    return ExclusionFilter(exclusions.plus(Exclusions(patients=patients, notes=notes)))


def _having(wanted: set[str], stored: dict[str, str]) -> Iterator[str]:
    for name, keys in stored.items():
        if any(keys[at : at + _KEY_LENGTH] in wanted for at in range(0, len(keys), _KEY_LENGTH)):
            yield name


def _key(name: str) -> str:
    """The same for an identifier and its listed digest, and for the spellings of any other name."""
    if not name.startswith(DIGEST):
        kind = next((each for each in (BY_ID, BORROWED) if name.startswith(each)), "")
        name = digest_of(name if "|" in name else kind + loosely(name.removeprefix(kind)))
    return name.removeprefix(DIGEST)[:_KEY_LENGTH]
