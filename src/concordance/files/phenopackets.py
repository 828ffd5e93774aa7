"""Reads GA4GH Phenopackets, as a question or as the rows of a file of them."""

from pathlib import Path

import msgspec

from concordance.files.streams import UnreadableFile, format_suffix, read_text
from concordance.reading.phenopackets import Phenopacket

_OWN_FIELDS = {"phenotypicFeatures", "measurements", "metaData"}
_ROW_FIELDS = {"question", "findings", "phenopacket"}


def read_phenopacket(path: Path) -> Phenopacket:
    """The one in this file, which must have findings."""
    try:
        packet = msgspec.json.decode(read_text(path), type=Phenopacket)
        packet.findings()
    except (ValueError, RecursionError) as error:
        raise UnreadableFile(f"{path}: {error}") from None
    return packet


def files_at(path: Path) -> list[Path]:
    """The file itself, or all the JSON files under a folder, as packets are published."""
    if not path.is_dir():
        return [path]
    found = (each for each in path.rglob("*") if not each.name.startswith("."))
    return sorted(each for each in found if format_suffix(each) == ".json" and each.is_file())


def as_row(fields: dict[str, object]) -> dict[str, object]:
    """A bare packet stands for a row that holds it, with any `id`, `answer` and `candidates`."""
    is_packet = fields.keys() & _OWN_FIELDS and _ROW_FIELDS.isdisjoint(map(str.casefold, fields))
    return fields | {"phenopacket": fields} if is_packet else fields


def as_rows(text: str) -> str:
    """A file of one packet, which may span many lines, as an array of it."""
    try:
        fields = msgspec.json.decode(text, type=dict[str, object])
    except (msgspec.DecodeError, RecursionError):
        return text
    return f"[{text}]" if "phenopacket" in as_row(fields) else text
