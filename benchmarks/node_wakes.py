"""Times what a batch costs real nodes, which wake for it with cold caches.

    python benchmarks/node_wakes.py WORKLOAD FOLDER [--sources OLD/src src] [--lists]

A bare hub sends each batch to every node, over the real links. With `--sources`, the nodes take
those trees in turn, so that all are timed at once, however busy the machine is. Replies are
counted, and not checked. FOLDER keeps the nodes' files for later runs. A size of 0 gives
the cost of an idle second.
"""

import argparse
import asyncio
import itertools
import socket
import time
from pathlib import Path

import msgspec
import uvloop
from cluster import PRIVACY

from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.hub.nodes.catalogues import CatalogueSupply
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.reading import questions
from concordance.reading.questions import read_question
from concordance.wire import messages as m
from concordance.wire.catalogue import Catalogue
from concordance.wire.channel import WITH_NODE, Channel
from concordance.wire.numbering import Numbering
from concordance.wire.tls import Credentials

LATE_MS = 1_000


def cpu_s(pid):
    """By the process's own clock, which counts threads that have ended too."""
    return time.clock_gettime(~pid << 3 | 2)


async def until(condition):
    is_so = False
    while not is_so:
        await asyncio.sleep(0.005)
        is_so = condition()


class BareHub:
    terms = WITH_NODE

    def __init__(self, options, nodes):
        self.options, self.ready, self.owed = options, {}, 0
        cases = read_questions(options.workload / "heldout.jsonl").questions
        lists = [each.candidates for each in cases[:100]]
        self.numbering, self.supply, self.digest = Numbering(lists), CatalogueSupply(), b""
        packed = [self.numbering.pack(each) if options.lists else [] for each in lists]
        read = [(e.question, questions.packed(read_question(e.question).findings)) for e in cases]
        self.questions = (
            m.Question(id, text, listed, findings=findings)
            for id, (text, findings), listed in zip(
                itertools.count(), itertools.cycle(read), itertools.cycle(packed)
            )
        )
        if not options.lists:
            catalogue = Catalogue(read_catalogue(options.workload / "catalogue.jsonl"))
            self.supply.want(None, catalogue, dict.fromkeys(nodes, ""))
            self.digest = catalogue.digest

    def opened(self, channel):
        channel.send(m.NumberedTexts(self.numbering.texts))

    def received(self, channel, batch):
        name = channel.peer.name
        for each in batch:
            assert type(each) is not m.Decline, each
            self.owed -= len(each.supports) if type(each) is m.Replies else type(each) is m.Reply
            if type(each) is m.CataloguePull:
                channel.send(self.supply.piece(name, each, time.monotonic()))
            elif type(each) is m.Standing and each.fingerprints:
                channel.send(m.CataloguesWanted(self.supply.wanted_of(name, each.fingerprints[-1])))
                if each.prepared or self.options.lists:
                    self.ready[channel] = each.fingerprints[-1]

    def closed(self, channel):
        pass

    async def ask(self, size, late_ms=0):
        if not size:
            await asyncio.sleep(1)
            return
        asked = msgspec.Raw(msgspec.msgpack.encode(list(itertools.islice(self.questions, size))))
        sent_ms, deadline_ms = int(1000 * time.monotonic()) - late_ms, 6 * late_ms or 600_000
        terms = sent_ms, deadline_ms, asked, self.digest, 0, self.options.reach
        for channel, fingerprint in self.ready.items():
            scorer = fingerprint if channel.runs_0_6 else f"{fingerprint} {questions.PACKING}"
            channel.send_now(m.Questions(-1, scorer, *terms, takes_blocks=True))
            self.owed += size
        await asyncio.wait_for(until(lambda: not self.owed), 120)

    async def run(self, cluster, listener, groups):
        config = cluster.config(cluster.hubs[0])
        await asyncio.get_running_loop().create_server(
            lambda: Channel(lambda _: self, dialled=False),
            sock=listener,
            ssl=Credentials(config.tls).server,
        )
        await until(lambda: len(self.ready) == len(cluster.nodes))
        for _ in range(40):  # so that the nodes have met most words
            await self.ask(100)
        for size in self.options.sizes:
            before_s = {source: sum(map(cpu_s, pids)) for source, pids in groups.items()}
            batches, end_s = 0, time.monotonic() + self.options.seconds
            while time.monotonic() < end_s:
                await self.ask(size, LATE_MS if self.options.late and batches % 10 else 0)
                batches += 1
            for source, pids in groups.items():
                each_us = 1e6 * (sum(map(cpu_s, pids)) - before_s[source]) / batches / len(pids)
                print(f"{size:3} in a batch: {each_us:5.0f} us, {source}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--sources", type=Path, nargs="+", default=[Path("src")])
    parser.add_argument("--sizes", type=int, nargs="+", default=[0, 1, 3, 60])
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--reach", type=int, default=80)
    parser.add_argument("--lists", action="store_true")
    parser.add_argument("--late", action="store_true", help="9 batches in 10 seem to have queued")
    options = parser.parse_args()
    folder, recipe = options.folder, Recipe(options.workload, hubs=1)
    with Cluster(folder) if folder.exists() else Cluster.create(folder, recipe) as cluster:
        listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        groups = {source: [] for source in options.sources}
        for name, source in zip(cluster.nodes, itertools.cycle(options.sources)):
            cluster.configure(name, **PRIVACY)
            cluster.route(name, cluster.hubs[0], f"127.0.0.1:{listener.getsockname()[1]}")
            cluster.set_environment(name, {"PYTHONPATH": str(source.resolve())})
            cluster.restart(name, wait=False)
            groups[source].append(cluster.processes[name].pid)
        uvloop.run(BareHub(options, cluster.nodes).run(cluster, listener, groups))


if __name__ == "__main__":
    main()
