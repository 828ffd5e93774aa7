"""Prints figures for three readings. Run it on each commit: python compare.py DATA, from the root.

The layouts, keys and titles are model-written. Headings are also taken from the public notes.
"""

import hashlib
import io
import random
import re
import sys
from collections import Counter
from itertools import product
from pathlib import Path

sys.path.insert(0, ".")
from tests.wire.test_identifiers import TABLES

from benchmarks.identifiers import clinical_texts, details, resources
from concordance.files.markup import plain_text
from concordance.files.omissions import Omissions
from concordance.files.other_names import OtherNames
from concordance.files.streams import UnreadableFile
from concordance.wire.identifiers import identifiers_in
from tests.reading.notes import weights

data, dice = Path(sys.argv[1]), random.Random(0)
corpora = clinical_texts(data)
texts = [text for each in corpora.values() for text in each]


def digest(values):
    return hashlib.sha256(repr(values).encode()).hexdigest()[:8]


print("public texts", len(texts), "read as", digest([plain_text(each) for each in texts]))
print("alarms", sum(bool(identifiers_in(each)) for each in texts))

findings = sorted({e for case in corpora["Phenopackets cases"] for e in case.split(", ")})
lists = [dice.sample(findings, 3) for _ in range(1000)]
for heading in ("Denies", "Denies:"):
    read = [weights(plain_text(f"Gout.\n\n{heading}\n" + "\n".join(e)), *e) for e in lists]
    print(heading, "lists of 3 real findings denied", sum(not any(each) for each in read))
read = [weights(plain_text("Gout.\n\nDenies\n" + "\n".join(e).lower()), *e) for e in lists]
print("in lower case", sum(not any(each) for each in read))
found = re.findall(r"(?m)^#+ (.+)|\b([A-Z][A-Z /]{3,40}):", "\n".join(texts))
titles = sorted({(a or b).strip(" :").capitalize() for a, b in found})
for gap, case, end in product(("\n\n", "\n"), (str, str.upper), ("", ":")):
    notes = {t: f"Tired.\n\nDenies\nFever{gap}{case(t)}{end}\nGout" for t in titles}
    alone = {t for t in titles if weights(f"{case(t)}{end}\nGout", "gout") != [0]}
    lost = [t for t in sorted(alone) if weights(plain_text(notes[t]), "gout") == [0]]
    print(repr(gap), case.__name__, repr(end), "gout lost", len(lost), "of", len(alone), lost[:12])


def outcome(ids, numbers, table, truth):
    names = OtherNames(io.BytesIO(), lambda *_: None, Omissions())
    names.hold("t", None, [(str(n), "", str(n), ()) for n in table])
    for id in ids:
        names.known_as(str(id), [f"mrn|{numbers[id]}"] if id in numbers else [])
    try:
        read = [note[2] for _, note in names.notes()]
    except UnreadableFile:
        return "refused"
    others = [a for a, b in zip(read, truth, strict=True) if int(a) != b and int(a) in ids]
    return "wrong" if others else "right"


for shift, lacking, by in product((0, 10, 100), (0, 0.02, 0.2), ("ids", "numbers")):
    outcomes = Counter()
    for _ in range(20):
        ids = list(range(1, 301))
        numbers = dict(zip(ids, dice.sample(range(1 + shift, 301 + shift), 300), strict=True))
        kept = {id: n for id, n in numbers.items() if dice.random() >= lacking}
        people = dice.sample(ids, 100)
        table = people if by == "ids" else [numbers[id] for id in people]
        result = outcome(ids, kept, table, people)
        outcomes[result] += 1
    print(f"numbers from {1 + shift}, {lacking:.0%} lacking, by {by}:", dict(outcomes))

MEASURES = ["Heart Rate", "Blood Pressure", "Age", "Weight", "Pulse", "Respiratory Rate"]
FIELDS = [[key, "70"] for key in [*MEASURES, "Peak Flow", "Room Number"]]
FIELDS += [["Sex", "F"], ["Ward", "East"], ["Chief Complaint", "fever"], ["Smoker", ""]]
patients = list(map(details, resources(data / "fhir-bulk/Patient.000.ndjson.gz")))
blank, named = [], []
for _ in range(10_000):
    layout, label = (
        TABLES[dice.choice(list(TABLES))],
        dice.choice(["Name", "Patient name", "Name:"]),
    )
    a, b, c = dice.sample(FIELDS, 3)
    name = dice.choice(["{given} {family}", "{FAMILY}, {GIVEN}"]).format(**dice.choice(patients))
    blank.append(layout([[label, "", *a], [*b, *c]]))
    spacer, third = dice.choice([[], [""]]), dice.choice([b[0], "1", "08:00", "2021"])
    form = [[label, *spacer, name, *a], [*b, *c]]
    table = [[label, *spacer, a[0], third], [name, *spacer, a[1], b[1]]]
    named += [layout(form), layout(table)]
print("blank forms refused", sum(bool(identifiers_in(each)) for each in blank), "of", len(blank))
caught = ["a name" in identifiers_in(each) for each in named]
print("names caught: forms", sum(caught[::2]), "tables", sum(caught[1::2]), "of", len(blank))
beside = [
    layout([[label, "", key, "70", "Next of kin", "{given} {family}".format(**patients[0])]])
    for layout, label, key in product(TABLES.values(), ["Name", "Patient name", "Name:"], MEASURES)
]
print("blank forms with a relative's name refused", sum(map(bool, map(identifiers_in, beside))))
