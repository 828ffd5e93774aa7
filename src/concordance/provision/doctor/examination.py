"""Which checks a hub's or a node's configuration gets."""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from concordance.files.questions import read_questions
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.node.config import NodeConfig
from concordance.node.renewing import Newest
from concordance.provision.doctor import local, network, privacy, scoring
from concordance.provision.doctor.results import CheckResult, Verdicts, run_check
from concordance.wire import tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.consortium import HubEntry

Checks = Iterator[tuple[str, Callable[[], Verdicts]]]


def examine(path: Path) -> Iterator[CheckResult]:
    """Raises ConcordanceError if the file is not a configuration at all."""
    if read_settings(path, dict[str, Any]).keys() & {"link_listen", "http_listen", "signing_key"}:
        checks = _hub_checks(read_settings(path, HubConfig))
    else:
        checks = _node_checks(read_settings(path, NodeConfig), path)
    for subject, check in checks:
        yield from run_check(subject, check)


def _hubs(config: HubConfig | NodeConfig) -> list[HubEntry]:
    """Those that it must reach. No hub dials an answering-only one."""
    book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
    if isinstance(config, NodeConfig):
        return list(map(config.routed, book.hubs.values()))
    others = set(book.answering) - {config.name}
    return [hub for hub in book.hubs.values() if hub.name not in others]


def _common_checks(config: HubConfig | NodeConfig, role: str) -> Checks:
    book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
    signers = tickets.signers(book.consortium, book.former) if role == "node" else []
    yield "identity", partial(local.identity, config.tls, config.name, role, signers)
    yield "expiry", partial(local.validity, config.tls.certificate)
    yield "expiry", partial(local.validity, config.tls.authority)
    yield "permissions", partial(local.permissions, config.tls.key)
    yield "disk", partial(local.disk, config.data_dir)
    for hub in _hubs(config):
        yield "link", partial(network.link, config, hub)


def _node_checks(config: NodeConfig, path: Path) -> Checks:
    if config.has_password:
        yield "permissions", partial(local.permissions, path)
    yield from _common_checks(replace(config, tls=Newest(config).files()), "node")
    yield "ports", partial(network.metrics_port, config)
    yield "state", partial(local.node_state, config.data_dir)
    yield "privacy", partial(privacy.privacy_floor, config)
    yield "scorer", partial(scoring.scorer, config)


def _hub_checks(config: HubConfig) -> Checks:
    yield from _common_checks(config, "hub")
    yield "signing", partial(local.hub_keys, config)
    for path in filter(None, (config.signing_key, config.secret, config.http_key)):
        yield "permissions", partial(local.permissions, path)
    if config.http_certificate or config.http_key:
        yield "https", partial(local.https_certificate, *config.https_files)
    yield "orders", partial(local.stored_orders, config.data_dir)
    if config.audit:
        yield "disk", partial(local.disk, config.audit.folder)
    if config.spot_checks:
        yield "spot checks", partial(_spot_checks, config.spot_checks.questions)
    yield "ports", partial(network.ports, config)
    for hub in _hubs(config):
        yield "url", partial(network.url_and_clock, config, hub)


def _spot_checks(path: Path) -> Verdicts:
    yield "ok", f"{len(read_questions(path, None).questions):,} labelled questions"
