"""Whether the lists of exclusions can be checked against patients who have no record.

Only a Patient resource ties an id to a record number. Without one, a patient who is listed in one
scheme could be anybody whom a source names in another. So the run stops, until the operator says
what a table holds, or vouches for the lists.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.ids import OWN, parted
from concordance.files.plain import Naming

_VOUCH = (
    "if the lists name each patient as every source does, set `lists_give_every_name = true` in "
    "node.toml"
)


class Unrecorded:
    """How each source names such patients, and the listed ids that are among those names."""

    def __init__(self) -> None:
        self._found: dict[tuple[Path | None, str], set[str]] = defaultdict(set)
        self.has_export = False

    def add(self, naming: Naming, listed: Iterable[str]) -> None:
        """Hears of a patient with no record, and of any ids on the lists that name them."""
        self._found[naming.table, naming.scheme].update(listed)
        self.has_export |= naming.table is None

    def require_checked(self, ids: Iterable[str], is_known_in: Callable[[str, str], bool]) -> None:
        """`is_known_in` says whether a record has given an id's name in a scheme.

        Where plain files name patients in just one way, a bare id is such a name.
        """
        is_plain = not self.has_export and len({s for _, s in self._found} - {"", OWN}) < 2
        for id in sorted(ids):
            if stated := parted(id)[0]:
                schemes = {stated}
            elif is_plain:
                continue
            else:
                schemes = {scheme for (_, scheme), found in self._found.items() if id in found}
            for (table, scheme), found in self._found.items():
                fits = id in found or scheme == OWN or schemes & {scheme, OWN}
                if not (fits or is_known_in(scheme, id)):
                    raise ConcordanceError(f"{id!r} is to be excluded, but {_doubt(table, scheme)}")


def _doubt(table: Path | None, scheme: str) -> str:
    if table and not scheme:
        return (
            f"no Patient resource says what {table} calls them. Say which ids it holds in "
            f'node.toml, as `table_ids = {{ "{table.absolute().name}" = KIND }}`. KIND is "id", a '
            f'system of identifiers, or "own". Or, {_VOUCH}'
        )
    return (
        f"{table or 'the FHIR export'} names patients as {scheme}... and the run lacks the Patient "
        f"resources that would say which they are. Export those too, with their identifiers. Or, "
        f"{_VOUCH}"
    )
