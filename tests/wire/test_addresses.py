"""The stored form of a hub's move."""

import shutil
from pathlib import Path

from concordance.wire.addresses import FILE_NAME, AddressBook
from concordance.wire.consortium import Consortium, HubEntry

SAMPLE = Path(__file__).parents[1] / "samples" / "addresses-1"
HUBS = (HubEntry("hub-0", "old.example.org:7400", "https://old.example.org:7443", "key"),)


def opened(folder, consortium="sample"):
    return AddressBook(Consortium(consortium, HUBS), folder / "authority.crt", folder).hubs["hub-0"]


def test_the_saved_sample_opens():
    moved = HubEntry("hub-0", "new.example.org:7400", "https://new.example.org:7443", "key")
    assert opened(SAMPLE) == moved


def test_a_damaged_file_or_another_consortiums_leaves_the_configured_addresses(tmp_path):
    assert opened(SAMPLE, "another") == HUBS[0]
    stored = (SAMPLE / FILE_NAME).read_bytes()
    shutil.copy(SAMPLE / "authority.crt", tmp_path)
    for damaged in (stored[:50], stored.replace(b"new.", b"bad."), b"\xff"):
        (tmp_path / FILE_NAME).write_bytes(damaged)
        assert opened(tmp_path) == HUBS[0]


def test_the_sample_with_other_replicas_opens():
    sample = SAMPLE.with_name("addresses-2")
    book = AddressBook(Consortium("sample", HUBS), sample / "authority.crt", sample)
    assert book.consortium.hubs == (HubEntry("hub-1", "b.test:7400", "https://b.test", "1" * 64),)
    assert [(each.name, each.is_ended) for each in book.former] == [("hub-0", True)]
    assert list(book.hubs) == ["hub-1"]
