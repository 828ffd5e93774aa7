"""Usage: full_store.py FOLDER [COUNT]. What a hub's confirmations cost at their limit.

With COUNT it confirms so many answers, each in an entry of its own. Without, it opens the folder.
"""

import resource
import sys
import time
from pathlib import Path

from concordance.hub.ledger.core import Command, Ledger
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order

VALUE = '["ward",{"text":"condition of some sort","id":"1234"},true,null,false]'
folder, began_s = Path(sys.argv[1]), time.monotonic()
ledger = Ledger("only", ["only"], "run", held := StandingOrders(folder))
ledger.step()
print(f"opened in {time.monotonic() - began_s:.1f} s")
for number in range(int(sys.argv[2]) if sys.argv[2:] else 0):
    ledger.waiting = [Command("request", {f"confirmed/hub-0-1799000000000-{number:016x}": VALUE})]
    ledger.reserve(time.time_ns() // 1000)
    while ledger.has_work:
        ledger.receive("only", ledger.reply(ledger.ask()))
    if number % 10_000 == 9_999:
        held.write(*held.unwritten())
print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")
held.merge({f"confirmed/{next(iter(held.of('confirmed')))}x": Order(HIGHEST_VERSION, None)})
if not sys.argv[2:]:
    began_s = time.monotonic()
    held.write(*held.unwritten())
    print(
        f"an erasure {time.monotonic() - began_s:.1f} s, {(folder / FILE).stat().st_size:,} bytes"
    )
