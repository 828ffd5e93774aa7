"""A hospital's node: its scorers, and an outbound link to every hub."""

import asyncio

from concordance.node.config import NodeConfig
from concordance.node.job import Job
from concordance.node.links import HubLinks
from concordance.node.versions import ScorerVersions
from concordance.node.workers import Workers
from concordance.wire.dialling import keep_linked
from concordance.wire.tls import Credentials

_UPKEEP_S = 0.5


class Node:
    """Joins the parts. Every question passes through `handle`, which a subclass may wrap."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._credentials = Credentials(config.tls)
        self._versions = ScorerVersions(config)
        self._workers = Workers(config.scorer)

    def handle(self, job: Job) -> None:
        """Score one question, and reply now or later."""
        self._workers.submit(job)

    async def run(self, stopping: asyncio.Event) -> None:
        config = self._config
        links = HubLinks(config.consortium, self._versions, self.handle)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._keep_up(links))] + [
                group.create_task(keep_linked(hub, self._credentials, links, config.proxy))
                for hub in config.consortium.hubs
            ]
            await stopping.wait()
            await self._workers.drain()
            for task in tasks:
                task.cancel()

    async def _keep_up(self, links: HubLinks) -> None:
        while True:
            await asyncio.sleep(_UPKEEP_S)
            if await self._versions.refresh():
                links.tell_standing()
            if self._credentials.refresh():
                links.close_all("is being dialled again with the new certificate")
