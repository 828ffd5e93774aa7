"""Whatever a node or an applicant sends on a real link, the hub meets no error and answers on."""

import base64
import random
import socket
import ssl
import time
from contextlib import ExitStack, suppress
from typing import get_args

import msgspec
import pytest
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec import inspect

from concordance import Client, __version__
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire import certificates
from concordance.wire.consortium import split_address
from concordance.wire.frames import FrameReader, frame
from concordance.wire.messages import PROTOCOL, FromNode, Heartbeat, Hello
from concordance.wire.tickets import WITH_SIGNER, Application, Verdict
from concordance.wire.tls import APPLYING, Credentials
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled

BAD = ("hospital-05", "hospital-06")
HELLO = frame(msgspec.msgpack.encode(Hello(PROTOCOL, __version__)))
UTF8_STRING, BIT_STRING = 0x0C, 0x03


@pytest.fixture(scope="module")
def calibrated(tmp_path_factory, small_workload):
    recipe = Recipe(small_workload, hubs=1, budget=2, deadline_ms=PATIENT_DEADLINE_MS)
    with Cluster.create(tmp_path_factory.mktemp("cluster"), recipe) as made:
        made.up()
        calibrate(made)
        made.stop(*BAD)
        yield made


@pytest.fixture
def cluster(calibrated):
    yield calibrated
    assert "Traceback" not in (log := log_of(calibrated)), log[log.find("Traceback") :][:3000]
    case = labelled(calibrated)[0]
    with Client.from_profile(calibrated.profile) as client:
        assert set(client.ask(case.question, case.candidates).missing) <= set(BAD)


def log_of(cluster):
    return cluster.processes["hub-0"].log.read_text()


def dial(cluster, name, protocol=None):
    config = cluster.config(name)
    context = Credentials(config.tls).client
    context.set_alpn_protocols([protocol] if protocol else [])
    address = split_address(config.consortium.hubs[0].link_address)
    return context.wrap_socket(socket.create_connection(address, 30))


def framed(*messages):
    return frame(msgspec.msgpack.encode(messages))


def der(tag, body):
    return bytes([tag, len(body)] if len(body) < 128 else [tag, 0x81, len(body)]) + body


def signed_request(name, change):
    """Its signature is sound, so that all of it is read."""
    key = certificates.new_key()
    body = change(certificates.new_request(name, key).tbs_certrequest_bytes)
    signature = der(BIT_STRING, b"\0" + key.sign(body, ec.ECDSA(hashes.SHA256())))
    whole = der(0x30, body + bytes.fromhex("300a06082a8648ce3d040302") + signature)
    label = b" CERTIFICATE REQUEST-----\n"
    return b"-----BEGIN" + label + base64.encodebytes(whole) + b"-----END" + label


def with_name_as_bits(name):
    text = name.encode()
    return signed_request(name, lambda b: b.replace(der(UTF8_STRING, text), der(BIT_STRING, text)))


def test_a_request_with_any_byte_changed_is_read_or_refused():
    length = len(certificates.new_request("north", certificates.new_key()).tbs_certrequest_bytes)
    outcomes = set()
    for at in range(length):
        for byte in (*range(0x20), 0x30, 0x80, 0xFF):
            request = signed_request(
                "north", lambda b, at=at, byte=byte: b[:at] + bytes([byte]) + b[at + 1 :]
            )
            try:
                outcomes.add(certificates.requested(request)[0])
            except ValueError as error:
                outcomes.add(str(error))
    assert outcomes >= {"north", "is not a signing request in PEM form"}


def test_a_request_with_an_odd_name_is_refused(cluster):
    reader, frames, verdicts = FrameReader(1 << 16), [], []
    with dial(cluster, BAD[0], APPLYING) as link:
        link.sendall(HELLO + framed(Application(with_name_as_bits(BAD[0]))))
        while not verdicts and (data := link.recv(1 << 16)):
            frames += reader.feed(data)
            heard = (each for payload in frames[1:] for each in WITH_SIGNER.decoder.decode(payload))
            verdicts = [each for each in heard if isinstance(each, Verdict)]
    assert verdicts == [Verdict(f"that is no signing request of {BAD[0]} for a P-256 key")]


def drawn(kind, draw):
    """A value that the decoder takes, mostly at the edges of its type."""
    match kind:
        case inspect.StructType():
            return kind.cls(*(drawn(field.type, draw) for field in kind.fields))
        case inspect.UnionType():
            return drawn(draw.choice(kind.types), draw)
        case inspect.LiteralType():
            return draw.choice(kind.values)
        case inspect.VarTupleType() | inspect.ListType():
            return [drawn(kind.item_type, draw) for _ in range(draw.choice([0, 1, 3]))]
        case inspect.TupleType():
            return [drawn(each, draw) for each in kind.item_types]
        case inspect.DictType():
            return {drawn(kind.key_type, draw): drawn(kind.value_type, draw)}
        case inspect.IntType():
            low, high = -(2**63) if kind.ge is None else kind.ge, kind.le or 2**64 - 1
            return draw.choice([low, high, max(low, 0), max(low, draw.randrange(50))])
        case inspect.BytesType():
            size = max(draw.choice([0, 1, 8, 32, 49, 300]), kind.min_length or 0)
            return draw.choice([draw.randbytes, bytes])(min(size, kind.max_length or size))
        case inspect.StrType():
            return draw.randbytes(16).hex() if kind.pattern else draw.choice(["", "hub-0", "%s\0é"])
        case inspect.BoolType():
            return draw.random() < 0.5
        case inspect.NoneType():
            return None
    raise NotImplementedError(kind)


def is_cut_off(link, wait_s):
    link.settimeout(wait_s)
    ends_s = time.monotonic() + wait_s
    try:
        while link.recv(1 << 16):
            if time.monotonic() > ends_s:
                return False
    except (TimeoutError, ssl.SSLWantReadError):
        return False
    except OSError:
        pass
    return True


@pytest.mark.parametrize("seed", range(4))
def test_any_messages_of_a_node_cost_it_at_most_its_link(cluster, seed):
    draw, kinds = random.Random(seed), [inspect.type_info(each) for each in get_args(FromNode)]
    name, seated = BAD[seed % 2], log_of(cluster).count(" connected, version")
    for _ in range(12):
        with dial(cluster, name) as link, suppress(OSError):
            link.sendall(HELLO)
            for _ in range(60):
                message = drawn(draw.choice(kinds), draw)
                if getattr(message, "activation", None) and draw.random() < 0.9:
                    message.activation = None  # a forged one ends the link
                link.sendall(framed(message))
                if is_cut_off(link, 0.002):
                    break
        time.sleep(0.25)  # so that it does not dial too often
    assert log_of(cluster).count(" connected, version") >= seated + 6


@pytest.mark.parametrize("protocol", [None, APPLYING])
@pytest.mark.parametrize("has_greeted", [False, True])
def test_a_frame_in_records_of_one_byte_ends_the_link(cluster, protocol, has_greeted):
    padded = [[0, bytes(7_000)]] if has_greeted else {"version": "9", "padding": bytes(7_000)}

    def is_turned_away():
        before = len(log_of(cluster))
        with dial(cluster, BAD[has_greeted], protocol) as link:
            with suppress(OSError):
                link.sendall((HELLO + framed(Heartbeat())) * has_greeted)
                for byte in frame(msgspec.msgpack.encode(padded)):
                    link.send(bytes([byte]))
            assert is_cut_off(link, 30)
        with dial(cluster, BAD[has_greeted], protocol) as link:  # this earns no fresh allowance
            is_cut_off(link, 0.5)
        return "far more TLS records" in log_of(cluster)[before:]

    eventually(is_turned_away)


def test_a_node_has_only_two_links_that_have_yet_to_say_hello(cluster):
    def are_cut_down():
        before = len(log_of(cluster))
        with ExitStack() as stack:
            links = [stack.enter_context(dial(cluster, "hospital-00")) for _ in range(10)]
            is_cut_off(links[-1], 0.5)
            return log_of(cluster)[before:].count("dialled again before its hello") == 8

    eventually(are_cut_down)
