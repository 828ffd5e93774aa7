"""A hub's saved epochs and audit record, in format 2, explain the answers that it gave.

The sample has lists, an open epoch with a stratum, and muted, absent and quarantined nodes.
"""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from concordance.epoch.codec import decode_calibration, decode_record
from concordance.epoch.record import digest
from concordance.epoch.rule import EpochRule
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.hub.answering.explaining import explain
from concordance.hub.answering.ids import new_answer_id
from concordance.hub.audit import entries
from concordance.hub.audit.blocks import DAY_S, UNNAMED, Packer, summary_of
from concordance.hub.audit.entries import entries_in, files_in, find_entry
from concordance.hub.audit.old_entries import summarise_old_entries
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.api import LAST_MS, Answer, AuditEntry
from concordance.wire.catalogue import Catalogue, Condition
from tests.epoch.builders import calibration_digest

SAMPLES = Path(__file__).parents[1] / "samples"
SERVED = msgspec.json.decode((SAMPLES / "audit-2" / "served.json").read_bytes(), type=list[Answer])


def saved_epochs(tmp_path, pruned=()):
    shutil.copytree(SAMPLES / "epochs-2", tmp_path / "epochs")
    store, stored = Store(tmp_path, "b2b0cfe92c57dd178e7a777af6be5ce0"), {}
    assert store.read_state().settled.number == 4
    for entry in records_among(store.names()):
        record = decode_record(store.read(record_name(entry)))
        calibration = decode_calibration(store.read(calibration_name(record.calibration_digest)))
        assert digest(record) == entry.digest
        assert calibration_digest(calibration) == record.calibration_digest
        stored[entry.number] = Epoch(record, calibration)

    async def load(number, service="default"):
        if number in pruned:
            raise HubRefusal("not_found", "pruned")
        return stored[number]

    tables = SimpleNamespace(
        recall=lambda epoch: asyncio.sleep(0, PreparedEpoch(*epoch, EpochRule(*epoch)))
    )
    return SimpleNamespace(load=load, tables=tables, changes=Changes(), active=stored[4], served={})


def test_format_2_explains_the_answers_that_were_served(tmp_path):
    epochs = saved_epochs(tmp_path)

    assert len(SERVED) == 12
    for answer in SERVED:
        explained = asyncio.run(explain(epochs, find_entry(SAMPLES / "audit-2", answer.answer_id)))
        assert explained.matches is None
        assert (explained.missing, explained.muted) == (answer.missing, answer.muted)
        assert [each.text for each in explained.answers] == [each.text for each in answer.answers]
        assert not explained.is_recomputed


def sets_of(answers):
    return {answer.answer_id: [each.text for each in answer.answers] for answer in answers}


def upgraded(tmp_path, pruned=()):
    store = SummaryStore(shutil.copytree(SAMPLES / "audit-2", tmp_path / "audit"), tmp_path)
    epochs = saved_epochs(tmp_path, pruned)
    asyncio.run(summarise_old_entries(store, epochs))
    counts = store.on_disk
    asyncio.run(summarise_old_entries(store, epochs))
    assert store.on_disk == counts
    store.close()
    return store.search(0, LAST_MS).answers


def test_an_upgraded_hub_summarises_its_old_entries_once(tmp_path):
    assert sets_of(upgraded(tmp_path)) == sets_of(SERVED)


def test_an_old_entry_whose_catalogue_was_pruned_still_says_who_asked(tmp_path):
    found, served = sets_of(upgraded(tmp_path, pruned=range(5))), sets_of(SERVED)
    assert {key: len(each) for key, each in found.items()} == {k: len(v) for k, v in served.items()}
    assert any("of a pruned catalogue" in text for each in found.values() for text in each)


@pytest.mark.parametrize("pruned", [(), range(5)])
@pytest.mark.parametrize("not_excluded", [[0], None])
def test_entries_on_a_new_disk_hide_no_summary_that_was_kept(tmp_path, pruned, not_excluded):
    store = SummaryStore(
        folder := shutil.copytree(SAMPLES / "audit-2", tmp_path / "audit"), tmp_path
    )
    epochs = saved_epochs(tmp_path / "old")
    for entry in (entry for path in files_in(folder) for entry in entries_in(path)):
        catalogue = asyncio.run(epochs.load(entry.epoch)).calibration.catalogue
        summaries = [summary_of(entry, not_excluded)]
        day = entry.time_ms // 1000 // DAY_S
        store.add(Packer().pack(day, b"" if entry.candidates else catalogue.encoded, summaries))
    before = store.search(0, LAST_MS).answers
    asyncio.run(summarise_old_entries(store, saved_epochs(tmp_path, pruned)))
    assert store.search(0, LAST_MS).answers == before
    assert sets_of(before) == sets_of(SERVED)
    store.close()


def test_a_hub_on_a_new_disk_waits_for_the_epochs_before_it_names_conditions(tmp_path):
    store = SummaryStore(shutil.copytree(SAMPLES / "audit-2", tmp_path / "audit"), tmp_path)
    epochs = saved_epochs(tmp_path, lacking := set(range(5)))
    active, epochs.active = epochs.active, None

    async def catch_up():
        summarising = asyncio.create_task(summarise_old_entries(store, epochs))
        await asyncio.wait([summarising], timeout=1)
        lacking.clear()
        epochs.active = active
        epochs.changes.notify()
        await summarising

    asyncio.run(catch_up())
    assert sets_of(store.search(0, LAST_MS).answers) == sets_of(SERVED)
    store.close()


def test_returned_entries_get_the_names_of_their_own_service_and_epoch_or_else_stand_ins(tmp_path):
    epochs = saved_epochs(tmp_path)
    record, usual = asyncio.run(epochs.load(4))
    drugs = Catalogue(Condition(f"drug {at}") for at in range(len(usual.catalogue.texts) + 9))
    stored = {"default": usual, "drugs": SimpleNamespace(catalogue=drugs)}
    epochs.load = lambda _, service: asyncio.sleep(0, Epoch(record, stored[service]))
    kinds = [(each, digest(record).hex()) for each in stored] + [("default", "a lost epoch's")]
    made = [
        AuditEntry(
            new_answer_id("hub", "", service, at), at, "ward", 4, of, "00", [], [], [1], None
        )
        for at, (service, of) in enumerate(kinds, 1)
    ]
    (folder := tmp_path / "audit").mkdir()
    block = entries._block_of([(e.time_ms, msgspec.msgpack.encode(e)) for e in made], 0)
    (folder / "00000001.audit").write_bytes(entries.FORMAT + block)
    asyncio.run(summarise_old_entries(store := SummaryStore(folder, tmp_path), epochs))
    names = [each.answers[0].text for each in store.search(0, LAST_MS).answers]
    assert names == [usual.catalogue.texts[1], "drug 1", UNNAMED.format(1)]
    store.close()


def test_a_summary_that_was_filed_under_too_short_a_catalogue_breaks_no_search(tmp_path):
    entry = AuditEntry("hub-1-00", 1, "ward", 4, "", "00", [], [], [7], None)
    short = Catalogue([Condition("gout"), Condition("flu")]).encoded
    (store := SummaryStore(tmp_path, tmp_path)).add(
        Packer().pack(0, short, [summary_of(entry, None)])
    )
    assert store.search(0, LAST_MS).answers[0].answers[0].text == UNNAMED.format(7)
    store.close()


def test_summaries_of_format_1_open(tmp_path):
    shutil.copy(SAMPLES / "summaries-1.sqlite", tmp_path / "summaries.sqlite")
    assert sets_of(SummaryStore(tmp_path, tmp_path).search(0, LAST_MS).answers) == sets_of(SERVED)
