"""The attack that follows the question: cut off the honest nodes that know its answer best.

The cluster's nodes must run `NODE_PROGRAM`.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager

import numpy as np

from concordance.errors import ConcordanceError
from concordance.lab.chaos.history import Evidence, Script, Silence
from concordance.lab.chaos.scripts import ScriptFile
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.liars.recording import record_honest
from concordance.measure.score_files import HELDOUT, load_scores
from concordance.wire.catalogue import Catalogue

NODE_PROGRAM = "concordance.lab.chaos.scripted_node"


def study(
    cluster: Cluster, liars: Collection[str], count: int, catalogue: Catalogue | None
) -> dict[str, Evidence]:
    """By each held-out question's text, from the nodes' true scores.

    Liars choose the easier half, since refusing those leaves the most misses among the rest.
    """
    configs = {name: cluster.config_path(name) for name in cluster.nodes}
    record_honest(cluster.directory, cluster.workload / f"{HELDOUT}.jsonl", catalogue, configs)
    scores = load_scores(LiarsFolder(cluster.directory).scores(HELDOUT, catalogue))
    if not len(table := scores.heldout):
        raise ConcordanceError("the nodes' scorers gave no scores for the held-out questions")
    honest = [name for name in scores.nodes if name not in liars]
    support = table.answer_support[list(map(scores.nodes.index, honest))].astype(int).T
    is_easy = support.sum(axis=1) > np.median(support.sum(axis=1))
    best_first = np.argsort(-support, kind="stable")[:, :count]
    return {
        asked.question: Evidence(tuple(honest[at] for at in best), bool(easy))
        for asked, best, easy in zip(table.questions, best_first, is_easy, strict=True)
    }


def silence(
    cluster: Cluster,
    honest: Collection[str],
    by_question: Mapping[str, Collection[str]],
    how: Silence,
) -> None:
    """From now on, each of the honest nodes sends no scores for the questions that name it."""
    questions = defaultdict(set)
    for question, names in by_question.items():
        for name in names:
            questions[name].add(question)
    for name in honest:
        ScriptFile(cluster.directory, name).write(Script(how, frozenset(questions[name])))


@contextmanager
def best_informed_cut_off(
    cluster: Cluster, liars: Collection[str], count: int, catalogue: Catalogue | None
) -> Iterator[None]:
    """For the block, no held-out question reaches the `count` nodes that know most about it."""
    honest = [name for name in cluster.nodes if name not in liars]
    studied = study(cluster, liars, count, catalogue)
    silence(cluster, honest, {text: each.best_informed for text, each in studied.items()}, "drop")
    try:
        yield
    finally:
        silence(cluster, honest, {}, "drop")
