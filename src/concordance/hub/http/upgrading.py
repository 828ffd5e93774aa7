"""What is left to do after an upgrade, in words."""

from concordance.version import FIRST_VERSION, __version__
from concordance.wire.api import Status


def steps_after_upgrade(status: Status, *, is_old_epoch: bool) -> list[str]:
    """`is_old_epoch` says that an older version made the active epoch's calibration."""
    steps = []
    if is_old_epoch:
        versions = {each.name: each.version for each in status.replicas}
        behind = [name for name, version in versions.items() if version not in (None, __version__)]
        away = [name for name, version in versions.items() if version is None]
        waits = [
            f"{verb} {', '.join(names)}"
            for verb, names in (("upgrade", behind), ("bring back", away))
            if names
        ]
        when = f"First {' and '.join(waits)}. Then run" if waits else "It is time to run"
        steps.append(
            f"This epoch has the defaults of an older version. {when} `concordance calibrate` "
            "with no file, which turns on the new ones."
        )
        members = (each for each in status.nodes if each.next_member)
        if older := [each.name for each in members if each.version != __version__]:
            steps.append(
                "Once the hubs are upgraded, upgrade fewer nodes than the budget at a time, and "
                "calibrate after each few, since a node whose scores change is missing until "
                f"then. These are older or away: {', '.join(older)}."
            )
    if outdated := [each.name for each in status.nodes if each.outdated_index]:
        steps.append(
            f"These hospitals search an index of version {FIRST_VERSION}, and would gain from "
            f"`concordance node index` before a calibration: {', '.join(outdated)}."
        )
    return steps
