"""Counts the stray quotes that get past the reader of rows, and the good notes that it refuses.

python journal/experiments/exports/stray_quotes.py NEGEX_SENTENCES.tsv
"""

import csv
import io
import random
import sys
import textwrap
from pathlib import Path

from concordance.files.rows import CsvRows
from concordance.files.streams import UnreadableFile

LINES = Path(sys.argv[1]).read_text().splitlines()
SENTENCES = list(dict.fromkeys(line.split("\t")[3].strip() for line in LINES))
LAYOUTS = [
    "id text",
    "id text patient",
    "id patient text",
    "text id patient",
    "id patient date text dx",
]
draw = random.Random(0)


def is_refused(table):
    try:
        list(CsvRows(Path("a"), io.StringIO(table, newline=""), [("id", "text")]))
    except UnreadableFile:
        return True
    return False


def well_quoted(names, delimiter, is_wrapped):
    sentences = draw.sample(SENTENCES, draw.randint(2, 20))
    text = textwrap.fill(" ".join(sentences), 72) if is_wrapped else "\n".join(sentences)
    row = [text if name == "text" else f"{name}1" for name in names]
    csv.writer(table := io.StringIO(), delimiter=delimiter).writerows([names, row])
    return table.getvalue()


def any_id():
    bits = draw.getrandbits
    return draw.choice(
        [f"ED-{draw.randint(1, 200)}", str(draw.randint(1, 2000)), f"{bits(draw.randint(8, 40)):x}"]
    )


def with_strays(names, delimiter, is_spaced):
    count, lines = draw.randint(2, 4), [delimiter.join(names)]
    for at in range(count):
        text = '"' * (at == 0) + draw.choice(SENTENCES).replace('"', "") + '"' * (at == count - 1)
        cells = [text if name == "text" else any_id() for name in names]
        lines.append((delimiter + " " * is_spaced).join(cells))
    return "\n".join(lines) + "\n"


totals = {",": [0, 0], ";": [0, 0]}
for names in map(str.split, LAYOUTS):
    for mark, total in totals.items():
        total[1] += sum(is_refused(well_quoted(names, mark, n % 2 == 0)) for n in range(2000))
        total[0] += sum(not is_refused(with_strays(names, mark, n % 4 == 0)) for n in range(2000))
print("missed and refused, of 10,000 each:", totals)
