"""The bare rule for researchers, on arrays of support that is already scaled."""

import zipfile
from collections.abc import Iterable
from os import PathLike
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from concordance.merge.assured import assured
from concordance.merge.cutoffs import DEFAULT_THREADS, Cutoffs, Saved, checksum_of
from concordance.merge.errors import RuleError
from concordance.merge.inputs import as_integer, as_matrix, as_nodes, as_support
from concordance.merge.limits import check_missing, check_size
from concordance.merge.rank import check_alpha
from concordance.merge.rank import rank as safe_rank
from concordance.merge.slopes import cutoff, fit_slopes, sample_drops
from concordance.merge.table import by_weight
from concordance.merge.workers import BuildThreads

FORMAT_VERSION = 2


class Merger:
    """Keeps a candidate if some group of all but `budget` nodes supports it up to its cutoff.

    `calibration` is each node's support for each calibration question's right answer: integers
    from 0 to 1024, of shape (nodes, questions). `rank` overrides the rank that `alpha` gives.
    Where the table of cutoffs doesn't fit, or with `table=False`, sets are certified supersets.
    `threads` is for the build, and never changes a result. Threads may share a built merger.
    """

    def __init__(
        self,
        calibration: ArrayLike,
        budget: int = 8,
        *,
        alpha: float = 0.05,
        rank: int | None = None,
        table: bool = True,
        threads: int = DEFAULT_THREADS,
    ) -> None:
        self._configure(calibration, budget, alpha, rank)
        with BuildThreads(threads) as workers:
            self._cutoffs = Cutoffs(self._calibration, self.budget, self.rank, workers, table)

    def _configure(
        self, calibration: ArrayLike, budget: int, alpha: float, rank: int | None
    ) -> None:
        self._calibration = as_support(calibration, "calibration", "questions")
        self.nodes: int = self._calibration.shape[0]
        self.questions: int = self._calibration.shape[1]
        self.budget = as_integer(budget, "the budget")
        check_size(self.nodes, self.budget, self.questions)
        check_alpha(alpha)
        self.alpha = alpha
        self.rank = safe_rank(self.questions, alpha) if rank is None else as_integer(rank, "rank")

    @property
    def smallest_cutoff(self) -> int:
        """The lowest cutoff of any group, or a floor under it. At zero, everything is kept."""
        return self._cutoffs.smallest

    @property
    def exact(self) -> bool:
        """Whether sets are exactly the rule's. If not, each contains the rule's set."""
        return self._cutoffs.exact

    @property
    def checksum(self) -> str:
        """Equal for mergers that were built from the same calibration, budget and rank."""
        return self._cutoffs.checksum

    def keep(self, support: ArrayLike, missing: Iterable[int] = ()) -> NDArray[np.bool_]:
        """Returns one bool for each candidate. `support` has shape (nodes, candidates).

        The rows of `missing` nodes are not read. Each is left out, and uses up the budget.
        """
        return self._cutoffs.keep(*self._replies(support, missing))

    def assured(self, support: ArrayLike, missing: Iterable[int] = ()) -> NDArray[np.int64]:
        """Each candidate's total without as many of its strongest supporters as could be lying."""
        rows, left_out = self._replies(support, missing)
        return assured(rows, self.budget - len(left_out)).astype(np.int64)

    def _replies(
        self, support: ArrayLike, missing: Iterable[int]
    ) -> tuple[NDArray[np.uint16], set[int]]:
        matrix = as_matrix(support, "support", "candidates")
        if len(matrix) != self.nodes:
            raise RuleError(
                f"support must have a row for each of {self.nodes} nodes, not {len(matrix)}"
            )
        left_out = as_nodes(missing, self.nodes, "missing")
        check_missing(len(left_out), self.budget)
        if left_out:
            matrix = matrix.copy()
            matrix[list(left_out)] = 0
        return as_support(matrix, "support", "candidates"), left_out

    def save(self, path: str | PathLike[str]) -> None:
        """Writes the calibration, the settings and the built table as one NumPy archive."""
        with Path(path).open("wb") as file:
            np.savez(
                file,
                format_version=FORMAT_VERSION,
                calibration=self._calibration,
                budget=self.budget,
                alpha=self.alpha,
                rank=self.rank,
                exact=self.exact,
                order=self._cutoffs.saved.order,
                cutoffs=self._cutoffs.saved.values,
                checksum=self.checksum,
            )

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads what `save` wrote, and checks it against its checksum."""
        try:
            with Path(path).open("rb") as file, np.lib.npyio.NpzFile(file) as saved:
                return cls._from_saved(saved)
        except (zipfile.BadZipFile, LookupError, OSError, ValueError) as error:
            raise RuleError(f"{path} is not a usable saved Merger: {error}") from error

    @classmethod
    def _from_saved(cls, saved: np.lib.npyio.NpzFile) -> Self:
        if (version := saved["format_version"].item()) not in (1, FORMAT_VERSION):
            raise RuleError(f"its format is {version}, and the newest known is {FORMAT_VERSION}")
        merger = cls.__new__(cls)
        settings = (saved[name].item() for name in ("budget", "alpha", "rank"))
        merger._configure(saved["calibration"], *settings)
        terms, exact = (merger._calibration, merger.budget, merger.rank), saved["exact"].item()
        order = by_weight(sample_drops(*terms)) if version == 1 else saved["order"]
        built = Saved(order, saved["cutoffs"])
        if checksum_of(*terms, built) != saved["checksum"].item():
            raise RuleError("its table and settings don't match its checksum")
        if version == 1 and not exact:
            built = _as_planes(*terms, built.values)
        merger._cutoffs = Cutoffs(*terms, BuildThreads(1), exact, built)  # which starts no thread
        return merger


def _as_planes(
    votes: NDArray[np.uint16], budget: int, rank: int, floors: NDArray[np.int32]
) -> Saved:
    """Format 1 held two floors, less the cutoff of all the nodes, and no slopes."""
    floors = floors + cutoff(votes.sum(axis=0, dtype=np.int32), rank)
    slopes = fit_slopes(sample_drops(votes, budget, rank), (0, 100))
    return Saved(np.arange(len(votes)), np.column_stack([floors, slopes]))
