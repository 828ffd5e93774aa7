"""The reference page and the deployment examples keep up with the code."""

import re
import urllib.request
from pathlib import Path

import pytest
from msgspec import inspect

from concordance.client.profile import Profile
from concordance.hub.config import HubConfig
from concordance.node.config import NodeConfig

ROOT = Path(__file__).parents[2]


def keys_of(kind, prefix=""):
    if isinstance(kind, inspect.StructType):
        return {
            key for field in kind.fields for key in keys_of(field.type, f"{prefix}{field.name}.")
        }
    if isinstance(kind, inspect.UnionType):
        return keys_of(kind.types[0], prefix)
    if isinstance(kind, inspect.VarTupleType):
        return keys_of(kind.item_type, prefix)
    return {prefix.rstrip(".")}


@pytest.mark.parametrize(
    ("kind", "sections"),
    [
        (HubConfig, ("hub.toml", "In both")),
        (NodeConfig, ("node.toml", "In both")),
        (Profile, ("client.toml",)),
    ],
)
def test_the_reference_lists_exactly_the_settings(kind, sections):
    parts = (ROOT / "docs" / "configuration.md").read_text().split("\n## ")
    text = "\n".join(part for part in parts if part.startswith(sections))
    first_cells = " ".join(re.findall(r"^\| (.*?) \|", text, re.MULTILINE))
    assert set(re.findall(r"`(.*?)`", first_cells)) == keys_of(inspect.type_info(kind))


def test_the_example_alerts_use_metrics_that_a_hub_serves(shared_cluster):
    headers = {"Authorization": f"Bearer {shared_cluster.token}"}
    request = urllib.request.Request(f"{shared_cluster.urls['hub-0']}/metrics", headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
        served = reply.read().decode()
    alerts = (ROOT / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r"concordance_\w+", alerts)) <= set(re.findall(r"\w+", served))
    kinds = set(re.findall(r'concordance_alert{kind="(\w+)"', served))
    assert set("|".join(re.findall(r'kind(?:=|!~)"(.*?)"', alerts)).split("|")) <= kinds
    manual = (ROOT / "docs" / "monitoring.md").read_text()
    assert [kind for kind in kinds if f"`{kind}`" not in manual] == []
