"""What an erasure leaves of a question in a hub's files."""

import random
import re
import sqlite3
from contextlib import closing

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.answering.confirmations import ConfirmationStore
from concordance.hub.consensus.peers import Peers
from concordance.hub.orders import standing
from concordance.hub.orders.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order
from tests.epoch.builders import make_consortium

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
    def fail(database):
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
        patch.setattr(standing, "_scrub", lambda database: None)
        save(held, ERASED)
    with closing(sqlite3.connect(tmp_path / CONFIRMATIONS_FOLDER / standing.FILE)) as database:
        database.execute("PRAGMA application_id = 0")
    assert readable(tmp_path) > KEPT
    start_hub(tmp_path)
    assert readable(tmp_path) == KEPT
