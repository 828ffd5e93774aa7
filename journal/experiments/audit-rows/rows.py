"""Other ways to store the answers of benchmarks/audit.py. Run it from the repository's root:

python journal/experiments/audit-rows/rows.py
"""

import random
import sqlite3
import sys
import tempfile
import time
import zlib
from array import array
from pathlib import Path

import msgspec

sys.path.insert(0, "benchmarks")
import audit

audit.SECONDS = 60
for label, case in audit.CASES.items():
    draw = random.Random(0)
    catalogue = audit.made_up_catalogue(draw)
    tenths = [entries for _, entries in audit.made_up_tenths(draw, catalogue, case)]
    count = sum(map(len, tenths))

    def texts(entry, catalogue=catalogue):
        return [(entry.candidates or catalogue.texts)[place] for place in entry.kept]

    def row(entry, conditions):
        return (
            entry.time_ms,
            entry.answer_id,
            entry.caller,
            bytes.fromhex(entry.question_hash),
            conditions,
        )

    with tempfile.TemporaryDirectory() as folder:
        database = sqlite3.connect(path := Path(folder, "rows.sqlite"))
        database.execute("CREATE TABLE answers (time_ms, id, caller, hash, conditions)")
        database.execute("CREATE INDEX by_time ON answers (time_ms)")
        for entries in tenths:
            rows = [
                row(e, array("H", e.kept).tobytes() if case else "\n".join(texts(e)))
                for e in entries
            ]
            database.executemany("INSERT INTO answers VALUES (?, ?, ?, ?, ?)", rows)
        database.commit()
        rows_bytes = path.stat().st_size
    started_s = time.thread_time()
    texts_bytes = sum(
        len(zlib.compress(msgspec.msgpack.encode([row(e, texts(e)) for e in entries])))
        for entries in tenths
    )
    each_us = (time.thread_time() - started_s) / count * 1e6
    print(
        f"{label}: a row each, {rows_bytes / count:.0f} bytes; blocks of names, "
        f"{texts_bytes / count:.0f} bytes and {each_us:.0f} us"
    )
