"""The slowest of 1,000 new sockets, in a process with a thread. With an argument, room is made."""

import socket
import sys
import threading
import time

from concordance.wire.service import raise_descriptor_limit

if sys.argv[1:]:
    raise_descriptor_limit()
threading.Thread(target=time.sleep, args=[60], daemon=True).start()
kept, took = [], []
for _ in range(1_000):
    began_s = time.monotonic()
    kept.append(socket.socket())
    took.append((round(1000 * (time.monotonic() - began_s), 1), kept[-1].fileno()))
print("ms, and the descriptor:", sorted(took)[-4:])
