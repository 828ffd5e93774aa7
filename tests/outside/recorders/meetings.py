"""Usage: meetings.py [SEED [CASE...]]

Faults that strike where two mechanisms meet, on 10 hospitals and 3 replicas under a light load.
Release 0.5.0 has a bug behind each case, so running this with its Python shows that they can fail.
Run it from the project's root. It exits with 1 if any has another outcome than the documents give.
"""

import base64
import contextlib
import json
import re
import socket
import socketserver
import sqlite3
import ssl
import sys
import threading
import time
import tomllib
import traceback
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import tomli_w
from consortium import FAILED, Consortium, command, expect, now, read, states
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from traffic import Traffic

from concordance import Client, ConcordanceError, __version__

CASES_AT_FIRST, BRIDGE_S = 800, 2.0
ECDSA_WITH_SHA256 = bytes.fromhex("300a06082a8648ce3d040302")


def served(rig, hub="hub-1"):
    return rig.call(hub, "/v1/status")[1]["epoch"]


def calibrated(rig, count, hub="hub-1"):
    """Once its bridge has ended, since a pruning would wait for that."""
    report = rig.calibrate(hub, count, is_open=True, force=True)
    assert report.get("outcome") == "acknowledged", report
    assert until(
        lambda: not (epoch := served(rig, hub))["bridges"] and epoch["number"] >= report["epoch"]
    )
    return served(rig, hub)["number"]


def until(condition, limit_s=30):
    end = now() + limit_s
    while not (result := condition()) and now() < end:
        time.sleep(0.05)
    return result


def message(stream):
    """One HTTP request or reply."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (line := stream.readline()):
            raise ConnectionResetError
        head += line
    length = re.search(rb"(?i)content-length: (\d+)", head)
    return head + stream.read(int(length[1]) if length else 0)


def forward(rig, request, hub="hub-0"):
    with socket.create_connection(("127.0.0.1", urlsplit(rig.urls[hub]).port), 60) as link:
        link.sendall(request)
        with link.makefile("rb") as stream:
            while (reply := message(stream)).startswith(b"HTTP/1.1 1"):
                pass
            return reply


@contextlib.contextmanager
def behind_a_proxy(rig, reply_to):
    """A profile whose one hub is a proxy, which replies as that function says."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                while True:
                    self.wfile.write(reply_to(message(self.rfile)))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        (path := rig.cluster / "proxied.toml").touch(0o600)
        hubs = [f"http://127.0.0.1:{server.server_address[1]}"]
        path.write_text(tomli_w.dumps(rig.profile | {"hubs": hubs}))
        try:
            yield path
        finally:
            server.shutdown()


def a_stray_reply(rig):
    strays, wrong, answered = [], [], 0

    def twice(request):
        if not request.startswith(b"POST /v1/answers"):
            return forward(rig, request)
        if not strays:
            strays.extend([forward(rig, request)] * 2)
        return strays.pop()

    with behind_a_proxy(rig, twice) as profile, Client.from_profile(profile) as client:
        seen = set()
        for case in rig.heldout[:10]:
            with contextlib.suppress(ConcordanceError):
                name = client.ask(case["question"]).answer_id
                wrong += [name] * (name in seen)
                seen.add(name)
                answered += 1
    expect("Y11 B1 no question gets another's set", answered > 1 and not wrong, [answered, wrong])


def a_revert_that_comes_late(rig):
    held = []

    def holding(request):
        if request.startswith(b"POST /v1/calibrations"):
            held.append(request)
            raise ConnectionResetError
        return forward(rig, request)

    calibrated(rig, 600)
    rig.settle()
    with behind_a_proxy(rig, holding) as profile:
        assert command("revert", "--profile", profile, check=False).returncode and held
    calibrated(rig, 700)
    reply = forward(rig, held[0])
    rig.settle()
    count = served(rig)["questions"]
    expect("T1 D10 it undoes no later calibration", count == 700, [count, reply[:30]])


def a_revert_past_a_muted_newcomer(rig):
    node = rig.nodes[5]
    for words in (
        ["member", "remove", node],
        ["calibrate", "--force", "--budget", 2],
        ["member", "add", node],
        ["calibrate", "--force"],
        ["mute", node],
        ["revert"],
        ["calibrate", "--force"],
    ):
        assert not (done := rig.operate(*words)).returncode, (words, done.stderr)
        rig.settle(calibrated=False)
    epoch = served(rig)
    expect("D4 it stays muted", node in epoch["members"] and node in epoch["muted"], epoch["muted"])
    rig.operate("mute", node, "--lift")


def a_calibration_that_was_never_saved(rig):
    """Its hub is cut off and killed as it writes the record, which stays on that one disk."""

    def records():
        return set(rig.data("hub-0").glob("epochs/record-*-" + "?" * 64))

    real, earlier = calibrated(rig, 600, "hub-0"), records()
    rig.link("thin", ["hub-0"], ["hub-1", "hub-2"])
    rig.link("thin", ["hub-1", "hub-2"], ["hub-0"])
    with ThreadPoolExecutor(1) as thread:
        dying = thread.submit(rig.calibrate, "hub-0", 1500, is_open=True, force=True)
        while records() == earlier and not dying.done():
            time.sleep(0.001)
        rig.isolate("hub-0")
        rig.kill(["hub-0"])
    try:
        time.sleep(5)
        calibrated(rig, 700)
        bridge = served(rig)["parent"]
        parent = rig.call("hub-1", f"/v1/epochs/{bridge}")[1]["summary"]["parent"]
    finally:
        rig.heal()
        rig.start(["hub-0"])
    rig.settle()
    assert parent == real, "the others had copied it"
    time.sleep(3)
    assert not rig.operate("prune", "--keep", 2).returncode
    time.sleep(3)
    held = [rig.call(hub, f"/v1/epochs/{real}")[0] for hub in rig.hubs]
    expect("K6 `prune --keep 2` keeps the real one before", held == [200] * 3, held)
    done = rig.operate("revert")
    rig.settle()
    expect("D10 `revert` serves it", served(rig)["questions"] == 600, done.stderr)


def two_prunings_at_once(rig):
    back = []
    for gap_s in (0.06, 0.1, 0.15, 0.2):
        old = served(rig)["number"]
        rig.kill(["hub-2"])
        calibrated(rig, 600 + int(1000 * gap_s))
        rig.link("far", rig.hubs, rig.hubs)
        with ThreadPoolExecutor(1) as thread:
            strict = thread.submit(rig.call, "hub-0", "/v1/prunings", {"keep": 1})
            time.sleep(gap_s)
            rig.call("hub-0", "/v1/prunings", {"keep": 30})
        rig.heal()
        rig.start(["hub-2"])
        rig.settle()
        assert strict.result()[0] == 200, strict.result()
        time.sleep(4)
        back += [(gap_s, hub) for hub in rig.hubs if rig.call(hub, f"/v1/epochs/{old}")[0] == 200]
    expect("K6 T1 the milder one undoes nothing", not back, back)


def listed(rig, hub, since_ms):
    """The answers in this hub's audit record, and whether it said that some may be lacking."""
    names, is_doubted = set(), False
    while since_ms is not None:
        status, page = rig.call(hub, f"/v1/audit?since_ms={since_ms}")
        names |= {each["answer_id"] for each in page.get("answers", ())}
        is_doubted |= status == 503 or bool(page.get("unread_hubs"))
        since_ms = page.get("next_ms")
    return names, is_doubted


def restored(rig, backup):
    """All the bytes of the summaries that this backup puts on an empty disk."""
    real, disk = Path(rig.processes["hub-2"]["config"]), rig.folder / "restored"
    config = tomllib.loads(real.read_text())
    config["data_dir"], config["audit"]["folder"] = str(disk), str(disk / "audit")
    (copy := real.with_name("restored.toml")).write_text(tomli_w.dumps(config))
    command("hub", "restore", copy, backup)
    with contextlib.closing(sqlite3.connect(disk / "audit/summaries.sqlite")) as file:
        return b"".join(zlib.decompress(row[0]) for row in file.execute("SELECT data FROM blocks"))


def reading_just_after_a_cut(rig):
    def ask(number):
        body = {"question": rig.heldout[number % len(rig.heldout)]["question"]}
        return rig.call(rig.hubs[number % 2], "/v1/answers", body)[1].get("answer_id")

    def is_linked():
        replicas = rig.call("hub-2", "/v1/status")[1].get("replicas")
        return replicas and all(each["connected"] for each in replicas)

    since_ms, backup = int(1000 * time.time()), rig.folder / "after-a-cut.zip"
    rig.isolate("hub-2")
    with ThreadPoolExecutor(24) as threads:
        given = set(threads.map(ask, range(20_000))) - {None}
        rig.isolate("hub-2", mode="thin")
        assert given and until(is_linked)
        reading = threads.submit(listed, rig, "hub-2", since_ms)
        done = command("hub", "backup", rig.processes["hub-2"]["config"], backup, check=False)
    names, is_doubted = reading.result()
    lacking = len(given - names)
    expect("U4 its list is whole, or says so", is_doubted or not lacking, [lacking, is_doubted])
    has_warned = done.returncode or "warning" in done.stderr
    held = b"" if done.returncode else restored(rig, backup)
    lacking = sum(name.encode() not in held for name in given)
    expect("K2 its backup is whole, or says so", has_warned or not lacking, [lacking, done.stderr])


def a_caught_node_and_restarted_hubs(rig):
    """It has changed on one case in 100, so that a fresh sample of replays often passes it."""
    node, cases = rig.nodes[0], read(rig.workload / "calibration.jsonl")[:600:100]

    def counts_at(hub):
        body = {"question": rig.heldout[0]["question"], "trace": True}
        return node in rig.call(hub, "/v1/answers", body)[1].get("trace", {}).get("support", ())

    def catcher():
        return next((hub for hub in rig.hubs if f"{node}: it no longer" in rig.log(hub)), None)

    calibrated(rig, 600)
    rig.settle()
    assert all(until(lambda hub=hub: counts_at(hub)) for hub in rig.hubs)
    script, back = rig.data(node) / "script.json", []
    script.write_text(json.dumps({"drifted_on": [each["question"] for each in cases]}))
    try:
        for _ in range(30):  # each start has more replays than a minute's running
            rig.kill([node])
            rig.start([node])
            if hub := until(catcher, 8):
                break
        assert hub, "it was never caught"
        first = served(rig)["number"]
        for step in ("restart", "restart", "wipe", "restart", "restart"):
            rig.kill([hub])
            if step == "wipe":
                rig.lose_disk(hub)
            rig.start([hub])
            rig.settle(calibrated=False)
            # In a later epoch, the hubs have scored it again.
            back += [step] * (until(lambda: counts_at(hub), 4) and served(rig)["number"] == first)
    finally:
        script.write_text("{}")
    expect("B8 C7 it stays out", not back, [back, first, served(rig)["number"]])


def node_restarts_beside_a_lone_replica(rig):
    def answers():
        body = {"question": rig.heldout[0]["question"]}
        return any(rig.call("hub-0", "/v1/answers", body)[0] == 200 for _ in range(5))

    def is_linked(name):
        nodes = rig.call("hub-0", "/v1/status")[1].get("nodes", ())
        return any(each["name"] == name and each["connected"] for each in nodes)

    rig.kill(["hub-1", "hub-2"])
    assert until(answers)
    time.sleep(3)
    most = len(rig.nodes) - 2 * served(rig, "hub-0")["budget"] - 1
    outcomes, leaves = [], []
    for name in rig.nodes[::-1][: most + 2]:
        leaves.append(not rig.operate("member", "may-stop", name, "--wait", 5).returncode)
        rig.kill([name])
        time.sleep(0.5)
        outcomes.append(answers())
        rig.start([name])
        until(lambda name=name: is_linked(name), 15)
    rig.start(["hub-1", "hub-2"])
    is_true = any(leaves) and (True, False) not in zip(leaves, outcomes, strict=True)
    expect("M4 `may-stop` says yes to no outage", is_true, [leaves, outcomes])
    expect("G10 it answers through all the promised restarts", all(outcomes[:most]), outcomes)


def a_replica_with_another_secret(rig):
    token, secret = rig.issue("leaver"), rig.cluster / "kits/hub-2/secret"
    rig.kill(["hub-2"])
    secret.write_bytes((right := secret.read_bytes()) + b"\n")
    rig.start(["hub-2"])
    until(lambda: rig.call("hub-2", "/v1/status")[1].get("voting"), 10)
    rig.kill(["hub-2"])
    done = rig.operate("token", "revoke", "leaver")
    rig.kill(["hub-0", "hub-1"])
    rig.start(["hub-2"])
    body = {"question": rig.heldout[0]["question"]}
    is_served = until(lambda: rig.call("hub-2", "/v1/answers", body, token=token)[0] == 200, 15)
    rig.kill(["hub-2"])
    secret.write_bytes(right)
    rig.start(rig.hubs)
    expect("T1 it serves no revoked token", not done.returncode and not is_served, done.stderr)


def odd_signing_request(name):
    """Its name is tagged as a string of bits."""

    def der(tag, body):
        return bytes([tag, len(body)] if len(body) < 128 else [tag, 0x81, len(body)]) + body

    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    sound = x509.CertificateSigningRequestBuilder().subject_name(subject).sign(key, hashes.SHA256())
    body = sound.tbs_certrequest_bytes.replace(der(12, name.encode()), der(3, name.encode()), 1)
    signature = der(3, b"\0" + key.sign(body, ec.ECDSA(hashes.SHA256())))
    text = base64.encodebytes(der(48, body + ECDSA_WITH_SHA256 + signature))
    return b"-----BEGIN CERTIFICATE REQUEST-----\n%b-----END CERTIFICATE REQUEST-----\n" % text


def an_odd_request_to_every_replica(rig):
    """Last, since its node is then revoked."""
    kit = rig.cluster / "kits" / (node := rig.nodes[-1])
    context = ssl.create_default_context(cafile=kit / "authority.crt")
    context.check_hostname = False
    context.load_cert_chain(kit / "tls.crt", kit / "tls.key")
    context.set_alpn_protocols(["concordance-apply"])
    values = {"protocol": 1, "version": __version__}, [[1, odd_signing_request(node)]]
    data = b"".join(len(each).to_bytes(4) + each for each in map(msgspec.msgpack.encode, values))
    for whose in ("a member's", "a revoked node's"):
        for hub in rig.hubs:
            address = tomllib.loads(Path(rig.processes[hub]["config"]).read_text())["link_listen"]
            plain = socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2])), 10)
            with contextlib.suppress(OSError), context.wrap_socket(plain) as link:
                link.sendall(data)
                time.sleep(0.5)
        time.sleep(12)
        ended = [hub for hub in rig.hubs if states(rig.pids[hub]) <= {"Z"}]
        expect(f"DR18 J4 {whose} request ends no hub", not ended, ended)
        rig.start(ended)
        rig.settle()
        if node not in rig.liars:
            assert not rig.operate("member", "revoke", node, "--consortium", rig.cluster).returncode
            rig.liars.append(node)


CASES = [
    a_stray_reply,
    a_revert_past_a_muted_newcomer,
    a_revert_that_comes_late,
    a_calibration_that_was_never_saved,
    two_prunings_at_once,
    reading_just_after_a_cut,
    node_restarts_beside_a_lone_replica,
    a_replica_with_another_secret,
    a_caught_node_and_restarted_hubs,
    an_odd_request_to_every_replica,
]

if __name__ == "__main__":
    seed = int([*sys.argv, 0][1])
    with Consortium(["--hospitals", 10, "--documents", 1200], seed=seed, relays=True) as rig:
        rig.heldout, scripted = read(rig.workload / "heldout.jsonl"), rig.nodes[:1]
        rig.kill(scripted + rig.hubs)
        for hub in rig.hubs:
            rig.configure(hub, lambda config: config.update(bridge_s=BRIDGE_S))
        rig.configure(
            *scripted, lambda c: c["scorer"].update(factory="tests.faults.scorers:Scripted")
        )
        rig.start(scripted + rig.hubs)
        rig.settle(calibrated=False)
        calibrated(rig, CASES_AT_FIRST)
        rig.settle()
        with Traffic(rig) as traffic:
            traffic.revoke("hub-0", "stolen", rig.issue("stolen", role="admin"))
            for case in [e for e in CASES if e.__name__ in sys.argv[2:] or not sys.argv[2:]]:
                traffic.phase = case.__name__
                print(case.__name__, flush=True)
                try:
                    case(rig)
                except Exception:
                    expect("its set-up", False, traceback.format_exc()[-600:])
                rig.heal()
                rig.start([name for name in rig.processes if name not in rig.pids])
                expect("G3 the hubs recover", rig.settle(), rig.events[-1].get("said"))
        traffic.check()
    print(f"{len(FAILED)} cases failed")
    sys.exit(bool(FAILED))
