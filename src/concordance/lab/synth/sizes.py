"""A workload's default sizes and limits. The command line reads them without loading NumPy."""

from concordance.errors import ConcordanceError

DEFAULT_DOCUMENTS = 4000
DEFAULT_HELDOUT = 1500
CALIBRATION_QUESTIONS = 2500
_LIMITS = {
    "hospitals": (2, 1000),
    "documents": (100, 50_000_000),
    "seed": (0, 2**32 - 1),
    "heldout": (1, 1_000_000),
    "jobs": (1, 256),
}


def check_limits(**values: int) -> None:
    """Refuses any of these sizes that is outside its range."""
    for name, value in values.items():
        low, high = _LIMITS[name]
        if not low <= value <= high:
            raise ConcordanceError(f"{name} must be from {low:,} to {high:,}, not {value:,}")
