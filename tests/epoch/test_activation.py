"""Signed activations, and the pin that a node keeps of them."""

import pytest
from msgspec.structs import replace

from concordance.node.pin import Pin
from concordance.wire.activation import sign, verify
from tests.epoch.builders import make_consortium

CONSORTIUM, KEYS = make_consortium(3)


def signed(number, digest=b"digest"):
    return sign(CONSORTIUM.id, number, digest, "hub-1", KEYS["hub-1"])


def test_a_hubs_activation_verifies():
    assert verify(signed(7), CONSORTIUM)


@pytest.mark.parametrize(
    "change",
    [
        {"number": 8},
        {"number": -1},
        {"number": 2**70},
        {"digest": b"another"},
        {"signer": "hub-0"},
        {"signer": "hospital-00"},
        {"consortium": "another"},
        {"signature": b""},
        {"signature": bytes(64)},
    ],
    ids=str,
)
def test_p4_an_altered_activation_does_not_verify(change):
    assert not verify(replace(signed(7), **change), CONSORTIUM)


def test_p4_another_consortiums_activation_does_not_verify_even_with_the_same_key():
    foreign = sign("another", 7, b"digest", "hub-1", KEYS["hub-1"])
    assert not verify(foreign, CONSORTIUM)
    assert not verify(replace(foreign, consortium=CONSORTIUM.id), CONSORTIUM)


def test_p4_a_pin_only_rises_and_takes_no_second_digest():
    pin = Pin(3)
    assert pin.number == 0
    for activation in (signed(2), signed(1), None, signed(2, b"another")):
        pin.take("hub-0", activation, vouches=True)
    assert pin.activation == signed(2)


@pytest.mark.parametrize(("hubs", "needed"), [(1, 1), (3, 2), (5, 3)])
def test_p4_a_pin_is_confirmed_by_a_majority_of_different_hubs_that_vouch(hubs, needed):
    pin = Pin(hubs)
    for index in range(hubs):
        pin.take(f"hub-{index}", signed(1), vouches=False)
    for index in range(needed):
        assert not pin.confirmed
        pin.take(f"hub-{index}", signed(1), vouches=True)
        pin.take(f"hub-{index}", signed(1), vouches=True)
    assert pin.confirmed
