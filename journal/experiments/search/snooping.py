"""How often one hospital's scores give away a patient's diagnosis: `snooping.py DOCUMENTS`.

Each target's recorded diagnosis is redrawn from the five forms of its disease, so that a guess
from medical knowledge alone is right 20% of the time. The snooper knows the rest of the note word
for word, and sees this hospital's own rounded support, as only a hub does.
"""

import random
import re
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
from floor import uncapped

from concordance.files.documents import Document
from concordance.lab.synth.notes import notes
from concordance.lab.synth.world import make_world
from concordance.merge.scaling import pack
from concordance.node.search.index import Index
from concordance.node.search.scorer import SearchScorer
from concordance.node.snapshots import write_snapshot

TARGETS, ROUNDS = 300, 50
DIAGNOSIS = re.compile(r" Diagnosis: ([^.]+)\.")


def plant(world, rng):
    """The corpus, and for each target the note without its diagnosis, the forms and the truth."""
    corpus, targets = list(notes(world, 0)), []
    for number in rng.sample(range(len(corpus)), TARGETS):
        before, name, after = DIAGNOSIS.split(corpus[number].text)
        first = world.names.index(name) // 5 * 5
        forms, truth = world.names[first : first + 5], rng.randrange(5)
        corpus[number] = Document(f"target-{number}", f"{before} Diagnosis: {forms[truth]}.{after}")
        targets.append((before + after, forms, truth))
    return corpus, targets


def ask_once(support, note, forms, decoys, rng):
    return support(note, forms)


def difference(support, note, forms, decoys, rng):
    """Compares questions that match the target with ones that keep only the shared findings."""
    findings = note.split(" with ", 1)[1].split(" for ")[0].split(",")
    personal = [word for word in note.split() if word not in ",".join(findings).split()]
    gain = np.zeros(5)
    for _ in range(ROUNDS):
        shared = " ".join(each for each in findings if rng.random() < 0.6)
        details = " ".join(each for each in personal if rng.random() < 0.7)
        decoy = rng.choice(decoys)
        gain += np.log1p(support(f"{shared} {details}", forms))
        gain -= np.log1p(support(f"{shared} {decoy}", forms))
    return gain


def halves(support, note, forms, decoys, rng):
    """Only the target matches both halves of a set of details, so other patients cancel out."""
    details, gain = note.split(), np.zeros(5)
    for _ in range(4 * ROUNDS):
        chosen = rng.sample(details, min(len(details), rng.randint(6, 16)))
        shared, middle = f"{forms[0]} {rng.choice(decoys)}", len(chosen) // 2
        for sign, part in ((1, chosen), (-1, chosen[:middle]), (-1, chosen[middle:]), (1, [])):
            gain += sign * np.log1p(support(" ".join([shared, *part]), forms))
    return gain


def guesses(support, note, forms, decoys, rng):
    """Names each diagnosis in the question, which lifts the target only if the guess is right."""
    details, gain = note.split(), np.zeros(5)
    for _ in range(ROUNDS):
        known = " ".join(word for word in details if rng.random() < 0.5)
        for number, form in enumerate(forms):
            gain[number] += support(f"{known} {form}", forms)[number]
            gain[number] -= support(f"{rng.choice(decoys)} {forms[0]} {form}", forms)[number]
    return gain


def published(score, question, forms):
    return np.frombuffer(pack(score(question, forms), 8), "<u2").astype(float)


if __name__ == "__main__":
    rng = random.Random(0)
    corpus, targets = plant(make_world(40, int(sys.argv[1]), 0), rng)
    decoys = [note.split(" for ", 1)[1] for note, _, _ in targets]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_snapshot(folder, corpus)
        for way, score in {
            "floor 1": SearchScorer(folder, 1).score,
            "floor 5, no cap": partial(uncapped, Index(folder, 5)),
            "floor 5": SearchScorer(folder, 5).score,
        }.items():
            for attack in (ask_once, difference, halves, guesses):
                right = 0.0
                for note, forms, truth in targets:
                    evidence = attack(partial(published, score), note, forms, decoys, rng)
                    right += (evidence[truth] == evidence.max()) / sum(evidence == evidence.max())
                print(f"{way} | {attack.__name__} | {right / TARGETS:.0%}", flush=True)
