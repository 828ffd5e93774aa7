"""The list of alerts and the deployment examples keep up with the code."""

import re
import shlex
import tomllib
import urllib.request
from pathlib import Path

from concordance import __version__
from tests.clusters import concordance, eventually
from tests.node.test_restored_nodes import is_up

ROOT = Path(__file__).parents[2]
DEPLOYED = [each for each in ROOT.glob("deploy/**/*") if each.is_file()]


def test_the_example_alerts_use_metrics_that_a_hub_serves(shared_cluster):
    headers = {"Authorization": f"Bearer {shared_cluster.token}"}
    request = urllib.request.Request(f"{shared_cluster.urls['hub-0']}/metrics", headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
        served = reply.read().decode()
    alerts = (ROOT / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r"concordance_\w+", alerts)) <= set(re.findall(r"\w+", served))
    kinds = set(re.findall(r'concordance_alert{kind="(\w+)"', served))
    assert set("|".join(re.findall(r'kind(?:=|!~)"(.*?)"', alerts)).split("|")) <= kinds
    manual = (ROOT / "docs" / "operator.md").read_text()
    assert [kind for kind in kinds if f"`{kind}`" not in manual] == []


def test_the_version_is_printed():
    assert concordance("--version").stdout == f"concordance {__version__}\n"


def test_deploy_is_installed_with_the_package():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())
    installed = {
        (Path(folder).relative_to("share/concordance") / file.name, file)
        for folder, patterns in project["tool"]["setuptools"]["data-files"].items()
        for each in patterns
        for file in ROOT.glob(each)
    }
    assert installed == {(file.relative_to(ROOT / "deploy"), file) for file in DEPLOYED}


def test_the_nightly_commands_run(shared_cluster, make_cluster, tmp_path):
    (tmp_path / "notes.csv").write_text("id,patient,text\nn1,p1,A cough.\n")
    (cluster := make_cluster(hubs=1, start=False)).restart("hub-0", wait=False)
    eventually(lambda: is_up(cluster, "hub-0"))
    places = {
        "/etc/concordance/node/node.toml": cluster.config_path("hospital-00"),
        "/srv/concordance/export": tmp_path,
        "/etc/concordance/client.toml": shared_cluster.profile,
    }
    for job, outcome in [("index", "holds 1 document"), ("calibrate", "stays")]:
        unit = (ROOT / "deploy" / f"concordance-{job}.service").read_text()
        _, *words = shlex.split(re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1])
        assert outcome in concordance(*(places.get(each, each) for each in words)).stdout


def test_nothing_suggests_installing_the_package_by_name():
    """The name on PyPI belongs to another project."""
    files = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *DEPLOYED]
    files += [*ROOT.glob("src/**/*.py"), *ROOT.glob("examples/**/*.py")]
    by_name = re.compile(r"""pip install( -\S+)* ['"]?concordance(?![\w/-])""")
    assert [each for each in files if by_name.search(each.read_text())] == []
