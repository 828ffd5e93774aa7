"""Plays the episodes that test P6, on nodes that run `scripted_node.py`."""

import time
from collections.abc import Collection
from operator import itemgetter

import numpy as np

from concordance.errors import ConcordanceError
from concordance.lab.chaos.history import Evidence, Injection, Played, Script
from concordance.lab.chaos.rig import Rig
from concordance.lab.chaos.slack_plan import RECOVERY_S, SlackEpisode
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.liars.recording import record_honest
from concordance.measure.score_files import HELDOUT, load_scores
from concordance.wire.catalogue import Catalogue

NODE_PROGRAM = "concordance.lab.chaos.scripted_node"


def study_evidence(
    rig: Rig, liars: Collection[str], spare: int, catalogue: Catalogue | None
) -> list[Evidence]:
    """For each of the history's questions, from the nodes' true scores.

    Liars choose the easier half, since refusing those leaves the most misses among the rest.
    """
    cluster = rig.cluster
    configs = {name: cluster.config_path(name) for name in cluster.nodes}
    record_honest(cluster.directory, cluster.workload / f"{HELDOUT}.jsonl", catalogue, configs)
    scores = load_scores(LiarsFolder(cluster.directory).scores(HELDOUT, catalogue))
    if not len(table := scores.heldout):
        raise ConcordanceError("the nodes' scorers gave no scores for the held-out questions")
    honest = [name for name in scores.nodes if name not in liars]
    support = table.answer_support[list(map(scores.nodes.index, honest))].astype(int).T
    is_easy = support.sum(axis=1) > np.median(support.sum(axis=1))
    best_first = np.argsort(-support, kind="stable")[:, :spare]
    by_text = {
        asked.question: Evidence(tuple(honest[at] for at in best), bool(easy))
        for asked, best, easy in zip(table.questions, best_first, is_easy, strict=True)
    }
    return [by_text.get(each.question, Evidence()) for each in rig.history.questions]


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
