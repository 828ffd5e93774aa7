"""A lost or damaged segment is noticed, and costs only the summaries that it held."""

import asyncio
import shutil

from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.segments import Segments
from tests.epoch.test_incremental_backups import backed_up, folder, of_one_volume, opened, store
from tests.hub.test_audit_summaries import NOW_S, days_later, story
from tests.hub.test_segments import files_of, filled, listed, seal, small_segments, with_history

__all__ = ["folder", "small_segments", "store"]


def test_a_backup_mends_a_segment_that_has_rotted_in_its_folder(store, folder):
    held = seal(filled(store.folder.parent / "audit")).segments
    backed_up(store, folder)
    (path := files_of(folder)[0]).write_bytes(path.read_bytes()[::-1])
    backed_up(store, folder)
    assert all(map(Segments(folder / "segments").read, held))


def test_a_hub_and_its_backup_notice_the_loss_of_a_days_last_segment(store, folder):
    seal(filled(audit := store.folder.parent / "audit"), is_over=True).close()
    of_one_volume(audit)[-1].unlink()
    assert opened(audit).lack()
    assert "lacks some summaries" in backed_up(store, folder).gaps[0]


def test_the_loss_of_a_whole_day_is_noticed_until_that_day_is_too_old(tmp_path):
    seal(filled(tmp_path), is_over=True).close()
    shutil.rmtree(tmp_path / "segments")
    summaries = opened(tmp_path)
    assert summaries.lack()
    summaries.expire(NOW_S // DAY_S + 1)
    assert not summaries.lack() and not opened(tmp_path).lack()


def test_summaries_that_follow_lost_segments_are_listed_and_can_be_sealed(tmp_path):
    held = seal(filled(tmp_path))
    whole = {each.answer_id: each for each in listed(held)}
    held.close()
    for path in files_of(tmp_path):
        path.unlink()
    found = listed(summaries := opened(tmp_path))
    assert found and len(summaries.tails) == 2
    for each in found:
        for given, served in zip(each.answers, whole[each.answer_id].answers, strict=True):
            stand_in = served.id and f"condition {int(served.id[1:]):05} of a pruned catalogue"
            assert given.text == (stand_in or served.text)
    assert listed(seal(summaries, is_over=True)) == found


@story(2)
async def test_answers_beyond_a_gap_that_all_replicas_share_are_copied_and_confirmed(a, b):
    await with_history(a, b)
    for hub in a, b:
        of_one_volume(hub.folder / "audit")[0].unlink()
    soon = a.answer(1, NOW_S + 100)
    await asyncio.sleep(3)
    later = a.answer(1, NOW_S + 101)
    await asyncio.sleep(3)
    assert (later <= await b.held(), b.audit.summaries.unsaved) == (True, ())
    await asyncio.sleep(70)
    page = await asyncio.to_thread(b.audit.summaries.search, 0, (NOW_S + 200) * 1000)
    assert soon | later <= {each.answer_id for each in page.answers}
    for held in a.audit.summaries, b.audit.summaries:
        assert held.broken and held.broken.keys().isdisjoint(held.tails)
    for summary in page.answers:
        await b.audit.copied(summary)
    with days_later(91):
        await asyncio.sleep(10)
        assert [(await hub.held(), hub.audit.alert) for hub in (a, b)] == [(set(), None)] * 2
