"""Whatever one node sends costs that node alone: the others' replies and the epoch stand."""

import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from msgspec.structs import replace

from concordance import TooManyMissing
from concordance.lab.chaos.rig import Rig
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire import messages
from concordance.wire.activation import Activation, sign
from concordance.wire.frames import frame
from concordance.wire.messages import Decline, Order, Orders, Reply, Standing
from tests.clusters import PATIENT_DEADLINE_MS, eventually, labelled, node_status, whole_answer
from tests.faults.rogue import rogue
from tests.faults.trials import ask, new_epoch
from tests.replies import giving

BAD, OTHER = "hospital-06", "hospital-00"


@pytest.fixture(scope="module")
def rig(tmp_path_factory, small_workload):
    """One hub, since each judges its links by itself. BAD's own process is stopped."""
    recipe = Recipe(small_workload, hubs=1, budget=2, deadline_ms=PATIENT_DEADLINE_MS)
    with Rig(tmp_path_factory.mktemp("rig"), recipe) as made:
        made.history.questions = labelled(made.cluster)
        made.cluster.configure("hub-0", automatic_muting=False)
        made.cluster.up()
        new_epoch(made)
        made.cluster.stop(BAD)
        made.without_bad = ask(made, trace=True)
        made.with_bad_failing = answer_when(made, lambda job: job.fail())
        yield made


@pytest.fixture(scope="module")
def foreign(tmp_path_factory, small_workload):
    """The kits of another consortium, whose hub and nodes have the same names."""
    with Cluster.create(tmp_path_factory.mktemp("foreign"), Recipe(small_workload, hubs=1)) as made:
        yield made


def counts(rig, name=BAD):
    return node_status(rig.cluster, name).missing is None


def answer_when(rig, act):
    with rogue(rig.cluster.config(BAD)) as node:
        eventually(lambda: counts(rig))
        whole_answer(lambda: rig.cluster.status("hub-0"), lambda: ask(rig))
        node.act = act
        answer = ask(rig, trace=True)
    eventually(lambda: not counts(rig))
    return answer


def only_bad_is_missing(rig, answer):
    """The set is the one that the node would have caused by failing, or by staying away."""
    assert answer.missing == [BAD]
    for expected in (rig.with_bad_failing, rig.without_bad):
        assert (answer.epoch, answer.answers) == (expected.epoch, expected.answers)
    assert answer.trace.support == rig.without_bad.trace.support


def support(job, *first):
    return giving(first)


BAD_REPLIES = {
    "too long": lambda job: job.reply(support(job, *[0] * len(job.candidates), 1)),
    "too short": lambda job: job.reply(support(job, 1)[:2]),
    "too much support": lambda job: job.reply(support(job, 1024, 1)),
    "a total that wraps to zero": lambda job: job.reply(support(job, *[1024] * 4)),
    "an unknown question": lambda job: job.channel.send(Reply(job.id + 999, True, support(job))),
    "an oversized frame": lambda job: job.reply(bytes(messages.MAX_NODE_FRAME_BYTES)),
    "no message at all": lambda job: job.channel.write(frame(b"\xc1")),
    "a hub's orders": lambda job: job.channel.send(
        Orders({f"quarantine/{OTHER}": Order(1 << 62, "admin")})
    ),
    "an unproven newer epoch": lambda job: job.channel.send(Decline(job.id, "other_epoch")),
}


@pytest.mark.parametrize("kind", BAD_REPLIES)
def test_p2_a_bad_reply_costs_only_its_sender(rig, kind):
    only_bad_is_missing(rig, answer_when(rig, BAD_REPLIES[kind]))


def test_p5_of_two_copies_of_a_reply_the_first_counts(rig):
    def twice(job):
        job.reply(support(job, 1024))
        job.reply(support(job, 0, 1024))

    trace = answer_when(rig, twice).trace
    assert trace.support.pop(BAD)[:2] == [1024, 0]
    assert trace.support == rig.without_bad.trace.support


@pytest.mark.parametrize("claim", ["unsigned", "another consortium's", "signed by its hub"])
def test_p4_a_false_activation_moves_no_hub(rig, foreign, claim):
    ours, theirs = rig.cluster.config("hub-0"), foreign.config("hub-0")
    key = load_pem_private_key(theirs.signing_key.read_bytes(), None)
    activation = {
        "unsigned": Activation(ours.consortium.id, 99, bytes(32), "hub-0", bytes(64)),
        "another consortium's": sign(theirs.consortium.id, 99, bytes(32), "hub-0", key),
        "signed by its hub": sign(ours.consortium.id, 99, bytes(32), "hub-0", key),
    }[claim]

    def show(job):
        job.channel.send(Standing(activation, True, (job.scorer.fingerprint,)))
        job.channel.send(Decline(job.id, "other_epoch"))

    only_bad_is_missing(rig, answer_when(rig, show))
    only_bad_is_missing(rig, ask(rig, trace=True))


def test_p2_a_node_cannot_answer_as_another(rig, foreign):
    """Its certificate names it, whatever its configuration says and however often it replies."""
    cluster = rig.cluster
    forged = replace(foreign.config(OTHER).tls, authority=cluster.config(OTHER).tls.authority)
    cluster.stop(OTHER)
    try:
        with (
            rogue(replace(cluster.config(OTHER), tls=forged)),
            rogue(replace(cluster.config(BAD), name=OTHER)) as node,
        ):
            node.act = lambda job: [job.reply(support(job, 1024)) for _ in range(2)]
            eventually(lambda: counts(rig))
            eventually(lambda: "TLS handshake" in cluster.processes["hub-0"].log.read_text())
            assert ask(rig).missing == [OTHER]
    finally:
        cluster.restart(OTHER)


def test_p2_a_node_that_connects_twice_counts_once(rig):
    cluster, log = rig.cluster, rig.cluster.processes["hub-0"].log
    others = cluster.nodes[:3]
    try:
        with rogue(cluster.config(BAD)), rogue(cluster.config(BAD)):
            eventually(lambda: log.read_text().count("connected a second time") >= 2)
            for index in range(10):
                assert set(ask(rig, index=index).missing) <= {BAD}
            cluster.kill(*others)  # five links remain, which would be enough if each counted
            for index in range(10):
                with pytest.raises(TooManyMissing):
                    ask(rig, index=index)
    finally:
        cluster.restart(*others)
