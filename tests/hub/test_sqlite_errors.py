"""Only a damaged file is called damaged, and no error quotes what it holds."""

import sqlite3
import traceback
from contextlib import closing

import pytest

from concordance.epoch.store import DiskError
from concordance.errors import ConcordanceError
from concordance.hub import erasing
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.wire.messages import Order


@pytest.fixture
def orders(tmp_path):
    orders = StandingOrders(tmp_path)
    orders.merge({"confirmed/first": Order(1, "a swollen toe, which was gout")})
    orders.write(*orders.unwritten())
    return orders


@pytest.mark.parametrize("fault", ["locked", "unreadable journal"])
def test_a_sound_file_that_cannot_be_opened_is_to_be_left_in_place(
    tmp_path, orders, monkeypatch, fault
):
    monkeypatch.setattr(erasing, "_LOCK_WAIT_S", 0)
    journal = tmp_path / f"{FILE}-journal"
    with closing(sqlite3.connect(tmp_path / FILE)) as other:
        if fault == "locked":
            other.execute("BEGIN EXCLUSIVE")
        else:  # which SQLite reports as it does a disk's error
            journal.unlink()
            journal.mkdir()
        with pytest.raises(ConcordanceError, match="leave it in place") as raised:
            StandingOrders(tmp_path)
    assert "damaged" not in str(raised.value)
    if journal.is_dir():
        journal.rmdir()
    assert StandingOrders(tmp_path).entries == orders.entries


def test_damage_is_reported_without_the_text_that_it_struck(tmp_path, orders):
    path = tmp_path / FILE
    path.write_bytes(path.read_bytes().replace(b"which", b"\xffhich"))
    with pytest.raises(ConcordanceError, match="is damaged") as raised:
        StandingOrders(tmp_path)
    assert "swollen" not in "".join(traceback.format_exception(raised.value))


def test_a_ruined_file_is_called_damaged_by_a_running_hub_too(tmp_path, orders):
    (tmp_path / FILE).write_bytes(b"x" * 8192)
    with pytest.raises(DiskError, match=r"is damaged.*restore a backup"):
        orders.write(*orders.unwritten())
