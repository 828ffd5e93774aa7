"""The design that lost: a summary holds a digest of the replies, and nodes' records hold the rest.

    python digests.py FOLDER    shows what `explain` could then do, at 40 and at 250 nodes

One digest of all the replies could name no withholder, and could check none of the others without
that one. So there is a tag for each member. Tags are keyed, which lets them be 4 bytes: a liar that
wants to swap its reply gets one blind guess in 4 billion.
"""

import hashlib
import random
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace

TAG_BYTES, MISSING = 4, bytes(4)
SAMPLED = 0.01  # the share of answers whose replies are still copied


def tags_of(key, answer_id, replies):
    keyed, tags = hashlib.blake2b(answer_id.encode(), key=key, digest_size=TAG_BYTES), []
    for reply in replies:
        (each := keyed.copy()).update(reply or b"")
        tags.append(MISSING if reply is None else each.digest())
    return b"".join(tags)


def install():
    """The second hub gets the entry with tags in place of its replies. The first keeps both."""
    from concordance.hub.audit import copies
    from concordance.hub.audit.record import Audit

    add, frames_of, thin = Audit.add, copies.frames_of, {}

    def add_with_tags(audit, entry, *rest):
        if random.random() >= SAMPLED:
            tags = tags_of(b"secret", entry.answer_id, entry.replies)
            thin[entry.answer_id] = msgspec.msgpack.encode(replace(entry, replies=[tags]))
            if len(thin) > 5_000:
                del thin[next(iter(thin))]
        add(audit, entry, *rest)

    def thin_frames(pending, last):
        thinned = ((c, replace(e, entry=thin.get(e.answer_id, e.entry))) for c, e in pending)
        return frames_of(thinned, last)

    Audit.add, copies.frames_of = add_with_tags, thin_frames


def reply_in(folder, hub, question_id, time_s):
    """What an honest node would answer, from its own record."""
    from concordance.node.record.entries import Asked
    from concordance.node.record.files import entries_in, files_in

    for path in reversed(files_in(folder)):
        for each in entries_in(path, time_s - 90, print, time_s + 90):
            if isinstance(each, Asked) and each.hub == hub and question_id in each.ids:
                return each.sent[each.ids.index(question_id)]
    return None


def checked(key, answer_id, tags, given):
    """The replies that are as they were, and the seats of those who withheld or changed theirs."""
    now, replies, withheld = tags_of(key, answer_id, given), [], []
    for seat, reply in enumerate(given):
        part = slice(seat * TAG_BYTES, (seat + 1) * TAG_BYTES)
        is_same = tags[part] == now[part]
        replies.append(reply if is_same else None)
        if not is_same and tags[part] != MISSING:
            withheld.append(seat)
    return replies, withheld


def main(folder):
    from replies import made_up

    from concordance.node.record.entries import Asked
    from concordance.node.record.files import RecordFiles, files_in

    for nodes in 40, 250:
        (replies,), lines = made_up(nodes, 1), 300 * 600
        files, seal = RecordFiles(folder / str(nodes), 1 << 30), bytes(80)
        for id in range(lines):  # ten minutes of one node's record
            asked = Asked(id / 300, "hub-0", 1, 80, 0, [id], [200], [[]], [replies[0]], [seal])
            files.append([(asked.time_s, msgspec.msgpack.encode(asked))], ())
        each_bytes = sum(e.stat().st_size for e in files_in(folder / str(nodes))) / lines
        own = reply_in(folder / str(nodes), "hub-0", 1_000, 1_000 / 300)
        tags = tags_of(b"secret", "id", replies)
        given = [own, None, replies[2][3:], *replies[3:]]
        back, withheld = checked(b"secret", "id", tags, given)
        assert withheld == [1, 2] and back == [replies[0], None, None, *replies[3:]]
        print(
            f"{nodes} nodes: {len(tags)} bytes of tags; a node's 1 GiB reaches back "
            f"{(1 << 30) / each_bytes / 300 / 3600:.1f} h; named as withholding: seats {withheld}"
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
