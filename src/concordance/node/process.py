"""A hospital's node: its scorers, and an outbound link to every hub."""

import asyncio

from concordance.node.config import NodeConfig
from concordance.node.desk import Desk
from concordance.node.job import Job
from concordance.node.links import HubLinks
from concordance.node.shelf import Shelf
from concordance.wire.dialling import keep_linked
from concordance.wire.tls import Credentials

_UPKEEP_S = 0.5


class Node:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._credentials = Credentials(config.tls)
        self.shelf = Shelf(config)

    def handle(self, job: Job) -> None:
        """Score one question, and reply now or later."""
        self._desk.submit(job)

    async def run(self, stopping: asyncio.Event) -> None:
        config = self._config
        self._desk = Desk(config.scorer)
        links = HubLinks(config.consortium, self.shelf, self.handle)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._keep_up(links))] + [
                group.create_task(keep_linked(hub, self._credentials, links, config.proxy))
                for hub in config.consortium.hubs
            ]
            await stopping.wait()
            await self._desk.drain()
            for task in tasks:
                task.cancel()

    async def _keep_up(self, links: HubLinks) -> None:
        while True:
            await asyncio.sleep(_UPKEEP_S)
            if await self.shelf.refresh():
                links.tell_standing()
            if self._credentials.refresh():
                links.close_all("is being dialled again with the new certificate")
