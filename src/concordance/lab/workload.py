"""What a workload folder holds."""

from pathlib import Path

from concordance.errors import ConcordanceError

PARTS = ("calibration", "heldout")  # each names a file of labelled questions
CATALOGUE = "catalogue.jsonl"  # which a workload may lack
SERVICES = "services"  # likewise: a folder with the `PARTS` of each further service


def find_corpora(workload: Path) -> list[Path]:
    """Each hospital's notes or finished snapshot. Its stem is the hospital's name."""
    corpora = sorted([*workload.glob("hospital-*.jsonl"), *workload.glob("hospital-*.snapshot")])
    if not corpora:
        raise ConcordanceError(f"{workload} holds no hospital-*.jsonl files")
    return corpora
