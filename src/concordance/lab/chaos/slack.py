"""Plays the episodes that test P6, on nodes that run `scripted_node.py`."""

import time
from operator import itemgetter

from concordance.lab.chaos.history import Injection, Played, Script
from concordance.lab.chaos.rig import Rig
from concordance.lab.chaos.slack_plan import RECOVERY_S, SlackEpisode


def play(rig: Rig, episode: SlackEpisode) -> None:
    """Starts the liars' trick, injects the faults on time, and then ends the trick."""
    history = rig.history
    pairs = zip(history.questions, history.evidence, strict=True)
    chosen = frozenset(asked.question for asked, evidence in pairs if evidence.is_chosen)
    for name in episode.players:
        rig.script(name, Script(episode.trick, chosen))
    started_s = time.monotonic()
    _inject_on_time(rig, episode, started_s)
    if episode.trick:
        history.tricks.append(Played(episode.trick, episode.players, started_s, time.monotonic()))
    for name in episode.players:
        rig.script(name, Script())


def _inject_on_time(rig: Rig, episode: SlackEpisode, started_s: float) -> None:
    held: dict[int, Injection] = {}
    steps = [
        (at_s, index, each.fault)
        for index, each in enumerate(episode.faults)
        for at_s in (each.from_s, each.until_s)
    ]
    for at_s, index, fault in sorted(steps, key=itemgetter(0)):
        time.sleep(max(started_s + at_s - time.monotonic(), 0))
        if index not in held:
            held[index] = rig.inject(fault)
        else:
            is_brief = fault.kind != "kill" and episode.hub not in fault.names
            rig.mend(held[index], RECOVERY_S if is_brief else None)


def describe(episode: SlackEpisode) -> str:
    """The episode's theme, trick and upset on one line."""
    steps = [str(episode.theme)]
    if episode.trick:
        steps.append(f"{len(episode.players)} of the liars {episode.trick}")
    if episode.upset:
        steps.append(f"{episode.upset} on {episode.hub}")
    return "; ".join(steps)
