"""Records what each replica shows of its epochs: while they serve, and again after the faults."""

import hashlib
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import msgspec
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import Refusal, Unreachable
from concordance.client.profile import read_profile
from concordance.lab.chaos.history import History, Recomputed, Sighting
from concordance.lab.cluster.cluster import Cluster
from concordance.merge.levels import reply_of
from concordance.wire.api import Advice, Answer, AuditEntry, BridgedInput, Trace

_LOOK_EVERY_S = 0.25
_SETS_PER_EPOCH = 50


def client_of(cluster: Cluster, hub: str) -> Client:
    """A client that knows only this hub."""
    return Client(replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]]))


@contextmanager
def watching_replicas(cluster: Cluster, history: History) -> Iterator[None]:
    """The block should end with every replica running."""
    stopping = threading.Event()
    with ThreadPoolExecutor(len(cluster.hubs)) as threads:
        watches = [threads.submit(_watch, cluster, hub, history, stopping) for hub in cluster.hubs]
        try:
            yield
        finally:
            stopping.set()
        for watch in watches:
            watch.result()
        list(threads.map(lambda hub: _read_back(cluster, hub, history), cluster.hubs))
        sample = _sample(history)
        list(threads.map(lambda hub: _recompute(cluster, hub, history, sample), cluster.hubs))


def _watch(cluster: Cluster, hub: str, history: History, stopping: threading.Event) -> None:
    with client_of(cluster, hub) as client:
        while not stopping.wait(_LOOK_EVERY_S):
            with suppress(OSError, Refusal, Unreachable):
                status = cluster.status(hub)
                if epoch := status.epoch:
                    _note(history, Sighting(hub, epoch.number, epoch.digest, status.table_checksum))
                    if epoch.number not in history.epochs:
                        _read(client, hub, epoch.number, history)


def _note(history: History, sighting: Sighting) -> None:
    if sighting not in history.sightings:
        history.sightings.append(sighting)


def _read(client: Client, hub: str, number: int, history: History) -> None:
    detail = client.epoch(number)
    support_digest = hashlib.sha256(msgspec.json.encode(detail.levels)).hexdigest()
    _note(history, Sighting(hub, number, detail.summary.digest, support_digest=support_digest))
    for earlier in set(detail.summary.bridges) - history.epochs.keys():
        _read(client, hub, earlier, history)
    history.epochs.setdefault(number, detail)


def _read_back(cluster: Cluster, hub: str, history: History) -> None:
    history.kept[hub] = []
    with client_of(cluster, hub) as client:
        for number in history.saved_epochs():
            with suppress(Refusal, Unreachable):
                _read(client, hub, number, history)
                history.kept[hub].append(number)


def _sample(history: History) -> list[AuditEntry]:
    """From the oldest and the newest epoch only, since each replica builds a table for each."""
    by_epoch: dict[int, list[tuple[Answer, Trace]]] = defaultdict(list)
    for _, answer in history.answers():
        if answer.trace and answer.epoch in history.epochs:
            by_epoch[answer.epoch].append((answer, answer.trace))
    numbers = sorted(by_epoch)
    sample = []
    for number in sorted({*numbers[:1], *numbers[-1:]}):
        traced = sorted(by_epoch[number], key=lambda pair: len(pair[0].missing))
        for answer, trace in traced[:: -max(1, len(traced) // _SETS_PER_EPOCH)]:
            sample.append(_as_entry(answer, trace, history))
    return sample


def _as_entry(answer: Answer, trace: Trace, history: History) -> AuditEntry:
    """Made from the trace, because a lost disk takes the hub's record of the replies with it."""
    epoch = history.epochs[answer.epoch].summary

    def places_in(number: int) -> dict[str, int]:
        catalogue = history.catalogue_of(history.epochs[number].summary)
        texts = catalogue.texts if catalogue else trace.candidates
        return {text: index for index, text in enumerate(texts)}

    def replies_in(number: int, trace: Trace) -> dict[str, bytes]:
        places = list(map(places_in(number).__getitem__, trace.candidates))
        return {name: reply_of(zip(places, e, strict=True)) for name, e in trace.levels.items()}

    def advice_in(number: int, trace: Trace) -> Advice | None:
        advised, places = trace.advised, places_in(number)
        return None if advised is None else Advice(list(map(places.__getitem__, advised)))

    replies = list(map(replies_in(answer.epoch, trace).get, epoch.members))
    kept = list(map(places_in(answer.epoch).__getitem__, (each.text for each in answer.answers)))
    named = answer.answer_id, 0, "", answer.epoch, epoch.digest, ""
    return AuditEntry(
        *named,
        [] if epoch.conditions else trace.candidates,
        replies,
        kept,
        not_excluded=len(answer.not_excluded),
        advice=advice_in(answer.epoch, trace),
        bridged=[
            BridgedInput(n, replies_in(n, e), advice_in(n, e), e.cohort)
            for n, e in trace.bridged.items()
        ],
        cohort=trace.cohort,
    )


def _recompute(cluster: Cluster, hub: str, history: History, sample: list[AuditEntry]) -> None:
    with client_of(cluster, hub) as client:
        for entry in sample:
            try:
                again = client.recompute(entry)
            except (Refusal, Unreachable):
                history.recomputed.append(Recomputed(entry.answer_id, hub, None))
                return
            history.recomputed.append(
                Recomputed(entry.answer_id, hub, again.answers, again.not_excluded)
            )
