"""What an erasure leaves of a question in a hub's files."""

import random
import re
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager
from itertools import pairwise
from pathlib import Path

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger import shelves, standing
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order
from tests.epoch.builders import make_consortium
from tests.shims import KEEPING_FREED_BYTES, preloading

COUNT = 1500
ERASED = {f"confirmed/{n:04}": Order(HIGHEST_VERSION, None) for n in range(COUNT) if n % 5}
KEPT = set(range(0, COUNT, 5))


def save(held, entries):
    held.merge(entries)
    held.write(*held.unwritten())


@pytest.fixture
def held(tmp_path):
    """Diagnoses arrive in any order, so that SQLite moves rows between pages."""
    (folder := tmp_path / CONFIRMATIONS_FOLDER).mkdir()
    dice, held = random.Random(0), StandingOrders(folder)
    texts = {n: f"quokka{n:04} {'tired ' * dice.randrange(70)}" for n in range(COUNT)}
    save(held, {f"confirmed/{n:04}": Order(1, texts[n]) for n in dice.sample(range(COUNT), COUNT)})
    return held


def readable(folder):
    content = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
    return set(map(int, re.findall(rb"quokka(\d{4})", content)))


def start_hub(data_dir):
    ConfirmationStore(data_dir, Peers("hub-0", make_consortium(3)[0]))


def test_no_file_holds_a_question_once_its_erasure_is_on_disk(held, tmp_path):
    save(held, ERASED)
    assert readable(tmp_path) == KEPT
    assert StandingOrders(tmp_path / CONFIRMATIONS_FOLDER).entries == held.entries


def test_an_erasure_that_was_cut_short_is_not_stored_and_a_restart_finishes_it(
    held, tmp_path, monkeypatch
):
    def fail(database, path):
        raise sqlite3.OperationalError("database or disk is full")

    with monkeypatch.context() as patch, pytest.raises(DiskError):
        patch.setattr(standing, "_scrub", fail)
        save(held, ERASED)
    assert held.on_disk != held.holdings
    assert readable(tmp_path) > KEPT
    start_hub(tmp_path)
    assert readable(tmp_path) == KEPT


def test_a_hub_clears_what_an_older_version_left_of_its_erasures(held, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(standing, "_scrub", lambda database, path: None)
        save(held, ERASED)
    with closing(sqlite3.connect(tmp_path / CONFIRMATIONS_FOLDER / standing.FILE)) as database:
        database.execute("PRAGMA application_id = 0")
    assert readable(tmp_path) > KEPT
    start_hub(tmp_path)
    assert readable(tmp_path) == KEPT


def confirm_in_turns(folder, count, dice):
    """Some are corrected on the way, whether or not they have been shelved."""
    folder.mkdir(parents=True)
    held, numbers = StandingOrders(folder), dice.sample(range(count), count)
    for start in range(0, count, 50):
        some = numbers[start : start + 50] + dice.sample(numbers[: start + 1], min(start, 3))
        texts = {n: f"quokka{n:04} {'tired ' * dice.randrange(70)}" for n in some}
        save(held, {f"confirmed/{n:04}": Order(start + 1, text) for n, text in texts.items()})
    return held


def test_no_shelf_holds_a_question_once_its_erasure_is_on_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "_ROWS", 200)
    held = confirm_in_turns(folder := tmp_path / CONFIRMATIONS_FOLDER, COUNT, random.Random(0))
    left, erased = set(range(COUNT)), random.Random(1).sample(sorted(ERASED), len(ERASED))
    for start, end in pairwise([*range(20), *range(20, len(erased), 90), len(erased)]):
        save(held, {key: ERASED[key] for key in erased[start:end]})
        left -= {int(key[-4:]) for key in erased[start:end]}
        assert readable(tmp_path) == left
    assert (left, StandingOrders(folder).entries) == (KEPT, held.entries)


def test_an_older_hubs_one_table_is_shelved_and_leaves_no_trace(held, tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "_ROWS", 200)
    start_hub(tmp_path)
    held = StandingOrders(folder := tmp_path / CONFIRMATIONS_FOLDER)
    with closing(sqlite3.connect(folder / standing.FILE)) as database:
        assert database.execute("SELECT count(*) FROM orders").fetchone() == (COUNT % 200,)
    save(held, dict(list(ERASED.items())[:100]))
    assert readable(tmp_path) == KEPT | set(range(125, COUNT))


def test_an_erasure_rewrites_no_more_rows_for_there_being_more(tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "_ROWS", 100)
    opened, changes = standing.erasing.opened, []

    @contextmanager
    def counting(path):
        with opened(path) as database:
            yield database
            changes.append(database.total_changes)

    held = confirm_in_turns(tmp_path / CONFIRMATIONS_FOLDER, COUNT, random.Random(0))
    monkeypatch.setattr(standing.erasing, "opened", counting)
    for key in list(ERASED)[::100]:
        save(held, {key: ERASED[key]})
    assert 100 < max(changes) < 500


def test_the_sample_with_shelves_opens(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "samples/confirmations-3", tmp_path / "copy")
    assert len(StandingOrders(tmp_path / "copy").of("confirmed")) == 50


CONFIRM_AND_ERASE = """
import os, random, sqlite3, sys
from pathlib import Path
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order

def save(numbers, order):
    held.merge({f"confirmed/{n:04}": order(n) for n in numbers})
    held.write(*held.unwritten())

folder, dice = Path(sys.argv[1]), random.Random(0)
held, numbers = StandingOrders(folder), dice.sample(range(500), 500)
for start in range(0, 500, 100):
    text = "quokka{:04} {}".format
    save(numbers[start : start + 100], lambda n: Order(1, text(n, "tired " * dice.randrange(900))))
if not os.fork():  # a write that a crash cuts short, which leaves its journal to be undone
    database = sqlite3.connect(folder / FILE)
    database.executescript("PRAGMA journal_mode = PERSIST; PRAGMA cache_size = 1")
    database.execute("UPDATE orders SET version = 2")
    os._exit(0)
os.wait()
held = StandingOrders(folder)
for rest in 1, 2, 3, 4:
    save(range(rest, 500, 5), lambda n: Order(HIGHEST_VERSION, None))
"""


def test_f4_no_block_that_was_freed_holds_an_erased_question(tmp_path):
    for name in "freed", "data":
        (tmp_path / name).mkdir()
    shim = preloading(KEEPING_FREED_BYTES, tmp_path) | {"FREED": str(tmp_path / "freed")}
    command = [sys.executable, "-c", CONFIRM_AND_ERASE, tmp_path / "data"]
    subprocess.run(command, env=shim, check=True)
    assert any(path.stat().st_size for path in (tmp_path / "freed").iterdir())  # so it can see
    assert readable(tmp_path / "freed") == set()
    assert readable(tmp_path / "data") == set(range(0, 500, 5))
