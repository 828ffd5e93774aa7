"""Prometheus metrics. They hold counts and names, and never a question or a candidate."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

from prometheus_client import CollectorRegistry, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from concordance.hub.http.parts import Parts
from concordance.hub.http.status import alerts_in, alerts_of, expiries_of, status_of
from concordance.wire.api import DEFAULT_SERVICE

_WAITS_S = (0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
_SET_SIZES = (0, 1, 2, 3, 5, 8, 13, 20, 35, 50)
_ALERT = "1 if raised; status has the details."


class Served:
    """One service's answers."""

    def __init__(self) -> None:
        self.wait = Histogram(
            "concordance_answer_seconds", "Time to answer.", buckets=_WAITS_S, registry=None
        )
        self.set_size = Histogram(
            "concordance_set_size", "Candidates in a set.", buckets=_SET_SIZES, registry=None
        )


class Metrics(Collector):
    """Counts answers and refusals, and reads the rest from the hub's status when scraped."""

    def __init__(self, hub: Parts) -> None:
        self._hub = hub
        self.registry = registry = CollectorRegistry()
        self.served = defaultdict[str, Served](Served)  # by service
        self.refusals = Counter[str]()  # by code
        ProcessCollector(registry=registry)
        registry.register(self)

    def collect(self) -> Iterator[Metric]:
        """Yields the metrics that are read from the hub's state at each scrape.

        Those of a service have its name as a label, unless it is the default one.
        """
        families = {each.name: each for each in self._of_the_hub()}
        for name in self._hub.services.names:
            label = {} if name == DEFAULT_SERVICE else {"service": name}
            for family in self._of_service(name):
                own = [each._replace(labels=each.labels | label) for each in family.samples]
                family.samples = []
                families.setdefault(family.name, family).samples += own
        yield from families.values()

    def _of_service(self, name: str) -> Iterator[Metric]:
        hub, served = self._hub, self.served[name]
        yield from (*served.wait.collect(), *served.set_size.collect())
        raised = {kind: bool(detail) for kind, detail in alerts_in(hub, name).items()}
        yield _family(GaugeMetricFamily, "alert", _ALERT, "kind", raised)
        epoch = hub.epochs.served.get(name)
        if live := epoch and hub.services[name].live_watch.coverage(epoch)[0]:
            shares = {"share": live.share, "low": live.low, "high": live.high}
            summary = "Of confirmed diagnoses, with its interval."
            yield _family(GaugeMetricFamily, "live_coverage", summary, "figure", shares)
            states = {"confirmed": live.confirmed, "unconfirmed": live.sampled - live.confirmed}
            summary = "The answers behind live_coverage."
            yield _family(GaugeMetricFamily, "sampled_answers", summary, "state", states)

    def _of_the_hub(self) -> Iterator[Metric]:
        status = status_of(self._hub)
        epoch, checks = status.epoch, self._hub.spot_checks
        members = [node for node in status.nodes if node.member]
        for name, summary, value in (
            ("epoch", "The active epoch, or 0.", epoch.number if epoch else 0),
            ("answering", "1 if a question would be answered now.", not status.refusing),
            ("budget", "Nodes that may lie or be missing.", epoch.budget if epoch else 0),
            ("budget_in_use", "Members that would give no reply now.", status.budget_in_use),
            ("helpers", "Child processes that share the load.", self._hub.helpers.count),
            ("disk_free_bytes", "On the disk of `data_dir`.", status.disk_free_bytes or 0),
        ):
            yield GaugeMetricFamily(f"concordance_{name}", summary, value=value)
        if not status.answering_only:
            yield GaugeMetricFamily("concordance_voting", "1 if this replica votes.", status.voting)
        expiries = expiries_of(self._hub, status)
        gauges: list[tuple[str, str, str, dict[str, int]]] = [
            (
                "node_missing",
                "1 if missing now.",
                "node",
                {n.name: bool(n.missing) for n in members},
            ),
            ("node_muted", "1 if muted.", "node", {n.name: bool(n.muted) for n in members}),
            (
                "node_snapshot_timestamp_seconds",
                "When the snapshot in use was made, as the node says.",
                "node",
                {n.name: n.snapshot_made_s for n in members if n.snapshot_made_s},
            ),
            ("certificate_expiry_timestamp_seconds", "When it expires.", "name", expiries),
            (
                "alert",
                _ALERT,
                "kind",
                {kind: bool(detail) for kind, detail in alerts_of(self._hub, status).items()},
            ),
        ]
        for name, summary, label, values in gauges:
            yield _family(GaugeMetricFamily, name, summary, label, values)
        yield _family(CounterMetricFamily, "refusals", "Refused requests.", "code", self.refusals)
        summary = "Questions without a valid reply in time."
        unanswered = self._hub.answerer.unanswered
        yield _family(CounterMetricFamily, "node_unanswered", summary, "node", unanswered)
        if checks is not None:
            outcomes = {"covered": checks.covered, "missed": checks.missed}
            yield _family(CounterMetricFamily, "spot_checks", "Spot checks.", "outcome", outcomes)


def _family(
    kind: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    summary: str,
    label: str,
    values: Mapping[str, float],
) -> Metric:
    family = kind(f"concordance_{name}", summary, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
