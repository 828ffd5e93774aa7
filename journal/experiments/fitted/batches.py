"""The snooper with two snapshots, if new patients were admitted only in batches.

Each target arrives with other targets, whose diagnoses were redrawn too. The same targets are
attacked at every size of batch. Run it from the project's root, with `PYTHONPATH=benchmarks`.
"""

from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import snooping

OPTIONS = Namespace(documents=4000, hospitals=40, min_patients=5, scorer=snooping.BUILT_IN_SCORER)
BATCHES, TARGETS = (1, 5, 25, 100, 300), 50


def attacked(now, then, target, batch):
    probes, forms = ["", target.note, *target.forms, *target.probes], target.forms
    changes = np.array([now.lift(each, forms) - then.lift(each, forms) for each in probes])
    changes -= np.median(changes, axis=1, keepdims=True)
    has_fellow = any(each.forms == forms for each in batch if each is not target)
    guesses = abs(changes).sum(axis=0), changes.sum(axis=0)
    return [*(snooping.credit(each, target.truth) for each in guesses), has_fellow]


def credits(number):
    corpus, targets = snooping.plant(OPTIONS, number)
    now, rows = snooping.Hospital(corpus, OPTIONS), []
    for size in BATCHES:
        for first in range(0, TARGETS, size):
            batch = targets[first : first + size]
            late = {each.number for each in batch}
            earlier = [note for at, note in enumerate(corpus) if at not in late]
            then = snooping.Hospital(earlier, OPTIONS)
            rows += [attacked(now, then, each, batch) for each in batch[:TARGETS]]
    return np.reshape(rows, (len(BATCHES), TARGETS, -1))


with ProcessPoolExecutor(2) as pool:
    found = np.concatenate(list(pool.map(credits, range(OPTIONS.hospitals))), axis=1)
print("batch | patients | by any change | its loss from a batch of 1 | by gains | had a fellow")
for size, rows in zip(BATCHES, found, strict=True):
    loss = found[0, :, 0] - rows[:, 0]
    moved, gained, fellows = rows.mean(axis=0)
    paired = f"{loss.mean():.1%} ± {loss.std() / len(loss) ** 0.5:.1%}"
    print(f"{size} | {len(rows):,} | {moved:.1%} | {paired} | {gained:.1%} | {fellows:.1%}")
