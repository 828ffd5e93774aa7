"""Made-up replies of the usual sizes: 93 bytes from each of 40 nodes, or 771 from each of 250."""

import random
import struct


def made_up(nodes, count):
    draw, (named, conditions) = random.Random(0), (31, 1_000) if nodes == 40 else (257, 5_000)

    def reply(likely):
        places = sorted(draw.sample(likely, named))
        return b"".join(struct.pack("<HB", at, draw.randrange(80)) for at in places)

    pools = (draw.sample(range(conditions), 2 * named) for _ in range(count))
    return [[reply(pool) for _ in range(nodes)] for pool in pools]
