"""The lengths that lost, in the cohorts' benchmark. It takes that benchmark's arguments.

python journal/experiments/scored-lengths/measures.py present|all WORKLOAD SCORES --no-pooled
"""

import runpy
import sys

from concordance.epoch import shapes

WHICH = {"all": 0, "present": 1}[sys.argv.pop(1)]


def different_words(packing: bytes) -> int:
    return len(shapes.Scored("text", 0, packing).terms()[WHICH])


shapes._length_of = different_words
runpy.run_path("benchmarks/cohorts.py", run_name="__main__")
