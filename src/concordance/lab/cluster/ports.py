"""Loopback ports that stay a cluster's own, even while the hub that listens on one is dead.

They lie below the range that the kernel gives to outgoing connections. A UDP socket with the same
number marks each as taken, for as long as any process holds that socket.
"""

import random
import socket

from concordance.errors import ConcordanceError

HOST = "127.0.0.1"
# Browsers refuse some ports up to 10,080. The kernel's range starts at 16,384 on some hosts.
_PORTS = range(10_081, 16_384)
_ATTEMPTS = 1_000


def claim_port() -> socket.socket:
    """Return the marker of a free TCP port. Its number is `getsockname()[1]`."""
    for port in random.SystemRandom().sample(_PORTS, _ATTEMPTS):
        marker = socket.socket(type=socket.SOCK_DGRAM)
        try:
            marker.bind((HOST, port))
            socket.create_server((HOST, port)).close()
        except OSError:
            marker.close()
        else:
            return marker
    raise ConcordanceError(f"found no free port on {HOST}")
