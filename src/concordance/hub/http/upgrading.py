"""What is left to do after an upgrade, in words."""

from concordance.version import FIRST_VERSION
from concordance.wire.api import Status


def steps_after_upgrade(status: Status) -> list[str]:
    """What the hospitals have yet to do."""
    steps = []
    if outdated := [each.name for each in status.nodes if each.outdated_index]:
        steps.append(
            f"These hospitals search an index of version {FIRST_VERSION}, and would gain from "
            f"`concordance node index` before a calibration: {', '.join(outdated)}."
        )
    return steps
