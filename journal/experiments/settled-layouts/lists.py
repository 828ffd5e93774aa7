"""How many sound lists are refused for a title: `lists.py WORKLOAD...`, under any checkout."""

import json
import random
import sys
import tempfile
from pathlib import Path

from concordance.files.questions import read_candidates
from concordance.files.streams import UnreadableFile


def refused(lists, path):
    count = 0
    for each in lists:
        path.write_text("".join(f'"{name}"\n' for name in each))
        try:
            read_candidates(path)
        except UnreadableFile:
            count += 1
    return count


for folder in map(Path, sys.argv[1:]):
    rows = map(json.loads, (folder / "catalogue.jsonl").read_bytes().splitlines())
    names, dice = [row["text"] for row in rows], random.Random(0)
    lists = [dice.sample(names, size) for size in (3, 10, 50) for _ in range(300)]
    kinds = {
        "as drawn": lists,
        "sorted": map(sorted, lists),
        "first letter a capital": ([each[0].capitalize(), *each[1:]] for each in lists),
    }
    with tempfile.TemporaryDirectory() as scratch:
        counts = {kind: refused(each, Path(scratch, "list")) for kind, each in kinds.items()}
    print(folder.name, "of 900:", counts)
