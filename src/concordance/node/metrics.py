"""A node's Prometheus metrics. They hold counts and names, and never a question or a note."""

import shutil
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress

from cryptography import x509
from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from concordance.errors import ConcordanceError
from concordance.node.config import NodeConfig
from concordance.node.habits import Habits
from concordance.node.links import HubLinks
from concordance.node.record.recorder import Recorder
from concordance.node.workers import Workers
from concordance.wire.consortium import split_address
from concordance.wire.tls import Credentials

_PREFIX = "concordance_node_"


class NodeMetrics(Collector):
    """Reads the node's parts when scraped. It does so from a thread, so it only copies."""

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        links: HubLinks,
        workers: Mapping[tuple[str, int, int], Workers],
        recorder: Recorder,
    ) -> None:
        self._recorder = recorder
        self._config = config
        self._credentials = credentials
        self._links = links
        self._workers = workers

    @contextmanager
    def served_at(self, address: str) -> Iterator[None]:
        """Serve them over plain HTTP until the block ends."""
        registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(self)
        host, port = split_address(address)
        try:
            server, _ = start_http_server(port, host, registry)
        except (OSError, OverflowError) as error:
            raise ConcordanceError(f"cannot serve metrics on {address}: {error}") from error
        with server:
            try:
                yield
            finally:
                server.shutdown()

    def collect(self) -> Iterator[Metric]:
        """Every metric's present value."""
        linked = GaugeMetricFamily(f"{_PREFIX}hub_linked", "1 while linked.", labels=["hub"])
        for hub in self._links.hubs:
            linked.add_metric([hub], hub in self._links.linked)
        yield linked
        for name, summary, value in self._gauges():
            yield GaugeMetricFamily(_PREFIX + name, summary, value=value)
        workers = list(self._workers.values())
        intake = self._links.intake
        scorers: list[Workers | Habits] = [*workers, intake.habits]
        for name, summary, value in (
            (
                "questions_taken",
                "Questions given to the scorer.",
                intake.taken + intake.habits.scored,
            ),
            ("questions_declined", "Questions declined in time.", intake.declined),
            ("questions_scored", "Questions that got scores.", sum(w.scored for w in scorers)),
            ("questions_unrecorded", "Questions that the record lacks.", self._recorder.unrecorded),
            ("scorer_failures", "Calls that failed.", sum(w.failures for w in workers)),
            ("scorer_seconds", "Time spent in the scorer.", sum(w.scoring_s for w in scorers)),
        ):
            yield CounterMetricFamily(_PREFIX + name, summary, value=value)

    def _gauges(self) -> Iterator[tuple[str, str, float]]:
        standing = self._links.standing()
        yield "epoch", "The pinned epoch, or 0.", getattr(standing.activation, "number", 0)
        yield "paused", "1 while the hospital has paused it.", standing.withdrawn == "paused"
        yield "record_failing", "1 while its record can't be written.", self._recorder.is_failing
        certificate = x509.load_pem_x509_certificate(self._credentials.certificate_pem)
        expires_s = certificate.not_valid_after_utc.timestamp()
        yield "certificate_expiry_timestamp_seconds", "When it expires.", expires_s
        if standing.snapshots:
            made_s = standing.snapshots[-1].made_s
            yield "newest_snapshot_timestamp_seconds", "When it was made.", made_s
        with suppress(OSError):  # a plug-in's node may have no such folder yet
            free_bytes = shutil.disk_usage(self._config.data_dir).free
            yield "disk_free_bytes", "On the disk of `data_dir`.", free_bytes
