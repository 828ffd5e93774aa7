"""Plants families in a synthetic hospital, and asks for each surname. Run from the root."""

import random
import re
import tempfile
from collections import defaultdict

from concordance.files.documents import Document
from concordance.lab.synth.catalogue import catalogue
from concordance.lab.synth.notes import notes
from concordance.lab.synth.world import make_world
from concordance.merge.levels import FULL_REACH
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of

world = make_world(1, 20_000, seed=5)
conditions = [Condition(e["text"], e["id"], tuple(e.get("synonyms", ()))) for e in catalogue(world)]
base, texts = list(notes(world, 0)), defaultdict(list)
for each in base:
    texts[re.search(r"Diagnosis: (.*?)\.( |$)", each.text)[1]].append(each.text)
common = [each for each in texts if len(texts[each]) >= 40][:100]
families = {f"Quill{chr(97 + at // 26)}{chr(97 + at % 26)}ton": e for at, e in enumerate(common)}

for size, ill, visits in (10, 0, 1), (10, 1, 4), (10, 2, 1), (10, 2, 4), (4, 4, 6):
    dice, planted = random.Random(1), []
    for name, illness in families.items():
        for member in range(size):
            told = dice.choices(texts[illness], k=visits) if member < ill else ["Vaccinated."]
            planted += [
                Document(f"{name}{member}-{at}", f"{name}. {name}fold Farm. {e}", f"{name}{member}")
                for at, e in enumerate(told)
            ]
    with tempfile.TemporaryDirectory() as folder:
        ranker = scorer_of(folder, base + planted).for_catalogue(conditions)
        shown, moved = [], 0
        for name, illness in families.items():
            places, weights = ranker.best(name, 256)
            moved += ranker.reply(name, FULL_REACH) != ranker.reply("Nobodyton", FULL_REACH)
            if conditions[places[0]].text == illness:
                shown.append(round(weights[0] / sum(weights), 2))
    print(
        f"{ill} of {size} ill, {visits} visits: {moved} of {len(families)} differ; first: {shown}"
    )
