"""How many planted surnames take a finding's meaning. Run from the root, with PYTHONPATH=."""

import random
import sys
import tempfile
from pathlib import Path

from concordance.files.documents import Document
from concordance.node.search import synonyms
from tests.search.corpora import scorer_of
from tests.search.test_blend import WORDS
from tests.search.test_fitting import features
from tests.search.test_synonyms import DISEASES, note

if sys.argv[1:]:
    synonyms._VOUCHED = float(sys.argv[1])
for ill, visits in (1, 4), (2, 1), (2, 4), (4, 4), (7, 4):
    taken = tried = 0
    for seed in range(1, 10):
        dice = random.Random(seed)
        notes = [Document(str(at), note(at % DISEASES, dice)) for at in range(6000)]
        families = {f"quill{chr(97 + e // 26)}{chr(97 + e % 26)}ton": e for e in range(20, 60)}
        for name, disease in families.items():
            for member in range(10):
                well = ["Routine vaccination.", "", note(dice.randrange(19), dice)][seed % 3]
                told = [note(disease, dice) for _ in range(visits)] if member < ill else [well]
                who = f"{name}{member}"
                notes += [Document(f"{who}-{at}", f"{name}. {e}", who) for at, e in enumerate(told)]
        with tempfile.TemporaryDirectory() as folder:
            lexicon = synonyms.learn_lexicon(scorer_of(Path(folder), notes)._index, 5)
        for name, disease in families.items():
            findings = [features(each, lexicon) for each in WORDS[8 * disease :][:8]]
            taken, tried = taken + (features(name, lexicon) in findings), tried + 1
    print(f"{ill} of 10 ill, {visits} visits: {taken} of {tried}")
