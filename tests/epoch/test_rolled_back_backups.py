"""A backup is refused if a running hub's files were put back from an older copy."""

import shutil
from contextlib import closing
from unittest import mock

import pytest

from concordance.cli.commands.backup import back_up_hub
from concordance.errors import ConcordanceError
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus import backup
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.lab.chaos.sightings import client_of
from concordance.wire.messages import AuditBlock, Order
from tests.clusters import calibrate, concordance, eventually, freeze, labelled
from tests.epoch.world import story


def contents(folder):
    return {each: each.read_bytes() for each in folder.iterdir()}


def put_back(data, path):
    """Replaces a file in one step."""
    (draft := path.with_name("older")).write_bytes(data)
    draft.replace(path)


@pytest.mark.long
@pytest.mark.parametrize("hubs", [1, 3])
def test_a_backup_of_rolled_back_files_fails_and_leaves_the_earlier_one(
    make_cluster, tmp_path, hubs
):
    cluster, target = make_cluster(hubs=hubs), tmp_path / "backups"
    target.mkdir()
    data = cluster.config("hub-0").data_dir
    command = "hub", "backup", cluster.config_path("hub-0"), target
    calibrate(cluster, 200)
    eventually(lambda: cluster.status("hub-0").epoch)
    assert concordance(*command).stderr == ""
    older = {name: (data / name).read_bytes() for name in (FILE, f"confirmations/{FILE}")}
    with client_of(cluster, "hub-0") as client:
        client.add_member("north")
        case = labelled(cluster)[0]
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, case.answer)
    assert concordance(*command).stderr == ""
    whole = contents(target)
    for name, content in older.items():
        newer = (data / name).read_bytes()
        put_back(content, data / name)
        refused = concordance(*command, check=False)
        assert refused.returncode == 1 and "no longer holds" in refused.stderr, name
        assert contents(target) == whole
        put_back(newer, data / name)
    assert concordance(*command).stderr == ""

    freeze(cluster, "hub-0")
    shutil.copytree(data.rename(tmp_path / "swapped"), data)  # which the hub has not locked
    put_back(older[FILE], data / FILE)
    cluster.resume("hub-0")
    eventually(lambda: cluster.status("hub-0"))
    said = concordance(*command, check=False).stderr
    assert ("no longer holds" if hubs == 1 else "may have been behind") in said


@pytest.mark.long
@pytest.mark.parametrize("hubs", [1, 3])
def test_the_refusal_outlasts_the_hub_until_a_restore(make_cluster, tmp_path, hubs):
    cluster, folder = make_cluster(hubs=hubs), tmp_path / "backups"
    folder.mkdir()
    orders, target = cluster.config("hub-0").data_dir / FILE, folder / "backup.zip"
    files = cluster.config_path("hub-0"), folder
    calibrate(cluster, 200)
    concordance("hub", "backup", *files)
    older = orders.read_bytes()
    with client_of(cluster, "hub-0") as client:
        client.add_member("north")
    concordance("hub", "backup", files[0], target)
    whole = contents(folder)
    put_back(older, orders)
    assert "no longer holds" in concordance("hub", "backup", *files, check=False).stderr
    cluster.kill("hub-0")
    assert "no longer holds" in concordance("hub", "backup", *files, check=False).stderr
    assert contents(folder) == whole
    concordance("hub", "restore", files[0], target)
    concordance("hub", "backup", *files)


@pytest.mark.long
def test_a_backup_fails_if_the_files_are_rolled_back_while_it_runs(make_cluster, tmp_path):
    cluster, target = make_cluster(hubs=1), tmp_path / "backup.zip"
    orders, check = cluster.config("hub-0").data_dir / FILE, backup._back_up
    calibrate(cluster, 200)
    back_up_hub(cluster.config_path("hub-0"), str(target))
    older, earlier = orders.read_bytes(), target.read_bytes()
    with client_of(cluster, "hub-0") as client:
        client.add_member("north")
    with (
        mock.patch.object(backup, "_back_up", lambda *a: put_back(older, orders) or check(*a)),
        pytest.raises(ConcordanceError, match=r"no longer holds|is damaged"),
    ):
        back_up_hub(cluster.config_path("hub-0"), str(later := tmp_path / "later.zip"))
    assert target.read_bytes() == earlier and not later.exists()


def test_a_map_of_orders_tells_an_older_file_from_its_own(tmp_path):
    orders = StandingOrders(tmp_path)
    assert not orders.is_rolled_back() and not (tmp_path / FILE).exists()
    orders.write(*orders.unwritten())
    older = (tmp_path / FILE).read_bytes()
    orders.merge({"member/north": Order(1, "admin")})
    assert not orders.is_rolled_back()  # that order is yet to be written
    orders.write(*orders.unwritten())
    assert not orders.is_rolled_back() and not StandingOrders(tmp_path).is_rolled_back()
    put_back(older, tmp_path / FILE)
    assert orders.is_rolled_back()


def test_the_summaries_tell_an_older_file_from_their_own(tmp_path):
    folder, older = tmp_path / "audit", tmp_path / "older"
    with closing(SummaryStore(folder, tmp_path)) as summaries:
        summaries.add([AuditBlock(1, 0, 0, b"")])
        shutil.copytree(folder, older)
        summaries.add([AuditBlock(1, 1, 0, b"")])
        assert not summaries.is_rolled_back()
        shutil.rmtree(folder)
        older.rename(folder)
        assert summaries.is_rolled_back()


@story()
async def test_a_replica_tells_an_older_state_from_its_own(world):
    a = world.hubs[0]
    await a.calibrate("first")
    await world.agreed()
    older = (state := a.folder / "epochs" / "state").read_bytes()
    await a.calibrate("second")
    await world.agreed()
    assert not a.replication.is_rolled_back()
    newer = state.read_bytes()
    put_back(older, state)
    assert a.replication.is_rolled_back()
    put_back(newer, state)
