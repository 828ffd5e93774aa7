"""Rows of a Parquet file, as text. It needs the `parquet` extra."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from concordance.files.ids import rounded_id
from concordance.files.rows import Layout, as_name
from concordance.files.streams import UnknownFile, UnreadableFile

_BATCH_ROWS = 2048
_FIRST_SHARED_FLOAT = {16: 2**11, 32: 2**24, 64: 2**53}  # two whole numbers round to it
_NO_PARTITION = "__HIVE_DEFAULT_PARTITION__"


class ListCell(str):
    """As text, a list has one line for each of its `items`."""

    items: list[str | int]

    def __new__(cls, items: list[str | int]) -> "ListCell":
        """Keeps the items too, since they may hold what would part a text."""
        cell = super().__new__(cls, "".join(f"{item}\n" for item in items))
        cell.items = items
        return cell


class ParquetRows:
    """A table that has all the columns of one of the `layouts`, read a batch at a time."""

    def __init__(self, path: Path, layouts: Sequence[Layout]) -> None:
        try:
            import pyarrow.parquet
        except ImportError:
            raise UnreadableFile(f"{path}: Parquet needs PyArrow: pip install pyarrow") from None
        self.path = path
        try:
            self._file = pyarrow.parquet.ParquetFile(path, buffer_size=1 << 20, pre_buffer=False)
        except (pyarrow.ArrowException, OSError) as error:
            raise UnreadableFile(f"{path}: {error}") from None
        self._spelt = {as_name(name): name for name in self._file.schema_arrow.names}
        # A partitioned table keeps some columns in its folders' names, as in `person_id=7/`.
        pairs = (unquote(name).partition("=") for name in path.parent.parts if "=" in name)
        self._constants = {
            as_name(name): "" if value == _NO_PARTITION else value for name, _, value in pairs
        }
        self.names = list(self._constants | self._spelt)
        fitting = [layout for layout in layouts if set(layout) <= set(self.names)]
        if not fitting:
            raise UnknownFile(f"{path}: it lacks the columns {' and '.join(layouts[0])}")
        self.layout = fitting[0]

    def select(self, *columns: str) -> Iterator[tuple[int, tuple[str, ...]]]:
        """Each row's number, and its cells. A null, or a column that the file lacks, is empty."""
        import pyarrow

        stored = [self._spelt.get(column) for column in columns]
        batches = self._file.iter_batches(
            _BATCH_ROWS, columns=list(filter(None, dict.fromkeys(stored))), use_threads=False
        )
        first = 1
        try:
            for batch in batches:
                cells = [
                    self._texts(batch, name)
                    if name
                    else [self._constants.get(column, "")] * len(batch)
                    for column, name in zip(columns, stored, strict=True)
                ]
                yield from enumerate(zip(*cells, strict=True), first)
                first += len(batch)
        except (pyarrow.ArrowException, OSError) as error:
            raise UnreadableFile(f"{self.path}: {error}") from None

    def _texts(self, batch: Any, name: str) -> list[str]:
        if _may_be_rounded(batch[name]):
            raise UnreadableFile(rounded_id(f"{self.path}: a value in the column {name!r}"))
        return _texts(batch[name])


def _may_be_rounded(column: Any) -> bool:
    import pyarrow.compute

    if not pyarrow.types.is_floating(column.type):
        return False
    largest = pyarrow.compute.max(pyarrow.compute.abs(column.cast(pyarrow.float64()))).as_py()
    return bool(largest and largest >= _FIRST_SHARED_FLOAT[column.type.bit_width])


def _texts(column: Any) -> list[str]:
    import pyarrow

    if pyarrow.types.is_list(column.type) or pyarrow.types.is_large_list(column.type):
        lists = column.cast(pyarrow.large_list(pyarrow.large_string())).to_pylist()
        return [ListCell([item for item in items or () if item]) for items in lists]
    if pyarrow.types.is_floating(column.type):  # pandas stores ids so, if any are missing
        column = column.cast(pyarrow.int64())
    elif pyarrow.types.is_decimal(column.type):  # as Oracle's numbers arrive
        column = column.cast(pyarrow.decimal128(38))
    return list(column.cast(pyarrow.large_string()).fill_null("").to_pylist())
