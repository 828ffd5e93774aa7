"""A node's process that follows a script: an honest node fails, and a liar plays tricks.

Its arguments are a liar's, with an empty lie for an honest node.
"""

import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, fields
from pathlib import Path

from concordance.files.settings import read_settings
from concordance.lab.chaos.history import Script
from concordance.lab.chaos.scripts import ScriptFile
from concordance.lab.chaos.tricks import TrickyLinks
from concordance.lab.liars.live import Liar
from concordance.measure.support_table import text_key
from concordance.node.config import NodeConfig
from concordance.node.job import Job
from concordance.node.links import HubLinks
from concordance.node.process import Node
from concordance.node.scorer import OpenScorer, Request
from concordance.wire.channel import Handler
from concordance.wire.service import run_service, start_logging


@dataclass(frozen=True)
class _FailingScorer(OpenScorer):
    """Raises on the script's questions, so the node's retries run as usual."""

    script: Callable[[], Script] = field(kw_only=True)
    question: str = field(kw_only=True)  # its one job's text, which a request may not have

    def replies(self, requests: Sequence[Request]) -> list[bytes]:
        if self.question in self.script().questions:
            raise RuntimeError("a scripted failure")
        return super().replies(requests)


class FailingNode(Node):
    """Sends no scores for the script's questions. To fail, its scorer raises on half of them."""

    def __init__(self, config: NodeConfig, cluster_dir: Path) -> None:
        super().__init__(config)
        self._script = ScriptFile(cluster_dir, config.name).read

    def handle(self, job: Job) -> None:
        """Scores as usual, but on a scripted question stays silent or has its scorer fail."""
        script = self._script()
        if job.question in script.questions:
            if script.act == "drop" or text_key(job.question) % 2:
                return
            own = {each.name: getattr(job.scorer, each.name) for each in fields(job.scorer)}
            job.scorer = _FailingScorer(**own, script=self._script, question=job.question)
        super().handle(job)


class TrickyLiar(Liar):
    """A liar with `TrickyLinks` in front of it."""

    def __init__(self, config: NodeConfig, cluster_dir: Path, workload: Path, lie: str) -> None:
        super().__init__(config, cluster_dir, workload, lie)
        self._script = ScriptFile(cluster_dir, config.name).read

    def wrap(self, links: HubLinks) -> Handler:
        """Puts the scripted tricks between the node and its hubs."""
        return TrickyLinks(links, self._script)


if __name__ == "__main__":
    *paths, lie = sys.argv[1:]
    cluster_dir, workload, config_path = map(Path, paths)
    start_logging()
    config = read_settings(config_path, NodeConfig)
    if lie:
        run_service(TrickyLiar(config, cluster_dir, workload, lie).run)
    else:
        run_service(FailingNode(config, cluster_dir).run)
