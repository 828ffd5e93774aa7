"""The time and memory of reading and of indexing one hospital's notes, in each form of export.

    python benchmarks/exports.py 2000000 [FORM...]

The notes are synthetic, of about 45 words. Each has a visit of its own with two conditions. In
FHIR, ids are UUIDs and each resource is padded to the size that real servers give it. The form
`fhir-whole` adds an Encounter for each note and a Patient for each patient.
"""

import base64
import csv
import gzip
import resource
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import msgspec

from concordance.files.documents import read_documents
from concordance.node import snapshots

FORMS = ("jsonl", "csv", "omop-csv", "omop-parquet", "fhir", "fhir-gzip", "fhir-whole")
PADDING = [{"system": "http://terminology.hl7.org/CodeSystem/example", "code": "unused"}] * 6


def cases(count):
    """Each note with its number and its two conditions, as (code, name)."""
    from concordance.lab.synth.notes import notes
    from concordance.lab.synth.world import make_world

    world = make_world(3, count, 0)
    for number, note in enumerate(notes(world, world.sizes.index(count))):
        places = (number % len(world.names), number * 7 % len(world.names))
        yield number, note, [(f"C{place:03}", world.names[place]) for place in places]


def write_plain(folder, count, form):
    with (folder / f"notes.{form}").open("w", newline="") as file:
        table = csv.writer(file)
        if form == "csv":
            table.writerow(["id", "text", "patient", "diagnoses"])
        for _, note, conditions in cases(count):
            codes = tuple(code for code, _ in conditions)
            if form == "csv":
                table.writerow([note.id, note.text, note.patient, "|".join(codes)])
            else:
                line = msgspec.json.encode(msgspec.structs.replace(note, diagnoses=codes))
                file.write(line.decode() + "\n")


def write_omop(folder, count, form):
    paths = folder / "NOTE.csv", folder / "CONDITION_OCCURRENCE.csv"
    with paths[0].open("w", newline="") as first, paths[1].open("w", newline="") as second:
        first.write("note_id,person_id,note_date,note_text,visit_occurrence_id\n")
        second.write(
            "person_id,condition_concept_id,condition_start_date,visit_occurrence_id,"
            "condition_source_value\n"
        )
        notes, occurrences = csv.writer(first), csv.writer(second)
        for number, note, conditions in cases(count):
            person, day = note.patient[1:], f"2030-01-{1 + number % 28:02}"
            notes.writerow([number, person, day, note.text, number])
            occurrences.writerows([person, 0, day, number, code] for code, _ in conditions)
    if form == "omop-parquet":
        import pyarrow.csv
        import pyarrow.parquet

        options = pyarrow.csv.ParseOptions(newlines_in_values=True)
        for path in paths:
            table = pyarrow.csv.read_csv(path, parse_options=options)
            pyarrow.parquet.write_table(table, path.with_suffix(".parquet"))
            path.unlink()


def line(kind, number, **fields):
    common = {"resourceType": kind, "id": str(uuid.UUID(int=number)), "meta": {"tag": PADDING}}
    return msgspec.json.encode(common | fields) + b"\n"


def write_people(folder, count):
    people = set()
    with (folder / "Encounter.ndjson").open("wb") as file:
        for number, note, _ in cases(count):
            people.add(person := int(note.patient[1:]))
            fields = {
                "identifier": [{"system": "urn:visits", "value": str(uuid.UUID(int=number))}],
                "status": "finished",
                "type": [{"coding": PADDING}],
                "subject": {"reference": f"Patient/{uuid.UUID(int=person)}"},
            }
            file.write(line("Encounter", number, **fields))
    with (folder / "Patient.ndjson").open("wb") as file:
        for person in people:
            marks = [{"system": f"urn:{kind}", "value": f"{kind}{person}"} for kind in "abcde"]
            more = [{"valueCoding": each} for each in PADDING * 4]
            file.write(
                line("Patient", person, identifier=marks, birthDate="1970-02-03", extension=more)
            )


def write_fhir(folder, count, form):
    def create(name):
        if form != "fhir-gzip":
            return (folder / f"{name}.ndjson").open("wb")
        return gzip.open(folder / f"{name}.ndjson.gz", "wb", compresslevel=1)

    with create("DocumentReference") as notes, create("Condition") as others:
        for number, note, conditions in cases(count):
            subject = {"reference": f"Patient/{uuid.UUID(int=int(note.patient[1:]))}"}
            visit = {"reference": f"Encounter/{uuid.UUID(int=number)}"}
            data = base64.b64encode(note.text.encode()).decode()
            fields = {
                "status": "current",
                "type": {"coding": [{"code": "34117-2", "display": "History and physical note"}]},
                "category": [{"coding": PADDING}],
                "content": [{"attachment": {"contentType": "text/plain", "data": data}}],
                "context": {"encounter": [visit], "period": {"start": "2030-01-02T10:00:00Z"}},
            }
            notes.write(line("DocumentReference", number, subject=subject, **fields))
            for place, (code, name) in enumerate(conditions):
                fields = {
                    "verificationStatus": {"coding": [{"code": "confirmed"}]},
                    "code": {"coding": [{"code": code, "display": name}]},
                    "encounter": visit,
                    "recordedDate": "2030-01-02T10:00:00Z",
                }
                others.write(line("Condition", 2 * number + place, subject=subject, **fields))
    if form == "fhir-whole":
        write_people(folder, count)


def measure(step, folder):
    """Runs in a process of its own, so that the peak of memory is this step's."""
    started_s = time.perf_counter()
    if step == "read":
        sum(1 for _ in read_documents([folder / "export"], scratch=folder))
    else:
        snapshots.build(folder / "data", [folder / "export"])
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cpu_s = sum(usage.ru_utime + usage.ru_stime for usage in usages)
    peak_kb = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])
    wall_s = time.perf_counter() - started_s
    print(f"  {step}: {wall_s:.1f} s, {cpu_s:.1f} s of CPU, {peak_kb * 1024 / 1e6:.0f} MB")


def main(count, forms):
    for form in forms:
        with tempfile.TemporaryDirectory() as name:
            export = Path(name) / "export"
            export.mkdir()
            write = {"omop": write_omop, "fhir": write_fhir}.get(form[:4], write_plain)
            write(export, count, form)
            size = sum(path.stat().st_size for path in export.iterdir())
            print(f"{form}: {count:,} notes in {size / 1e6:,.0f} MB", flush=True)
            for step in ("read", "index"):
                subprocess.run([sys.executable, __file__, step, name], check=True)


if __name__ == "__main__":
    if sys.argv[1] in ("read", "index"):
        measure(sys.argv[1], Path(sys.argv[2]))
    else:
        main(int(sys.argv[1]), sys.argv[2:] or FORMS)
