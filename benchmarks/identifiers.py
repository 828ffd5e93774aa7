"""Measures the check for identifiers: its false alarms, what it catches, and what it costs.

    python benchmarks/identifiers.py DATA

DATA holds negex/sentences.tsv (the NegEx test kit), phenopackets/cases.jsonl (the Phenopacket
Store) and fhir-bulk/ (SMART's sample bulk export, from Synthea). None of their texts identifies
anyone, so every alarm is false. For what is caught, the export's made-up patients are written into
the NegEx sentences, in the model-written wordings below.
"""

import base64
import gzip
import json
import random
import re
import sys
import time
from datetime import date
from pathlib import Path

from concordance.reading.identifiers import identifiers_in

WORDINGS = {
    "name with a title or label": (
        "{title} {family}",
        "{title} {given} {family}, seen today",
        "Name: {given} {family}",
        "Patient name: {family}, {given}",
        "PATIENT: {FAMILY}, {GIVEN}",
        "Patient: {given} {family}",
        "a woman called {given} {family}",
    ),
    "name alone": (
        "{given} {family} is a 54-year-old man",
        "{given} {family}, a 54 year old",
        "{given} {family}, 54",
        "{given} {family} presents today",
        "Seen with {given} {family}",
        "{FAMILY}, {GIVEN}",
    ),
    "birth date": (
        "DOB {born:%m/%d/%Y}",
        "d.o.b. {born:%d.%m.%y}",
        "(DOB: {born:%Y-%m-%d})",
        "born on {born:%d %B %Y}",
        "Date of birth - {born:%b %d, %Y}",
        "Birthday {born:%d-%b-%Y}",
        "b. {born:%d/%m/%Y}",
        "{born:%d/%m/%Y}",
    ),
    "record number": (
        "MRN {digits}",
        "MRN#{record}",
        "Hospital no. K{digits}",
        "Medical record number: {record}",
        "NHS number 943 476 5919",
        "Acct {digits}",
        "ID {digits}",
        "#{digits}",
    ),
    "national id": ("SSN {ssn}", "{ssn}", "Social security number is {ssn}"),
    "phone number": ("{phone}", "Call +1 {phone}", "Tel: 020 7946 0958", "07700 900123"),
    "email address": ("{given}.{family}@example.org",),
    "street address": ("Lives at {street}",),
}
HOSTILE = ("1", "1-", "Ab ", "a@a.", "DOB 1/", "胸", "Mr Ab ", "Patient Ab, a 5 yo ")
TOKENS = "John Ab 1 12 - / . : DOB MRN born tel no name pt + ( ) @ a is , jan é O' nhs"


def resources(path):
    return map(json.loads, gzip.decompress(path.read_bytes()).splitlines())


def clinical_texts(data):
    lines = (data / "negex/sentences.tsv").read_text(encoding="utf-8").splitlines()
    cases = list(map(json.loads, (data / "phenopackets/cases.jsonl").read_bytes().splitlines()))
    notes = resources(data / "fhir-bulk/DocumentReference.000.ndjson.gz")
    return {
        "NegEx sentences": [line.split("\t")[3] for line in lines],
        "Phenopackets cases": [", ".join(each["present"] + each["absent"]) for each in cases],
        "Phenopackets diseases": sorted({each["disease"] for each in cases}),
        "Synthea notes": [
            base64.b64decode(each["content"][0]["attachment"]["data"]).decode() for each in notes
        ],
    }


def details(patient):
    name = patient["name"][0]
    given, family = (re.sub(r"\d", "", each) for each in (name["given"][0], name["family"]))
    record, ssn = (each["value"] for each in patient["identifier"][1:3])
    return {
        "title": name.get("prefix", ["Mx"])[0],
        "given": given,
        "family": family,
        "GIVEN": given.upper(),
        "FAMILY": family.upper(),
        "born": date.fromisoformat(patient["birthDate"]),
        "record": record,
        "digits": re.sub(r"\D", "", record)[:8],
        "ssn": ssn,
        "phone": patient["telecom"][0]["value"],
        "street": patient["address"][0]["line"][0],
    }


def mean_us(texts):
    started_s = time.perf_counter()
    for text in texts:
        identifiers_in(text)
    return 1e6 * (time.perf_counter() - started_s) / len(texts)


def main(data):
    dice, clean = random.Random(0), clinical_texts(data)
    for name, texts in clean.items():
        alarms = sum(bool(identifiers_in(text)) for text in texts)
        print(f"{name}: {alarms} alarms in {len(texts):,}, at {mean_us(texts):.1f} µs each")
    patients = list(map(details, resources(data / "fhir-bulk/Patient.000.ndjson.gz")))
    for kind, wordings in WORDINGS.items():
        caught = {
            wording: sum(
                bool(identifiers_in(f"{wording.format(**each)}. {sentence}"))
                for each, sentence in zip(patients, clean["NegEx sentences"], strict=False)
            )
            for wording in wordings
        }
        missed = {wording: count for wording, count in caught.items() if count < len(patients)}
        print(f"{kind}: {sum(caught.values())} of {len(wordings) * len(patients)}; {missed}")
    for size in (20_000, 1_000_000):
        mixed = "".join(dice.choices([*TOKENS.split(), *" " * 10], k=size))
        slowest = max(mean_us([each * (size // len(each))]) for each in HOSTILE)
        print(f"{size:,} hostile characters: {max(slowest, mean_us([mixed[:size]])):,.0f} µs")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
