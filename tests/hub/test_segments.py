"""Sealing summaries into segments loses none and changes none, whatever befalls the hubs."""

import asyncio
import random
import shutil
import sqlite3
from collections import Counter
from contextlib import closing
from pathlib import Path
from unittest import mock

import pyarrow.dataset
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from concordance.epoch.store import DiskError
from concordance.hub.audit import parquet
from concordance.hub.audit.blocks import DAY_S, Packer, summary_of
from concordance.hub.audit.journal_file import journal_files, read
from concordance.hub.audit.segments import RESTORING
from concordance.hub.audit.store import SummaryStore
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LAST_MS, Candidate
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import AuditBlocks, SegmentPiece
from tests.hub.test_audit_summaries import NOW_S, Link, days_later, entry_at, story

SAMPLES = Path(__file__).parents[1] / "samples"
CATALOGUE = Catalogue(Condition(f"condition {place}", f"C{place}") for place in range(9))
CALLERS = "ehr", "ehr:ann", "ehr2", "north/ann", "north/bé", "ward"


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    random.seed(0)  # ids and hashes decide the blocks' sizes, and so where they are cut
    monkeypatch.setattr("concordance.hub.audit.sealing._SEGMENT_BYTES", 2_000)
    monkeypatch.setattr("concordance.hub.audit.fetching._PIECE_BYTES", 500)
    monkeypatch.setattr(parquet, "_GROUP_ROWS", 8)


def made_up(draw, second, is_listed):
    listed = {"candidates": list("abcdefghi")} if is_listed else {}
    kept, time_ms = draw.sample(range(9), draw.randrange(4)), second * 1000 + draw.randrange(1000)
    entry = entry_at(time_ms, draw.choice(CALLERS), kept=kept, **listed)
    entry.unproven = draw.random() < 0.2
    summary = summary_of(entry, draw.choice([None, [], [5, 1]]))
    summary.is_withdrawal = draw.random() < 0.1
    return summary


def filled(folder, seconds=20, day=NOW_S // DAY_S):
    """Two volumes, of which one is of callers' own lists. A clock is set back in each."""
    random.seed(day)  # as in `small_segments`
    store, draw = SummaryStore(folder, folder), random.Random(0)
    for catalogue in CATALOGUE.encoded, b"":
        times_s = [day * DAY_S + each for each in (*range(seconds), 2, 3) for _ in range(3)]
        summaries = [made_up(draw, second, not catalogue) for second in times_s]
        store.add(Packer().pack(day, catalogue, summaries))
    return store


def seal(store, size_bytes=1_500, is_over=False):
    for volume in list(store.tails):
        while due := store.due(volume, size_bytes, is_over):
            store.add_segment(store.seal(volume, due))
    return store


def listed(store, since_ms=0, until_ms=LAST_MS, caller=None):
    found = []
    while since_ms is not None:
        page = store.search(since_ms, until_ms, caller)
        found, since_ms = found + page.answers, page.next_ms
    return found


def files_of(folder):
    return sorted(folder.rglob("*.parquet"))


@pytest.mark.parametrize("is_over", [False, True])
@pytest.mark.parametrize("page_items", [260, 100_000])
def test_every_search_gives_what_it_gave_before_sealing(tmp_path, monkeypatch, is_over, page_items):
    monkeypatch.setattr("concordance.hub.audit.store._PAGE_ITEMS", page_items)
    store = filled(tmp_path)
    whole, counts = listed(store), store.on_disk
    spans = [(0, LAST_MS), (whole[9].time_ms, whole[9].time_ms + 1), (whole[5].time_ms, LAST_MS)]
    queries = [(*span, caller) for span in spans for caller in (None, "north", "no", *CALLERS[:2])]
    before = [listed(store, *each) for each in queries]
    seal(store, is_over=is_over).close()
    (store := SummaryStore(tmp_path, tmp_path)).add()
    assert len(files_of(tmp_path)) > 4 and bool(store.tails) != is_over
    assert [listed(store, *each) for each in queries] == before
    assert store.on_disk == counts and all(map(store.counts_to, whole[::20]))


def test_a_repeated_question_is_found_in_a_segment(tmp_path):
    store = seal(filled(tmp_path), is_over=True)
    first = listed(store)[0]
    assert not store.has_earlier(first, 600_000)
    first.time_ms += 5_000
    assert store.has_earlier(first, 600_000) and not store.has_earlier(first, 4_000)


def test_a_search_by_caller_reads_only_that_callers_rows(tmp_path):
    store = seal(filled(tmp_path, 200), 1 << 20, is_over=True)
    with mock.patch("os.pread", wraps=parquet.os.pread) as pread:
        listed(store)
        everybody = pread.call_count
        assert listed(store, caller="ward") and pread.call_count - everybody < everybody / 4


def test_an_ordinary_tool_reads_the_folder(tmp_path):
    store = seal(filled(tmp_path), is_over=True)
    rows = pyarrow.dataset.dataset(tmp_path / "segments").to_table().to_pylist()
    given = {row["answer_id"]: row for row in rows if not row["withdrawn"]}
    assert given.keys() == {each.answer_id for each in listed(store)}
    for each in listed(store):
        row = given[each.answer_id]
        texts = row["answer_texts"] or [CATALOGUE.texts[place] for place in row["answers"] or ()]
        assert texts == [candidate.text for candidate in each.answers]
        assert round(row["time"].timestamp() * 1000) == each.time_ms


def test_no_flipped_bit_or_cut_hides_or_changes_an_answer(tmp_path):
    store, draw = seal(filled(tmp_path, 4), 1 << 20, is_over=True), random.Random(0)
    whole, data = listed(store), (path := files_of(tmp_path)[0]).read_bytes()
    places = [0, *range(len(data) - 9, len(data)), *draw.sample(range(len(data)), 300)]
    flipped = (data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :] for at in places)
    for damaged in *flipped, b"", data[:5], data[:-1], data[100:]:
        path.write_bytes(damaged)
        with pytest.raises(DiskError, match=f"{path.name} is damaged"):
            listed(store)
    path.write_bytes(data)
    assert listed(store) == whole


def test_a_crash_between_a_segment_and_its_blocks_deletion_lists_each_answer_once(tmp_path):
    store = filled(tmp_path)
    whole, volume = listed(store), min(store.tails)
    segment = store.seal(volume, store.due(volume, 1_500, False))
    assert listed(store) == whole
    (store := SummaryStore(tmp_path, tmp_path)).add()
    assert (store.tails[volume].start, listed(store)) == (segment.end, whole)


def test_blocks_are_deleted_only_for_a_segment_that_is_whole_and_synced(tmp_path):
    store = filled(tmp_path)
    before, volume = store.tails, min(store.tails)
    segment = store.seal(volume, store.due(volume, 1_500, False))
    data = (path := store.segments.folder / segment.place).read_bytes()
    path.write_bytes(data[:-1])
    store.add_segment(segment)
    assert store.tails == before
    path.write_bytes(data)
    with mock.patch("os.fsync", side_effect=OSError(5, "I/O error")), pytest.raises(DiskError):
        store.add_segment(segment)
    assert store.tails == before
    store.add_segment(segment)
    assert store.tails[volume].start == segment.end


def test_a_search_passes_over_a_segment_that_expires_but_not_one_that_is_lost(tmp_path):
    store = seal(filled(tmp_path), is_over=True)
    files_of(tmp_path)[-1].unlink()
    with pytest.raises(DiskError, match="No such file"):
        listed(store)
    found = store._find(0, LAST_MS, None, set())
    next(found)
    while store.on_disk:
        store.expire(NOW_S)
    assert not any(each.summaries for each in found)


def test_what_0_6_0_stored_is_converted_one_way(tmp_path):
    shutil.copy(SAMPLES / "summaries-1.sqlite", tmp_path / "summaries.sqlite")
    (store := SummaryStore(tmp_path, tmp_path)).add()
    assert (whole := listed(store)) == listed(seal(store, is_over=True)) and whole
    with closing(sqlite3.connect(store.path)) as database:
        assert database.execute("SELECT count(*) FROM blocks").fetchone() == (0,)
        assert database.execute("PRAGMA user_version").fetchone() == (2,)


def test_the_sample_of_segments_opens(tmp_path):
    (
        store := SummaryStore(shutil.copytree(SAMPLES / "summaries-2", tmp_path / "a"), tmp_path)
    ).add()
    found = listed(store)
    assert (len(found), bool(store.tails), store.lack()) == (42, True, None)
    assert [each.answers for each in found[:2]] == [
        [Candidate("condition 4", "C4")],
        [Candidate("i"), Candidate("e")],
    ]


def test_the_ids_of_a_callers_list_outlast_sealing_and_their_sample_opens(tmp_path):
    summaries = [summary_of(entry_at(at, candidates=["a", "b"], kept=[1, 0]), []) for at in (1, 2)]
    summaries[0].ids = ["K2", None]
    (made := SummaryStore(tmp_path / "a", tmp_path)).add(Packer().pack(0, b"", summaries))
    sample = SummaryStore(shutil.copytree(SAMPLES / "segments-2", tmp_path / "b"), tmp_path)
    sample.add()
    for store in seal(made, is_over=True), sample:
        assert not store.tails
        assert [each.answers for each in listed(store)] == [
            [Candidate("b", "K2"), Candidate("a")],
            [Candidate("b"), Candidate("a")],
        ]


def test_a_list_with_no_ids_is_told_from_one_whose_ids_are_lost(tmp_path):
    summaries = [summary_of(entry_at(at, candidates=["a"], kept=[0]), []) for at in (1, 2)]
    summaries[0].ids = []
    (store := SummaryStore(tmp_path, tmp_path)).add(Packer().pack(0, b"", summaries))
    assert [each.ids_unknown for each in listed(store)] == [False, True]
    assert [each.ids_unknown for each in listed(seal(store, is_over=True))] == [False, True]


def test_a_copy_without_ids_does_not_stand_for_one_that_has_them(tmp_path):
    bare = summary_of(entry_at(1, candidates=["a"], kept=[0]), [])
    (store := SummaryStore(tmp_path, tmp_path)).add(Packer().pack(1, b"", [bare]))
    whole = replace(bare, ids=["K1"])
    assert store.lacking([whole]) == [whole]
    store.add(Packer().pack(0, b"", [whole]))
    assert store.lacking([whole]) == store.lacking([bare]) == []
    assert [each.answers for each in listed(store)] == [[Candidate("a", "K1")]]


def test_a_page_of_long_texts_is_cut_by_its_bytes(tmp_path):
    texts = [f"{at}".ljust(1_000, "x") for at in range(500)]
    entries = (entry_at(at, candidates=texts, kept=range(500)) for at in range(1, 60))
    (store := SummaryStore(tmp_path, tmp_path)).add(
        Packer().pack(0, b"", [summary_of(each, []) for each in entries])
    )
    assert len(store.search(0, LAST_MS).answers) < 30 and len(listed(store)) == 59


async def with_history(hub, *others, seconds=60):
    """After it, no journal has the answers, and most are in segments."""
    given = set().union(*(hub.answer(2, NOW_S + second) for second in range(seconds)))
    await asyncio.sleep(65)
    assert all(len(files_of(each.folder)) > 2 for each in (hub, *others))
    return given


@story()
async def test_replicas_seal_the_same_files_and_send_each_other_none(a, b, c):
    with mock.patch("concordance.hub.audit.fetching.SegmentWanted", side_effect=AssertionError):
        given = await with_history(a, b, c)
    assert len({tuple(path.name for path in files_of(hub.folder)) for hub in (a, b, c)}) == 1
    assert [(await hub.held(), hub.audit.alert) for hub in (a, b, c)] == [(given, None)] * 3


@story(answering=1)
async def test_every_hub_is_wiped_in_turn_as_soon_as_the_last_has_its_segments(a, b, c, only):
    given = await with_history(a, b, c) | await with_history(only)
    for hub in a, b, c:
        given |= b.answer(3, NOW_S + 100)
        await asyncio.sleep(1)
        await hub.restart(wipe=True)
        await asyncio.sleep(0.002)
        assert "recovering" in hub.audit.alert
        async with asyncio.timeout(5):
            while hub.audit.exchange.unrecovered:
                await asyncio.sleep(0.001)
    assert [await hub.held() for hub in (a, b, c)] == [given] * 3


@story()
async def test_a_distant_replica_takes_each_piece_once_from_both_hubs_with_a_window(a, b, c):
    await with_history(a, b, c, seconds=300)
    sent, send, now = Counter(), Link.send, asyncio.get_running_loop().time

    def count(link, message):
        if isinstance(message, SegmentPiece):
            sent[link.sender.name, message.name, message.offset] += 1
        elif isinstance(message, AuditBlocks):
            assert all(e.number in a.audit.summaries.tails[e.volume] for e in message.blocks)
        send(link, message)

    c.delay_s = 1
    with mock.patch.object(Link, "send", count), mock.patch.object(Link, "send_now", count):
        await c.restart(wipe=True)
        began_s = now()
        while len(files_of(c.folder)) < len(files_of(a.folder)):
            await asyncio.sleep(0.5)
    assert len({key[1:] for key in sent}) == sent.total() > 15 * (now() - began_s)
    assert {key[0] for key in sent} == {a.name, b.name}


@story()
async def test_a_copy_goes_on_from_another_hub_when_its_sender_dies(a, b, c):
    given, c.delay_s = await with_history(a, b, c), 0.1
    await c.restart(wipe=True)
    while not any(each.pieces for each in c.audit.exchange._fetcher._arriving.values()):
        await asyncio.sleep(0.01)
    await a.kill()
    await asyncio.sleep(5)
    assert await c.held() == given


@story()
async def test_a_damaged_segment_is_neither_hidden_nor_copied_and_is_supplied_again(a, b, c):
    given = await with_history(a, b, c)
    (path := files_of(a.folder)[1]).write_bytes(b"?" + path.read_bytes()[1:])
    with pytest.raises(HubRefusal, match="is damaged"):
        await a.held()
    b.is_linked = False
    await c.restart(wipe=True)
    await asyncio.sleep(3)
    assert f"{path.name} of {a.name} is damaged" in c.audit.alert
    assert len(files_of(c.folder)) == len(files_of(a.folder)) - 1
    path.unlink()
    await asyncio.sleep(3)
    assert "some files are missing" in a.audit.alert
    await b.restart()
    await asyncio.sleep(10)
    assert [(await hub.held(), hub.audit.alert) for hub in (a, b, c)] == [(given, None)] * 3


@story()
async def test_a_rolled_back_replica_whose_blocks_end_within_a_segment_catches_up(a, b, c):
    given = a.answer(2)
    await asyncio.sleep(1)
    old_disk = shutil.copytree(c.folder, c.folder.with_name("old"))
    given |= await with_history(a, b, c)
    await c.restart(old_disk)
    await asyncio.sleep(3)
    assert (await c.held(), c.audit.summaries.tails) == (given, a.audit.summaries.tails)


@story()
async def test_a_replica_whose_blocks_end_within_a_later_segment_goes_on(a, b, c):
    given = set().union(*(a.answer(2, NOW_S + second) for second in range(20)))
    await asyncio.sleep(1)
    await c.kill()
    given |= await with_history(a, b)
    with mock.patch("concordance.hub.audit.sealing._SEGMENT_BYTES", 1 << 20):
        c.start()
        await asyncio.sleep(5)
        assert c.audit.lag
        await asyncio.sleep(60)
    assert (await c.held(), c.audit.alert) == (given, None)


@story()
async def test_lists_are_not_sealed_beside_a_replica_that_cannot_read_their_ids(a, b, c):
    def formats():
        return {
            pyarrow.parquet.read_metadata(e).metadata[b"concordance"] for e in files_of(a.folder)
        }

    def take_as_from_0_7(link, held):
        take(link, replace(held, reads_ids=link.channel.peer.name != c.name))

    take = a.audit.exchange._take
    with mock.patch.object(a.audit.exchange, "_take", take_as_from_0_7):
        await asyncio.sleep(3)
        given = a.answer(2) | a.answer(2, candidates=["x", "y"], kept=[1])
        await asyncio.sleep(3)
        with days_later(1):
            await asyncio.sleep(800)
        assert formats() == {b"1"}
    with days_later(1):
        await asyncio.sleep(70)
    assert (formats(), await a.held()) == ({b"1", b"2"}, given)


@story()
async def test_nothing_is_sealed_beside_a_hub_that_takes_only_blocks(a, b, c):
    with mock.patch("concordance.hub.audit.exchange.find_spec", return_value=None):
        await c.restart()
        given = set().union(*(a.answer(2, NOW_S + second) for second in range(60)))
        await asyncio.sleep(130)
        assert not files_of(a.folder.parent) and f"{c.name} must be linked" in a.audit.alert
        await c.restart(wipe=True)
        await asyncio.sleep(3)
        assert await c.held() == given
    await c.restart()
    await asyncio.sleep(65)
    assert files_of(a.folder) and (await a.held(), a.audit.alert) == (given, None)


@story(1)
async def test_a_full_disk_leaves_the_blocks_in_place(hub):
    given = set().union(*(hub.answer(2, NOW_S + second) for second in range(60)))
    await asyncio.sleep(40)
    with mock.patch("pathlib.Path.rename", side_effect=OSError(28, "No space left on device")):
        await asyncio.sleep(30)
    assert "No space" in hub.audit.alert and await hub.held() == given
    await asyncio.sleep(60)
    assert (await hub.held(), hub.audit.alert, bool(files_of(hub.folder))) == (given, None, True)


@story(1)
async def test_a_days_rest_is_sealed_the_next_day_and_all_goes_when_it_is_too_old(hub):
    given = await with_history(hub)
    with days_later(1):
        await asyncio.sleep(700)
    assert (await hub.held(), hub.audit.summaries.tails) == (given, {})
    with days_later(91):
        await asyncio.sleep(5)
    assert (await hub.held(), list(hub.folder.glob("audit/segments/*"))) == (set(), [])
    assert (hub.audit.summaries.on_disk, hub.audit.alert) == ({}, None)


def journals_of(hub):
    return sum(len(list(read(path))) for path in journal_files(hub.folder / "audit"))


@story(1)
async def test_a_lone_hub_goes_on_when_its_segments_are_moved_away(hub):
    await with_history(hub)
    with mock.patch("concordance.hub.audit.sealing._SEGMENT_BYTES", 1):
        await asyncio.sleep(60)
    assert not hub.audit.summaries.tails
    *_, last = sorted(hub.audit.summaries.segments)
    (hub.audit.summaries.segments.folder / last.place).unlink()
    await asyncio.sleep(2)
    later = hub.answer(2, NOW_S + 100)
    await asyncio.sleep(100)
    assert (await hub.held((NOW_S + 100) * 1000), journals_of(hub)) == (later, 0)
    assert "some files are missing" in hub.audit.alert


@story()
async def test_a_replica_without_pyarrow_still_gets_every_segment(a, b, c):
    await with_history(a, b, c)
    with mock.patch("concordance.hub.audit.exchange.find_spec", return_value=None):
        await c.restart(wipe=True)
    await asyncio.sleep(5)
    assert (len(files_of(c.folder)), c.audit.lag) == (len(files_of(a.folder)), None)


@story(2)
async def test_a_segment_that_every_replica_has_lost_holds_up_no_older_one(a, b):
    await with_history(a, b)
    with days_later(1):
        await with_history(a, b)
        await b.kill()
        first = a.audit.summaries.segments.by_volume[max(a.audit.summaries.on_disk)][0]
        (a.audit.summaries.segments.folder / first.place).unlink()
        shutil.rmtree(b.folder)
        with mock.patch("concordance.hub.audit.exchange._MOST_OFFERED", 2):
            b.start()
            await asyncio.sleep(30)
    assert set(b.audit.summaries.segments) == set(a.audit.summaries.segments)


@story()
async def test_every_replica_knows_that_it_lacks_what_one_has_yet_to_restore(a, b, c):
    await with_history(a, b, c)
    (flag := a.audit.summaries.segments.folder / RESTORING).touch()
    await asyncio.sleep(3)
    assert f"a restore at {a.name} has yet to copy" in b.audit.lag
    flag.unlink()
    await asyncio.sleep(3)
    assert [hub.audit.lag for hub in (a, b, c)] == [None] * 3


def test_sealing_replaces_a_damaged_file_of_the_same_name(tmp_path):
    store = filled(tmp_path)
    whole, volume = listed(store), min(store.tails)
    segment = store.seal(volume, store.due(volume, 1_500, False))
    (path := store.segments.folder / segment.place).write_bytes(path.read_bytes()[::-1])
    store.add_segment(store.seal(volume, store.due(volume, 1_500, False)))
    assert (store.tails[volume].start, listed(store)) == (segment.end, whole)
