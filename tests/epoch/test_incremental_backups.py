"""A backup to a folder copies each segment once, and a restore lets the hub start before them."""

import os
import shutil
import zipfile
from pathlib import Path
from unittest import mock

import pytest

from concordance.epoch.store import Damaged, DiskError, Store
from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.segments import Segments
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.backup import back_up, restore
from tests.hub.test_audit_summaries import NOW_S
from tests.hub.test_segments import files_of, filled, listed, seal

SAMPLES = Path(__file__).parents[1] / "samples"


@pytest.fixture
def store(tmp_path):
    restore(store := Store(tmp_path / "data", "test"), SAMPLES / "backup-1.zip")
    return store


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "backups").mkdir()
    return tmp_path / "backups"


def backed_up(store, target):
    audit = store.folder.parent / "audit"
    return back_up(store, target, SummaryStore(audit, audit))


def opened(audit):
    (summaries := SummaryStore(audit, audit.parent)).add()
    return summaries


def restored(data_dir, source, **options):
    audit = data_dir / "audit"
    backup, _ = restore(Store(data_dir, "test"), source, SummaryStore(audit, data_dir), **options)
    return backup, opened(audit)


def test_the_next_days_backup_copies_only_that_day_and_each_restores_whole(tmp_path, store, folder):
    audit = store.folder.parent / "audit"
    first_day = listed(seal(filled(audit), is_over=True))
    backed_up(store, folder)
    (first,), old = folder.glob("*.zip"), len(files_of(folder))
    both_days = listed(seal(filled(audit, day=NOW_S // DAY_S + 1)))
    with mock.patch.object(Segments, "read", autospec=True, side_effect=Segments.read) as read:
        assert backed_up(store, folder).gaps == []
    assert 0 < read.call_count == len(files_of(audit)) - old
    (second,) = set(folder.glob("*.zip")) - {first}
    assert listed(restored(tmp_path / "first", first)[1]) == first_day
    assert listed(restored(tmp_path / "second", second)[1]) == both_days


def test_a_backup_to_a_file_needs_nothing_beside_it(tmp_path, store, folder):
    whole = listed(seal(filled(store.folder.parent / "audit")))
    made = backed_up(store, folder / "backup.zip")
    backup, summaries = restored(tmp_path / "new", folder / "backup.zip")
    assert (listed(summaries), summaries.lack(), files_of(folder)) == (whole, None, [])
    assert backup.answers == made.answers


def test_a_hub_may_start_before_the_segments_and_says_that_it_lacks_them(tmp_path, store, folder):
    whole, running = listed(seal(filled(store.folder.parent / "audit", 60))), []
    backed_up(store, folder)

    def start():
        os.close(Store(tmp_path / "new", "test").lock())
        running.append(summaries := opened(tmp_path / "new/audit"))
        assert len(files_of(tmp_path / "new")) == 2 < len(files_of(folder))
        assert listed(summaries)[-5:] == whole[-5:] and "a restore has yet" in summaries.lack()

    restored(tmp_path / "new", next(folder.glob("*.zip")), on_ready=start)
    running[0].expire(0)
    assert (listed(running[0]), running[0].lack()) == (whole, None)


def test_a_restore_that_was_stopped_is_finished_by_the_next(tmp_path, store, folder):
    whole = listed(seal(filled(store.folder.parent / "audit")))
    backed_up(store, source := folder / "backup.zip")
    with pytest.raises(KeyboardInterrupt):
        restored(tmp_path / "new", source, on_ready=mock.Mock(side_effect=KeyboardInterrupt))
    assert opened(tmp_path / "new/audit").lack()
    assert "lacks some summaries" in backed_up(Store(tmp_path / "new", "test"), folder).gaps[-1]
    _, summaries = restored(tmp_path / "new", source)
    assert (listed(summaries), summaries.lack()) == (whole, None)


def test_a_restore_onto_a_disk_whose_blocks_end_early_leaves_no_gap(tmp_path, store, folder):
    summaries = filled(store.folder.parent / "audit", 60)
    whole = listed(summaries)
    opened(tmp_path / "old/audit").add(e for e in summaries.every_block() if e.number < 15)
    seal(summaries)
    backed_up(store, source := folder / "backup.zip")
    _, merged = restored(tmp_path / "old", source)
    assert (listed(merged), merged.on_disk, merged.lack()) == (whole, summaries.on_disk, None)


def test_segments_that_are_gone_or_damaged_are_named_and_the_rest_restored(tmp_path, store, folder):
    seal(filled(store.folder.parent / "audit"), is_over=True)
    backed_up(store, folder)
    (source,), (gone, damaged, *rest) = folder.glob("*.zip"), files_of(folder)
    gone.unlink()
    assert "1 of its" in restored(tmp_path / "first", source)[0].gaps[-1]
    damaged.write_bytes(damaged.read_bytes()[::-1])
    with pytest.raises(Damaged, match=damaged.name):
        restored(tmp_path / "second", source)
    assert len(files_of(tmp_path / "second")) == len(rest)


def test_a_damaged_segment_fails_a_backup_and_a_missing_one_is_named(store, folder):
    seal(filled(audit := store.folder.parent / "audit"))
    (path := files_of(audit)[0]).write_bytes(b"")
    with pytest.raises(DiskError, match="is damaged"):
        backed_up(store, folder)
    assert not list(folder.glob("*.zip"))
    path.unlink()
    assert "lacks some summaries" in backed_up(store, folder).gaps[-1]


def test_the_sample_with_segments_opens(tmp_path):
    source = shutil.copytree(SAMPLES / "backup-3", tmp_path / "copy") / "backup.zip"
    assert "segments.json" in zipfile.ZipFile(source).namelist()
    sample = opened(shutil.copytree(SAMPLES / "summaries-2", tmp_path / "sample"))
    assert listed(restored(tmp_path / "new", source)[1]) == listed(sample)


def test_a_backup_mends_a_segment_that_was_cut_short_in_its_folder(tmp_path, store, folder):
    whole = listed(seal(filled(store.folder.parent / "audit")))
    backed_up(store, folder)
    next(folder.glob("*.zip")).unlink()
    (path := files_of(folder)[0]).write_bytes(path.read_bytes()[:100])
    assert backed_up(store, folder).gaps == []
    assert listed(restored(tmp_path / "new", next(folder.glob("*.zip")))[1]) == whole


def of_one_volume(audit):
    """Its segments, in order. Its tail follows them."""
    (segments := Segments(audit / "segments")).look(at_all=True)
    return [segments.folder / each.place for each in segments.by_volume[min(segments.by_volume)]]


@pytest.mark.parametrize("gone", [slice(-1, None), slice(None)], ids=["the last", "all"])
def test_a_backup_names_the_loss_of_segments_before_a_tail(tmp_path, store, folder, gone):
    summaries = seal(filled(audit := store.folder.parent / "audit"))
    paths, tails = of_one_volume(audit), summaries.tails
    for path in paths[gone]:
        path.unlink()
    assert "lacks some summaries" in backed_up(store, source := folder / "backup.zip").gaps[-1]
    assert restored(tmp_path / "new", source)[1].tails == tails


@pytest.mark.parametrize("gone", [slice(1), slice(1, 2), slice(None)], ids=str)
@pytest.mark.parametrize("has_segments", [False, True])
def test_a_backup_from_before_sealing_brings_back_a_lost_segment(store, folder, gone, has_segments):
    audit = store.folder.parent / "audit"
    if has_segments:
        seal(filled(audit, day=NOW_S // DAY_S - 1), is_over=True)
    whole = listed(summaries := filled(audit, day=NOW_S // DAY_S))
    backed_up(store, source := folder / "backup.zip")
    volume = max(seal(summaries).tails)
    summaries.close()
    for each in summaries.segments.by_volume[volume][gone]:
        (summaries.segments.folder / each.place).unlink()
    _, merged = restored(store.folder.parent, source)
    assert (listed(merged), merged.lack()) == (whole, None)


def test_a_segment_that_a_backup_has_lost_costs_an_old_disk_no_later_block(tmp_path, store, folder):
    summaries = filled(store.folder.parent / "audit", 60)
    opened(tmp_path / "old/audit").add(e for e in summaries.every_block() if e.number < 5)
    seal(summaries)
    backed_up(store, folder)
    of_one_volume(folder)[0].unlink()
    source = next(folder.glob("*.zip"))
    onto_empty, onto_old = (listed(restored(tmp_path / e, source)[1]) for e in ("new", "old"))
    assert [each for each in onto_empty if each not in onto_old] == []


def test_a_restored_hub_knows_its_newest_day_before_it_trusts_its_clock(tmp_path, store, folder):
    """Retention begins its paced time from the days on disk, and else from the clock."""
    seal(filled(store.folder.parent / "audit"), is_over=True)
    backed_up(store, folder)

    def start():
        assert opened(tmp_path / "new/audit").days == {NOW_S // DAY_S}

    restored(tmp_path / "new", next(folder.glob("*.zip")), on_ready=start)
