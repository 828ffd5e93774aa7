"""Answers a second when seven nodes share one embedding server, and are asked more than it can do.

    python -m benchmarks.model_overload FOLDER

It needs what examples/small_models.py does. Rates are multiples of the capacity that the
calibration reports. Questions are sent on schedule, whatever became of the earlier ones.
"""

import argparse
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from concordance import ConcordanceError
from examples.hidden_instructions import NAMES, calibrated, cases, consortium
from examples.small_models import serving


def outcome_of(client, case) -> str:
    try:
        client.ask(case.question, NAMES)
    except ConcordanceError as error:
        return type(error).__name__
    return "answered"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--deadline-ms", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=20)
    options, dice = parser.parse_args(), random.Random(0)
    with (
        serving("embeddings", options.folder) as embeddings,
        consortium({"embeddings": embeddings}, dice) as client,
        ThreadPoolExecutor(512) as threads,
    ):
        report = calibrated(client, cases(dice, 300), deadline_ms=options.deadline_ms)
        print(f"{report.needed_ms} ms are needed, and capacity is {report.capacity_per_s}.")
        for times in (0.5, 1, 4):
            rate_per_s, began_s, sent = times * report.capacity_per_s, time.monotonic(), []
            for number, case in enumerate(cases(dice, int(rate_per_s * options.seconds))):
                time.sleep(max(began_s + number / rate_per_s - time.monotonic(), 0))
                sent.append(threads.submit(outcome_of, client, case))
            counts = Counter(each.result() for each in sent)
            share = counts["answered"] / (time.monotonic() - began_s) / report.capacity_per_s
            print(f"At {times} times that, {share:.0%} of it was answered: {dict(counts)}")


if __name__ == "__main__":
    main()
