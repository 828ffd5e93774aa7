"""What an operator relies on after a break-in: cutting a node off, and explaining past answers."""

import json
import struct
import zlib

import pytest

from concordance import TooManyMissing
from concordance.client.errors import InvalidRequest
from concordance.hub.audit.entries import FORMAT
from concordance.hub.audit.store import SummaryStore
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.sightings import client_of
from tests.clusters import concordance, eventually, node_status
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import ask, new_epoch

pytestmark = pytest.mark.long

SECRET = "zanzibarite"


def quarantine(cluster, *arguments):
    return concordance("quarantine", *arguments, "--profile", cluster.profile, check=False)


def test_p2_a_quarantine_needs_no_majority_and_outlives_restarts_and_a_lost_disk(make_rig):
    rig = make_rig()
    cluster, hacked = rig.cluster, rig.cluster.nodes[0]
    new_epoch(rig)
    cluster.kill("hub-1", "hub-2")
    done = quarantine(cluster, hacked)
    assert done.returncode == 1 and "not acknowledged: no majority" in done.stderr
    assert f"{hacked} is quarantined" in done.stdout
    assert done.stderr.count("warning: not done") == 2
    assert hacked not in ask(rig, trace=True).trace.support
    assert "quarantined" in node_status(cluster, hacked).missing

    cluster.kill("hub-0")
    cluster.restart(hacked, *cluster.hubs)
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[hacked]] * 3
    rig.mend(rig.inject(Fault("wipe", ("hub-0",))))
    cluster.wait_ready("hub-0")
    assert ask(rig).missing == [hacked]

    assert quarantine(cluster, hacked, "--lift").returncode == 0
    cluster.restart(*cluster.hubs)
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[]] * 3


def test_p2_a_quarantine_past_the_budget_is_refused_unless_forced(make_rig):
    rig = make_rig()
    cluster, (dead, hacked, third, *_) = rig.cluster, rig.cluster.nodes
    new_epoch(rig)
    cluster.kill(dead)
    eventually(lambda: all(cluster.status(hub).budget_in_use == 1 for hub in cluster.hubs))
    assert quarantine(cluster, hacked).returncode == 0

    refused = quarantine(cluster, third)
    assert refused.returncode == 1
    assert "3 nodes missing, over the budget of 2" in refused.stderr
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[dead, hacked]] * 3

    assert quarantine(cluster, third, "--force").returncode == 0
    for hub in cluster.hubs:
        with pytest.raises(TooManyMissing):
            ask(rig, hub)


def test_p5_a_replica_that_never_served_an_epoch_explains_an_answer_in_it(make_bridged_rig):
    rig = make_bridged_rig()
    cluster, absent = rig.cluster, rig.cluster.nodes[0]
    first = new_epoch(rig)
    with rig.during(Fault("kill", (absent,))):
        answer = ask(rig, trace=True)
    cluster.wait_ready(absent)
    new_epoch(rig, draw=1)
    cluster.restart("hub-0")
    rig.mend(rig.inject(Fault("wipe", ("hub-2",))))
    cluster.wait_ready("hub-2")

    with client_of(cluster, "hub-0") as giver, client_of(cluster, "hub-2") as other:
        entry = giver.audit_entry(answer.answer_id)
        explanation = other.recompute(entry)
        assert (entry.epoch, explanation.matches) == (first, True)
        assert (explanation.answers, explanation.missing) == (answer.answers, [absent])
        for name, support in answer.trace.support.items():
            shown = [explanation.supporters.get(text, {}).get(name, 0) for text in entry.candidates]
            assert shown == support
        entry.kept = entry.kept[1:]
        assert not other.recompute(entry).matches
    printed = concordance("explain", answer.answer_id, "--json", "--profile", cluster.profile)
    assert json.loads(printed.stdout)["matches"]


def test_no_file_of_a_hub_or_a_node_holds_a_live_questions_text(make_rig):
    rig = make_rig(scorer=FACTORY)
    cluster, asked = rig.cluster, rig.history.questions[0]
    new_epoch(rig)
    question = f"{SECRET} {asked.question}"
    script(cluster, cluster.nodes[0], raises=True)  # with the question in the error's message
    with client_of(cluster, "hub-0") as client:
        answer = client.ask(question, asked.candidates)
        with pytest.raises(InvalidRequest):
            client.ask(question, ["twice", "twice"])
        cluster.kill(*cluster.nodes[1:3])
        with pytest.raises(TooManyMissing):
            client.ask(question, asked.candidates)
    cluster.down()

    stored = b"".join(map(contents, filter(lambda p: p.is_file(), cluster.directory.rglob("*"))))
    assert answer.answer_id.encode() in stored  # so the search does see inside the audit record
    assert b"the scorer raised" in stored
    assert SECRET.encode() not in stored


def contents(path):
    """An audit file's blocks are compressed, which would hide any text from a plain search."""
    data, header = path.read_bytes(), struct.Struct("<IQQ")
    if path.name == "summaries.sqlite":
        blocks = SummaryStore(path.parent, path.parent).every_block()
        return data + b"".join(zlib.decompress(block.data) for block in blocks)
    if not data.startswith(FORMAT):
        return data
    rest, blocks = data[len(FORMAT) :], []
    while rest:
        end = header.size + header.unpack_from(rest)[0]
        blocks.append(zlib.decompress(rest[header.size : end]))
        rest = rest[end:]
    return b"".join(blocks)
