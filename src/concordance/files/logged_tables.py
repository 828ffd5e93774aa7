"""Tables whose files keep their deleted rows, and whose log alone says which those are."""

import os
from pathlib import Path

from concordance.files.streams import UnreadableFile, format_suffix


class LoggedTables:
    """Refuses such a table, whether a source is all of it, one partition or one file."""

    def __init__(self) -> None:
        self._plain: set[Path] = set()

    def refuse(self, path: Path) -> None:
        """Raises `UnreadableFile` if the file is a log's, or Parquet in a folder that has one."""
        if "_delta_log" in path.parts or path.name.endswith(".metadata.json"):
            raise _refusal(path)
        if format_suffix(path) != ".parquet":
            return
        for folder in {*path.resolve().parents, *(path.parent.resolve() / path.name).parents}:
            if folder not in self._plain and _has_log(folder):
                raise _refusal(folder)
            self._plain.add(folder)


def _has_log(folder: Path) -> bool:
    if any(os.path.lexists(folder / log) for log in ("_delta_log", ".hoodie")):
        return True
    return folder.name == "data" and any(folder.parent.glob("metadata/*.metadata.json*"))


def _refusal(place: Path) -> UnreadableFile:
    return UnreadableFile(
        f"{place}: a Delta, Iceberg or Hudi table's folder still holds its deleted rows; "
        "write the table out as plain Parquet, in another folder"
    )
