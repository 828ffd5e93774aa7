"""Two more views of the snooper with two snapshots. Run it as `batches.py` is run.

If patients waited for others with their own diagnosis, a snapshot would change only for the one who
completes a batch, and would then give that one away. So counting says what the snooper learns.
The second view is a patient who was there already, and whose note gains its diagnosis.
"""

from argparse import Namespace
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import snooping

from concordance.files.documents import Document

OPTIONS = Namespace(documents=4000, hospitals=40, min_patients=5, scorer=snooping.BUILT_IN_SCORER)
CHANGED = 25
ADMITTED = {
    "every 5": lambda count: count // 5 * 5,
    "every 10": lambda count: count // 10 * 10,
    "5, 10, 20, 40": lambda count: count >= 5 and 5 << (count // 5).bit_length() - 1,
}


def attack(number):
    corpus, targets = snooping.plant(OPTIONS, number)
    patients = defaultdict(set)
    for note in corpus:
        patients[snooping.DIAGNOSIS.search(note.text)[1]].add(note.patient)
    counts = [len(patients[each.forms[each.truth]]) for each in targets]
    now, changed = snooping.Hospital(corpus, OPTIONS), []
    for target in targets[:CHANGED]:
        earlier, note = corpus.copy(), corpus[target.number]
        earlier[target.number] = Document(note.id, target.note, note.patient)
        then, forms = snooping.Hospital(earlier, OPTIONS), target.forms
        probes = ["", target.note, *forms, *target.probes]
        moves = np.array([now.lift(each, forms) - then.lift(each, forms) for each in probes])
        moves = abs(moves - np.median(moves, axis=1, keepdims=True)).sum(axis=0)
        changed.append(snooping.credit(moves, target.truth))
    return counts, list(map(len, patients.values())), changed


with ProcessPoolExecutor(2) as pool:
    found = list(pool.map(attack, range(OPTIONS.hospitals)))
counts, groups, changed = ([n for each in found for n in each[at]] for at in range(3))
print(f"a changed note | {len(changed):,} patients | {np.mean(changed):.1%}")
print("admitted | patients | complete a batch | guessed | of all patients, waiting")
for label, admitted in ADMITTED.items():
    tips = np.mean([admitted(count) > admitted(count - 1) for count in counts])
    waiting = 1 - sum(map(admitted, groups)) / sum(groups)
    print(f"{label} | {len(counts):,} | {tips:.1%} | {0.2 + 0.8 * tips:.1%} | {waiting:.1%}")
