"""What is left to do after an upgrade, in words."""

from concordance.reading.questions import READER
from concordance.version import FIRST_VERSION
from concordance.wire.api import Status


def steps_after_upgrade(status: Status, unaskable_share: float, reader: str) -> list[str]:
    """What the operator and the hospitals have yet to do."""
    steps = []
    if unaskable_share:
        steps.append(
            f"About {unaskable_share:.1%} of the stored cases have text that hubs now refuse as "
            "an identifier. Each will lower the rank of the next calibration, which "
            "may then fail. Mend their file, and run `concordance calibrate FILE`."
        )
    if not reader.startswith(READER):
        steps.append(
            "This epoch reads questions by an earlier release's rules, which misread more of them "
            "and don't say so. Run `concordance calibrate` once every hub is upgraded."
        )
    if outdated := [each.name for each in status.nodes if each.outdated_index]:
        steps.append(
            f"These hospitals search an index of version {FIRST_VERSION}, and would gain from "
            f"`concordance node index` before a calibration: {', '.join(outdated)}."
        )
    return steps
