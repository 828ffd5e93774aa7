"""benchmarks/national.py, with other gaps between sends in turn, and no changes of epoch."""

import sys
from functools import partial

from variants import turn, up

# isort: split
import national


def offer_all(cluster, options, usual=national.offer_all):
    for longest_s in 0.018, 0.018, 0.010, 0.026:
        turn(cluster, {"_LONGEST_S": longest_s})
        national.offer(cluster, options, options.rates[-1])
        print(longest_s, turn(cluster, {}))
    usual(cluster, options)
    sys.exit()


national.start, national.offer_all = partial(up, plain_up=national.start), offer_all
national.main()
