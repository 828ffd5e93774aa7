"""A test cluster's files, made with the same steps as a real consortium's."""

import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.lab.cluster.ports import HOST
from concordance.lab.workload import find_corpora
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.provision.authority import Authority
from concordance.provision.founding import HUB_CONFIG, PROFILE, SECRET, found
from concordance.provision.joining import NODE_CONFIG, make_request, sign_request
from concordance.provision.moving import add_hub, update_profile
from concordance.provision.plan import check_name, parse_hub
from concordance.provision.storage import write_file, write_settings
from concordance.reading.conventions import BareDenies, Dashes
from concordance.wire.api import DEFAULT_DEADLINE_MS
from concordance.wire.certificates import DEFAULT_DAYS

LAYOUT_FILE = "cluster.toml"
PROCESSES_FILE = "processes.json"
_LISTS = "exclusions"  # apart from kits and data, so that a node that loses either comes back
_OWNED = (LAYOUT_FILE, PROCESSES_FILE, PROFILE, "authority", "kits", "data", "run", "liars", _LISTS)
_SECRET = b"a test cluster's secret is fixed, so that its calibrations repeat"
_TOKEN_RATE_PER_S = 1_000_000
_SCORER_CONCURRENCY = 32  # a plug-in that sleeps must not queue behind itself


class Recipe(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What `cluster up` was asked for."""

    workload: Path
    hubs: int = 3
    budget: int | None = None
    deadline_ms: int = DEFAULT_DEADLINE_MS
    scorer: str | None = None
    min_patients: int = 1
    answering_hubs: int = 0  # beside the `hubs`, which are replicas
    dashes: Dashes | None = None
    bare_denies: BareDenies | None = None
    time_zone: str | None = None
    bridge_s: float = 0  # so that what is measured after a change is the new epoch's own sets


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a later command needs to know of a cluster, as saved in its folder."""

    format: Literal[1]
    hubs: list[str]  # the replicas first
    nodes: list[str]
    folder: str  # where `cluster up` ran, and so where every restart runs
    import_path: list[str]
    recipe: Recipe


def write_cluster(directory: Path, recipe: Recipe, ports: Sequence[int]) -> None:
    """`ports` holds two for each hub."""
    corpora = {check_name(path.stem): path for path in find_corpora(recipe.workload)}
    _check(directory, recipe, len(corpora))
    names = [f"hub-{index}" for index in range(recipe.hubs)]
    names += [f"answering-{index}" for index in range(recipe.answering_hubs)]
    plans = [
        parse_hub(f"{name}={HOST},link_listen={HOST}:{link},http_listen={HOST}:{http}")
        for name, link, http in zip(names, ports[::2], ports[1::2], strict=True)
    ]
    authority = found(directory, plans[: recipe.hubs])
    for plan in plans[recipe.hubs :]:
        add_hub(authority, plan, DEFAULT_DAYS)
    update_profile(authority, directory / PROFILE)
    for plan in plans:
        _adapt_hub(authority, plan.name, recipe, tuple(corpora))
    for name, corpus in corpora.items():
        _add_node(authority, name, recipe, corpus)
    import_path = [entry for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry]
    if recipe.scorer:
        import_path.insert(0, ".")
    layout = Layout(
        format=1,
        hubs=names,
        nodes=list(corpora),
        folder=str(Path.cwd()),
        import_path=[str(Path(entry).resolve()) for entry in import_path],
        recipe=recipe,
    )
    write_settings(directory / LAYOUT_FILE, layout)


def read_layout(directory: Path) -> Layout:
    """The layout of the cluster in this folder. Refuses a folder that has none."""
    if not (directory / LAYOUT_FILE).is_file():
        raise ConcordanceError(f"{directory} holds no cluster")
    return read_settings(directory / LAYOUT_FILE, Layout)


def erase_cluster(directory: Path) -> None:
    """Remove all that `write_cluster` and the processes made, but for the logs."""
    for path in (directory / name for name in _OWNED):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


def _check(directory: Path, recipe: Recipe, nodes: int) -> None:
    if recipe.budget is not None and not 0 <= 3 * recipe.budget < nodes:
        raise ConcordanceError(
            f"{nodes} hospitals allow a budget from 0 to {(nodes - 1) // 3}, not {recipe.budget}"
        )
    try:
        msgspec.convert({"factory": recipe.scorer} if recipe.scorer else {}, ScorerConfig)
    except msgspec.ValidationError:
        raise ConcordanceError(f"{recipe.scorer!r} is not of the form MODULE:FACTORY") from None
    for name in _OWNED:
        if (directory / name).exists():
            raise ConcordanceError(f"{directory / name} already exists; name a new folder")


def _adapt_hub(authority: Authority, name: str, recipe: Recipe, members: tuple[str, ...]) -> None:
    kit, data_dir = authority.kit(name), authority.directory / "data" / name
    config = read_settings(kit / HUB_CONFIG, HubConfig)
    config = replace(
        config,
        data_dir=data_dir,
        members=members,
        budget=recipe.budget,
        deadline_ms=recipe.deadline_ms,
        bridge_s=recipe.bridge_s,
        tokens=tuple(replace(token, rate_per_s=_TOKEN_RATE_PER_S) for token in config.tokens),
        audit=config.audit and replace(config.audit, folder=data_dir / "audit"),
    )
    write_settings(kit / HUB_CONFIG, config)
    write_file(kit / SECRET, _SECRET, private=True)


def _add_node(authority: Authority, name: str, recipe: Recipe, corpus: Path) -> None:
    kit = authority.kit(name)
    sign_request(authority, make_request(kit, name))
    write_file(exclusions := authority.directory / _LISTS / f"{name}.json", b"{}\n", private=True)
    config = replace(
        read_settings(kit / NODE_CONFIG, NodeConfig),
        data_dir=authority.directory / "data" / name,
        corpus=corpus,
        exclusions=exclusions,
        min_patients=recipe.min_patients,
        gives_counts=True,
        records_are_public=True,
        each_note_is_a_patient=True,
        dashes=recipe.dashes,
        bare_denies=recipe.bare_denies,
        time_zone=recipe.time_zone,
        support_step=1,
    )
    if recipe.scorer:
        config = replace(config, scorer=ScorerConfig(recipe.scorer, _SCORER_CONCURRENCY))
    write_settings(kit / NODE_CONFIG, config)
