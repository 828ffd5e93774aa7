"""What a lost or damaged segment costs when no other replica has it."""

from concordance.epoch.store import DiskError
from concordance.hub.audit.segments import Segments
from tests.epoch.test_incremental_backups import backed_up, folder, of_one_volume, opened, store
from tests.hub.test_segments import files_of, filled, listed, seal
from tests.known_issues.showing import known, the_fault

__all__ = ["folder", "store"]


@known("to read them all would make each backup as slow as the first")
def test_a_backup_mends_a_segment_that_has_rotted_in_its_folder(store, folder):
    held = seal(filled(store.folder.parent / "audit")).segments
    backed_up(store, folder)
    (path := files_of(folder)[0]).write_bytes(path.read_bytes()[::-1])
    backed_up(store, folder)
    with the_fault(DiskError):
        assert all(map(Segments(folder / "segments").read, held))


@known("the files' names are the only list of them")
def test_a_hub_notices_the_loss_of_a_days_last_segment(tmp_path):
    seal(filled(tmp_path), is_over=True).close()
    of_one_volume(tmp_path)[-1].unlink()
    lack = opened(tmp_path).lack()
    with the_fault():
        assert lack


@known("only segments then had the names of the conditions")
def test_summaries_that_follow_lost_segments_are_listed(tmp_path):
    seal(filled(tmp_path)).close()
    for path in files_of(tmp_path):
        path.unlink()
    assert (summaries := opened(tmp_path)).tails
    with the_fault(DiskError):
        assert listed(summaries)
