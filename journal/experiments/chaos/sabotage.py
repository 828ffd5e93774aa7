"""Runs `chaos` against a copy of the source with one fault put in. Runs at commit 4046aad.

python journal/experiments/chaos/sabotage.py FAULT SCRATCH [chaos options]
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import concordance

FAULTS = {
    "no-spare": [
        (
            "merge/rule.py",
            "spare_used = min(self._spare, len(silent) - len(credited))",
            "spare_used = 0",
        ),
    ],
    "failed-is-absent": [
        ("hub/nodes/tally.py", "sorted(self.unfinished_seats())", "[]"),
    ],
    "refuse-when-slow": [
        (
            "hub/answering/answerer.py",
            "        responses = tally.responses()\n",
            "        if tally.settled_ms > 250:\n            raise _overloaded()\n"
            "        responses = tally.responses()\n",
        ),
    ],
    "trust-own-disk": [
        ("hub/orders/pins.py", "return self.shown > self._orders.mark", "return False"),
        (
            "hub/access.py",
            "return self._pins.may_ask and self._pins.shown <= max(self._orders.mark, self._lost)",
            "return self._pins.may_ask",
        ),
        ("hub/orders/pins.py", "self.may_ask = False", "self.may_ask = True"),
    ],
}

fault, scratch, *options = sys.argv[1:]
package = Path(scratch, "src", "concordance")
shutil.copytree(Path(concordance.__file__).parent, package)
for name, old, new in FAULTS[fault]:
    text = (package / name).read_text()
    assert text.count(old) == 1, (name, old)
    (package / name).write_text(text.replace(old, new))
command = [sys.executable, "-P", "-m", "concordance", "chaos", Path(scratch, "run"), *options]
sys.exit(subprocess.call(command, env={**os.environ, "PYTHONPATH": str(package.parent.resolve())}))
