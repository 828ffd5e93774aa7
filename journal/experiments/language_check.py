"""Would a language identifier find the negations that the hubs' list of words misses?

Usage: python language_check.py NEGEX/sentences.tsv PHENOPACKETS/cases.jsonl
It needs py3langid and lingua-language-detector. The foreign texts are model-written.
"""

import json
import sys
from pathlib import Path

from lingua import Language, LanguageDetectorBuilder
from py3langid.langid import MODEL_FILE, LanguageIdentifier

from concordance.files.other_languages import foreign_negation_in

FOREIGN = [
    "peswch sych ers tridiau a phoen yn y frest, dim twymyn",
    "casacht thirim le trí lá agus pian sa chliabh, gan fiabhras",
    "kikohozi kikavu kwa siku tatu na maumivu ya kifua, bila homa",
    "sausas kosulys tris dienas ir krūtinės skausmas, be karščiavimo",
    "sauss klepus trīs dienas un sāpes krūtīs, nav drudža",
    "þurr hósti í þrjá daga og brjóstverkur, enginn hiti",
    "kollë e thatë prej tre ditësh dhe dhimbje gjoksi, pa temperaturë",
    "suh kašelj tri dni in bolečina v prsih, brez vročine",
    "tos seca des de fa tres dies i dolor toràcic, sense febre",
    "eztul lehorra hiru egunez eta bularreko mina, sukarrik gabe",
    "droë hoes vir drie dae en borspyn, sonder koors",
    "kuiv köha kolm päeva ja valu rinnus, palavikku pole",
    "qufac qalalan saddex maalmood iyo laab xanuun, qandho ma leh",
    "teen din se sukhi khansi aur seene mein dard, bukhar nahi hai",
]
MIXED = [f"Dry cough for three days and chest pain,{each.split(',')[1]}" for each in FOREIGN]

langid = LanguageIdentifier.from_model_file(MODEL_FILE, norm_probs=True)
lingua = LanguageDetectorBuilder.from_all_languages_without(Language.LATIN).build()
CHANCE_OF_ENGLISH = {
    "langid": lambda text: dict(langid.rank(text.lower()))["en"],
    "lingua": lambda text: lingua.compute_language_confidence(text, Language.ENGLISH),
}

sentences = sorted({row.split("\t")[3] for row in Path(sys.argv[1]).read_text().splitlines()})
cases = [json.loads(row)["present"] for row in Path(sys.argv[2]).read_text().splitlines()]
texts = {
    "foreign": FOREIGN,
    "mixed": MIXED,
    "NegEx": sentences,
    "3 findings": sorted({", ".join(each[:3]) for each in cases if len(each) >= 3})[::3],
    "6 findings": sorted({", ".join(each[:6]) for each in cases if len(each) >= 6})[::3],
}
print({name: len(group) for name, group in texts.items()})
print("the list finds", sum(bool(foreign_negation_in(each)) for each in FOREIGN))
for library, chance in CHANCE_OF_ENGLISH.items():
    chances = {name: [*map(chance, group)] for name, group in texts.items()}
    for least in (0.1, 0.01, 0.001, 1e-6):
        refused = {name: sum(e < least for e in each) / len(each) for name, each in chances.items()}
        print(library, least, {name: f"{share:.1%}" for name, share in refused.items()})
