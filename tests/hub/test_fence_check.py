"""With few confirmed nodes, a liar must not choose which questions are answered."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Announcement, OrdersPin, Reply, Standing
from tests.hub.benches import NAMES
from tests.hub.test_answering import scenario


def connect(bench, name, confirmed, in_replies=None):
    """`in_replies(text)` is what it says of itself once it has seen a question."""
    node, soon = bench.connect(name), asyncio.get_running_loop().call_soon
    node.state, node.probes = SimpleNamespace(epoch=1, echoes=True), []

    def hear(message):
        if type(message) is Announcement and node.state.echoes:
            node.probes.append(message.orders_probe)
            pin = OrdersPin(b"", message.orders_probe, node.state.epoch, confirmed)
            soon(bench.links.received, node, [pin])

    def reply(question):
        says = in_replies(question.text) if in_replies else confirmed
        bench.links.received(node, [Reply(question.id, says, b"")])

    node.send, node.reply = hear, reply
    bench.links.received(node, [Standing(None, confirmed, ("fingerprint",))])
    return node


async def two_honest_confirmed(bench, liar_claims):
    """An answer needs three. The liar backs only the questions that it likes."""
    bench.running = asyncio.create_task(bench.links.run())
    nodes = [connect(bench, name, name != "c") for name in "abc"]
    await asyncio.sleep(0)
    return [*nodes, connect(bench, "d", liar_claims, lambda text: text == "liked")]


async def code_of(answer):
    try:
        await answer
    except HubRefusal as refusal:
        return refusal.problem.code
    return "answered"


@scenario
async def test_p1_a_liar_that_makes_up_the_number_cannot_take_it_back_for_one_question(bench):
    nodes = await two_honest_confirmed(bench, liar_claims=True)
    asked = [bench.ask(text) for text in ("liked", "disliked") * 20]
    assert {await code_of(each) for each in asked} == {"answered"}
    _greeting, *probes = nodes[0].probes
    assert len(probes) <= 2  # they shared one
    assert len(set(nodes[0].probes)) <= 2


@scenario
async def test_p1_a_liar_that_spoils_the_number_gets_every_question_refused_unseen(bench):
    nodes = await two_honest_confirmed(bench, liar_claims=False)
    assert {await code_of(bench.ask(text)) for text in ("liked", "disliked")} == {"epoch_not_ready"}
    assert [node.asked for node in nodes] == [[]] * 4


@scenario
async def test_p4_only_fresh_echoes_in_the_hubs_epoch_prove_it_current(bench):
    first, *_ = await two_honest_confirmed(bench, liar_claims=True)
    await bench.ask()
    first.state.epoch = 2
    assert await code_of(bench.ask()) == "epoch_not_ready"
    first.state.epoch = 1
    await bench.ask()
    first.state.echoes, bench.epoch.panel.deadline_s = False, 0.1
    assert await code_of(bench.ask()) == "epoch_not_ready"


@scenario
async def test_p4_with_every_node_confirmed_the_replies_are_the_proof(bench):
    bench.running = asyncio.create_task(bench.links.run())
    for name in NAMES:
        connect(bench, name, True, lambda text: text == "liked")
    await bench.ask("liked")
    with pytest.raises(HubRefusal, match="majority of hubs"):
        await bench.ask("disliked")
    assert bench.pins.probe == 1
