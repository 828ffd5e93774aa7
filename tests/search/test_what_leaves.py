"""Stands in for a hub, and reads every byte that a real node sends it."""

import re
import socket
import struct

import msgspec

from concordance import __version__
from concordance.wire.frames import FrameReader, frame
from concordance.wire.messages import (
    CALIBRATION,
    MAX_NODE_FRAME_BYTES,
    PROTOCOL,
    Hello,
    Question,
    Questions,
)
from concordance.wire.tls import Credentials

NODE = "hospital-00"
STANDING, REPLY = 3, 4
encode = msgspec.msgpack.encode


def untyped_messages(link):
    """Decoded with no schema, so that an extra field can't be skipped."""
    reader = FrameReader(MAX_NODE_FRAME_BYTES)
    while data := link.recv(65536):
        for payload in map(msgspec.msgpack.decode, reader.feed(data)):
            yield from payload if isinstance(payload, list) else [payload]


def test_only_rounded_scores_a_fingerprint_and_its_date_leave_a_node(tmp_path, make_cluster):
    corpus = tmp_path / "notes.csv"
    rows = [
        f"note-{n},Quill has a fever. {'flu' if n < 8 else 'gout'},quill-{n}" for n in range(13)
    ]
    corpus.write_text("\n".join(["id,text,patient", *rows]))
    cluster = make_cluster(start=False)
    cluster.configure(NODE, corpus=corpus, min_patients=5, support_step=8)
    context = Credentials(cluster.config("hub-0").tls).server
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        cluster.route(NODE, "hub-0", f"127.0.0.1:{listener.getsockname()[1]}")
        cluster.restart(NODE, wait=False)
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            asked = msgspec.Raw(encode([Question(7, "fever", ["flu", "gout", "mumps"])]))
            link.sendall(frame(encode(Hello(PROTOCOL, __version__))))
            link.sendall(frame(encode([Questions(CALIBRATION, "", 0, 60_000, asked)])))
            sent = untyped_messages(link)
            hello, standing, reply = next(sent), next(sent), next(sent)
            cluster.stop(NODE)
            [farewell] = sent
    assert hello == {"protocol": PROTOCOL, "version": __version__}
    fingerprint = standing[3][0]
    [manifest] = cluster.config(NODE).data_dir.glob("snapshots/*/snapshot.json")
    snapshot = [fingerprint, manifest.stat().st_mtime_ns // 10**9, False]
    assert standing == [STANDING, None, False, [fingerprint], [], True, [snapshot], True, False]
    assert farewell == [*standing[:3], [], *standing[4:]]
    assert re.fullmatch("[0-9a-f]{32}", fingerprint)
    flu, gout, mumps = struct.unpack("<3H", reply.pop())
    assert reply == [REPLY, 7, False]
    assert min(flu, gout) > mumps
    assert flu % 8 == gout % 8 == 0
    assert not re.search("(?i)quill|fever", cluster.processes[NODE].log.read_text())
