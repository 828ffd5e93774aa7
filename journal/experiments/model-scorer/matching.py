"""Stronger attacks, and the design that they led to: `matching.py numbers|words|sizes WORKLOAD`.

The model is public, so a snooper who knows a note can work out its likeness to any question. It
then looks for that very number in the replies. Against shared words, it is told the words outright.
"""

import random
import re
import sys
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path

import designs
import numpy as np
from designs import FORM, LABEL, embed, lines
from sklearn.ensemble import HistGradientBoostingClassifier

from concordance.node.plugins import Document, PrivacyFloor

FINEST = 0.0016  # the cosine that one step of support stands for, at a sharpness of 20


@cache
def words(text):
    return set(re.findall(r"[\w'-]+", text.lower()))


def by_condition(notes):
    patients = defaultdict(dict)
    for note in notes:
        if label := LABEL.search(note["text"]):
            patients[label[1] or label[2]][note.get("patient") or note["id"]] = note["text"]
    return patients


def shared(texts, floor):
    counts = Counter(word for text in texts for word in words(text))
    return sorted(word for word, count in counts.items() if count >= floor)


def cosines(design, floor, notes, names, asked):
    patients, usual = by_condition(notes), Counter(w for n in notes for w in words(n["text"]))
    columns = []
    for name in names:
        found = [word for word in shared(patients[name].values(), floor) if word not in words(name)]
        found = [word for word in found if usual[word] < len(notes) / 2]
        if design == "name and words":
            vector = embed(" ".join([name, *found]))
        else:  # the words' own vectors, added to the name's
            vector = embed(name) + (0.5 * embed(" ".join(found)) if found else 0)
        columns.append(asked @ (vector / np.linalg.norm(vector)))
    return np.array(columns).T


def planted(path, forms, count):
    rng, notes, targets = random.Random(path.name), lines(path), []
    for at in rng.sample(range(len(notes)), count):
        label = LABEL.search(text := notes[at]["text"])
        if label and len(five := forms[FORM.sub("", label[1])]) == 5:
            guesses = [text.replace(label[0], f" Diagnosis: {form}.") for form in five]
            targets.append((guesses, five, truth := rng.randrange(5)))
            notes[at] = {"id": f"target-{at}", "text": guesses[truth]}
    return notes, targets


def credit(evidence, truth):
    best = evidence == evidence.max()
    return best[truth] / best.sum()


def typical(texts, usual, total, share, lift):
    counts = Counter(word for text in texts for word in words(text))
    least = max(5, share * len(texts))
    return {
        w for w, n in counts.items() if n >= least and n / len(texts) >= lift * usual[w] / total
    }


def forms_in(folder):
    forms = defaultdict(list)
    for name in sorted({c for row in lines(folder / "heldout.jsonl") for c in row["candidates"]}):
        forms[FORM.sub("", name)].append(name)
    return forms


def told_the_words(folder):
    """It also lists each form with the words around it, which selects a smaller group."""
    forms, rows, truths = forms_in(folder), defaultdict(list), []
    for path in sorted(folder.glob("hospital-*.jsonl")):
        notes, targets = planted(path, forms, 300)
        patients, usual = by_condition(notes), Counter(w for n in notes for w in words(n["text"]))
        floor = PrivacyFloor([Document(**note) for note in notes], 5, lambda d: words(d.text))
        numbers = {note["text"]: number for number, note in enumerate(notes)}
        for guesses, five, truth in targets:
            for rule in [(0, 0), (0, 5), (0.3, 5), (0.5, 10), "shipped"]:
                row = []
                for guess, form in zip(guesses, five, strict=True):
                    before, _, after = guess.partition(f"Diagnosis: {form}.")
                    row.append([])
                    for phrase in ("", f"{form}.{after[:12]}", f"{before[-12:]}Diagnosis: {form}"):
                        texts = [text for text in patients[form].values() if phrase in text]
                        if rule == "shipped":
                            found = set(floor.typical(map(numbers.get, texts)))
                        else:
                            found = typical(texts, usual, len(notes), *rule)
                        found -= words(f"{form} {phrase}")
                        rare = [np.log(len(notes) / usual[word]) for word in words(guess) & found]
                        row[-1] += [len(found), len(rare), sum(rare), max(rare, default=0)]
                rows[rule].append(np.hstack([row, row - np.mean(row, 0)]))
            truths.append(truth)
    for rule, each in rows.items():
        each, half = np.array(each), len(each) // 2
        model = HistGradientBoostingClassifier(max_depth=4, learning_rate=0.05)
        model.fit(np.concatenate(each[:half]), np.eye(5)[truths[:half]].ravel())
        odds = model.decision_function(np.concatenate(each[half:])).reshape(-1, 5)
        guessed = np.mean(list(map(credit, odds, truths[half:])))
        print(f"least share and lift {rule}: {guessed:.1%} of {len(odds)}")


def exact_numbers(folder):
    forms, corpora = forms_in(folder), sorted(folder.glob("hospital-*.jsonl"))
    notes, targets = planted(corpora[0], forms, 300)
    patients, results = by_condition(notes), defaultdict(list)
    asked = np.array([embed(note["text"]) for note in lines(corpora[1])[:800]])
    for guesses, five, truth in targets:
        for step in (FINEST, 0.02, 0.05):
            evidence = np.zeros(5)
            for place, (guess, form) in enumerate(zip(guesses, five, strict=True)):
                if len(texts := patients[form].values()) >= 5:
                    fifth = np.sort(asked @ np.array(list(map(embed, texts))).T)[:, -5] // step
                    gaps = fifth - asked @ embed(guess) // step
                    evidence[place] = 2 * (gaps == 0).sum() - (np.abs(gaps) == 1).sum()
            results[step].append(credit(evidence, truth))
    for step, credits in results.items():
        print(f"fifth best, in steps of {step}: {np.mean(credits):.1%} of {len(credits)}")


if __name__ == "__main__":
    designs.cosines = cosines
    designs.DESIGNS = [(d, f) for f in (5, 1) for d in ("name and words", "words apart")]
    {"numbers": exact_numbers, "words": told_the_words, "sizes": designs.sizes}[sys.argv[1]](
        Path(sys.argv[2])
    )
