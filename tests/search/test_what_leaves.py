"""Stands in for a hub, and reads every byte that a real node sends it."""

import re
import socket
import time
from contextlib import contextmanager

import msgspec

from concordance import __version__
from concordance.merge.levels import entries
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


@contextmanager
def asked(cluster, questions, reach):
    """Starts the node and asks it these. Gives the messages that it sends."""
    context = Credentials(cluster.config("hub-0").tls).server
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        cluster.route(NODE, "hub-0", f"127.0.0.1:{listener.getsockname()[1]}")
        cluster.restart(NODE, wait=False)
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            link.settimeout(60)
            batch = Questions(
                CALIBRATION, "", 0, 60_000, msgspec.Raw(encode(questions)), reach=reach
            )
            link.sendall(frame(encode(Hello(PROTOCOL, __version__))))
            link.sendall(frame(encode([batch])))
            yield untyped_messages(link)


def test_only_rounded_scores_a_fingerprint_and_its_date_leave_a_node(tmp_path, make_cluster):
    corpus = tmp_path / "notes.csv"
    rows = [
        f"note-{n},Quill has a fever. {'flu' if n < 8 else 'gout'},quill-{n}" for n in range(13)
    ]
    corpus.write_text("\n".join(["id,text,patient", *rows]))
    cluster = make_cluster(start=False)
    cluster.configure(NODE, corpus=corpus, min_patients=5, support_step=8)
    began_s = int(time.time())
    with asked(cluster, [Question(7, "fever", ["flu", "gout", "mumps"])], 160) as sent:
        hello, standing, reply = next(sent), next(sent), next(sent)
        cluster.stop(NODE)
        [farewell] = sent
    assert hello == {"protocol": PROTOCOL, "version": __version__}
    fingerprint = standing[3][0]
    [manifest] = cluster.config(NODE).data_dir.glob("snapshots/*/snapshot.json")
    # Its notes do not lag, it has excluded nobody, and its scorer has no other records.
    snapshot = [fingerprint, manifest.stat().st_mtime_ns // 10**9, False, False, 0, 0, True]
    *stated, process, is_preparing, paired_hubs, keeps_record, withdrawn, clock_s = standing[:-1]
    assert stated == [STANDING, None, False, [fingerprint], [], True, [snapshot], True, False]
    assert (len(process), is_preparing, paired_hubs) == (16, False, [])
    assert (keeps_record, withdrawn) == (True, "")
    assert standing[-1] is farewell[-1] is cluster.config(NODE).gives_counts
    assert farewell[:-2] == [*standing[:3], [], *standing[4:-2]]
    assert began_s <= clock_s <= farewell[-2] <= time.time()
    assert re.fullmatch("[0-9a-f]{32}", fingerprint)
    named = dict(entries(reply.pop()))
    assert reply == [REPLY, 7, False]
    assert named.keys() <= {0, 1, 2} and max(named[0], named[1]) < named.get(2, 255)
    assert not re.search("(?i)quill|fever", cluster.processes[NODE].log.read_text())
    with asked(cluster, [], 160) as sent:  # the same notes now give another mark
        again = [next(sent), next(sent)][1][len(stated)]
    # No part of it is fixed. Chance makes 8 bytes agree once in 10**15 runs.
    assert sum(a == b for a, b in zip(process, again, strict=True)) < 8
