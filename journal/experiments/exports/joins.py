"""Three ways to find each note's conditions: `joins.py dict|sqlite|arrays NOTES`. Runs at 5872b71.

Each note has a visit with two conditions, named by UUIDs, and they arrive in no order. `none` is
the cost of making the input.
"""

import sqlite3
import sys
import tempfile
import time
from pathlib import Path

from concordance.files.omissions import Omissions
from concordance.files.visits import Visits

METHOD, COUNT = sys.argv[1], int(sys.argv[2])


def occasions(repeats, stride):
    for number in range(repeats * COUNT):
        visit = number * stride % COUNT
        yield f"{visit // 2:036}", f"{visit * 0x9E3779B97F4A7C15 % (1 << 64):036}", number % 500


def with_none():
    return sum(1 for _ in occasions(2, 7919)) + 0 * sum(1 for _ in occasions(1, 104729))


def with_dict():
    found = {}
    for patient, visit, code in occasions(2, 7919):
        found.setdefault((patient, visit), []).append(code)
    return sum(len(found[patient, visit]) for patient, visit, _ in occasions(1, 104729))


def with_sqlite():
    database = sqlite3.connect("")
    database.execute("CREATE TABLE conditions (patient, visit, code)")
    database.executemany("INSERT INTO conditions VALUES (?, ?, ?)", occasions(2, 7919))
    database.execute("CREATE INDEX by_visit ON conditions (visit, patient, code)")
    query = "SELECT code FROM conditions WHERE patient = ? AND visit = ?"
    return sum(len(database.execute(query, each[:2]).fetchall()) for each in occasions(1, 104729))


def with_arrays():
    with tempfile.TemporaryFile() as spool:
        visits = Visits(spool, Omissions())
        for patient, visit, code in occasions(2, 7919):
            visits.add_condition("", code, patient, visit, "")
        for patient, visit, _ in occasions(1, 104729):
            visits.add_note("", "", patient, visit, "")
        return sum(len(note[3]) for note in visits.join(lambda code: (code,)))


started_s = time.process_time()
globals()[f"with_{METHOD}"]()
peak_kb = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])
print(f"{METHOD}: {time.process_time() - started_s:.1f} s of CPU, {peak_kb * 1024 / 1e6:.0f} MB")
