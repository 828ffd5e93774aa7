# Checks of the flood and of rounding had been loosened

**Found by** the review that opened the round. The product passed each check once it was strict again.

**Floods.** Both tests had required that a flood doubles the sets, and asked less once the cap came. With no cap they require
doubling again, and so does a cap of 1/8. Under lower caps no flood can: the best that exact prices allow is 6.67 from 3.95 offline,
and 6.13 from 4.32 in the live open epoch. The offline flood must now equal that best, and the live one must reach 95% of it, computed
from the epoch's calibration and the nodes' traces. It reached all of it.

**Rounding.** `tests/search/test_what_leaves.py` asks a real node 100 questions with no rounding, and again with the default. Every
value on the link must be rounded exactly as privacy.md says, and each of the four steps must have occurred.
