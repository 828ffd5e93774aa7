"""Times the costliest questions, candidates and documents that we could write within the limits.

    python benchmarks/costly_text.py [SNAPSHOT...]

Each is scored once, so that no cache helps it. With no snapshot, it indexes 4,000 synthetic notes.
"""

import random
import string
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from concordance.files.documents import MAX_DOCUMENT_CHARACTERS, Document
from concordance.lab.synth.notes import notes
from concordance.lab.synth.vocabulary import DRUGS
from concordance.lab.synth.world import FINDINGS, make_world
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.reading.terms.letters import MAX_NAME_CHARACTERS
from concordance.wire.api import MAX_CANDIDATE_CHARACTERS, MAX_QUESTION_CHARACTERS

DICE = random.Random(0)


def words(letters: int, between: str, length: int) -> str:
    made = ("".join(DICE.choices(string.ascii_lowercase, k=letters)) for _ in range(length))
    return between.join(next(made) for _ in range(length // letters))[:length]


def characters(first: int, last: int, length: int) -> str:
    return "".join(chr(DICE.randint(first, last)) for _ in range(length))


TEXTS: dict[str, Callable[[int], str]] = {
    "combining marks": lambda n: "a" + "\u0344" * (n // 2) + "\u0f73" * (n // 2 - 1),
    "marks between joiners": lambda n: "\u0f74\u200d" * (n // 4) + "\u0f71\u200d" * (n // 4),
    "a ligature of four words": lambda n: characters(0x61, 0x7A, 3) + "\ufdfa" * (n - 3),
    "unseen words": partial(words, 4, " "),
    "unseen words and commas": partial(words, 3, ","),
    "known words": lambda n: " ".join(DICE.choices(DRUGS[:300], k=n))[:n],
    "Chinese characters": partial(characters, 0x4E00, 0x9FFF),
    "symbols": partial(characters, 0x1F300, 0x1FAFF),
}


def cpu_ms(work: Callable[..., object], *arguments: object) -> float:
    started_s = time.process_time()
    work(*arguments)
    return 1000 * (time.process_time() - started_s)


def time_questions(snapshot: Path) -> None:
    scorer = open_scorer("benchmark", {"snapshot": snapshot})
    scorer.score("fever", ["gout"])
    print(f"CPU ms on {snapshot.name}: a question; 50 candidates of 1,000, 300 and 60 characters")
    for name, text in TEXTS.items():
        costs = [cpu_ms(scorer.score, text(MAX_QUESTION_CHARACTERS), ["gout"])]
        for length in (MAX_CANDIDATE_CHARACTERS, MAX_NAME_CHARACTERS, 60):
            costs.append(cpu_ms(scorer.score, "fever", [text(length) for _ in range(50)]))
        print(f"  {name:26}", *(f"{cost:8.1f}" for cost in costs))
    fresh = [" ".join(DICE.sample(FINDINGS, 2)) for _ in range(50)]
    print(
        f"  50 new candidates of words that the notes have: {cpu_ms(scorer.score, 'a', fresh):.1f}"
    )


def time_documents(folder: Path) -> None:
    print(f"CPU ms to index one document of {MAX_DOCUMENT_CHARACTERS:,} characters")
    for name, text in TEXTS.items():
        document = Document("1", text(MAX_DOCUMENT_CHARACTERS))
        cost = cpu_ms(write_snapshot, Path(tempfile.mkdtemp(dir=folder)), [document])
        print(f"  {name:26} {cost:8.0f}")


def main() -> None:
    for snapshot in sys.argv[1:]:
        time_questions(Path(snapshot))
    if not sys.argv[1:]:
        with tempfile.TemporaryDirectory() as folder:
            (snapshot := Path(folder, "synthetic")).mkdir()
            write_snapshot(snapshot, notes(make_world(2, 8000, 0), 0))
            time_questions(snapshot)
            time_documents(Path(folder))


if __name__ == "__main__":
    main()
