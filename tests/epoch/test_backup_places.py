"""Backups go where the manual's command says, on any file system, beside other writers."""

import errno
import fcntl
from unittest import mock

import pytest

from concordance.cli.commands import backup
from concordance.durable import creating
from concordance.errors import ConcordanceError
from tests.epoch.test_incremental_backups import backed_up, folder, restored, store
from tests.hub.test_segments import filled, listed, seal

__all__ = ["folder", "store"]


def run_command(store, name):
    with mock.patch.multiple(
        backup,
        _open=lambda _: (mock.Mock(), store, None),
        _book=lambda _: mock.Mock(consortium=mock.Mock(hubs=["hub-0"]), answering=()),
        interrupt_on_signals=tuple,
    ):
        backup.back_up_hub(None, name)


def test_a_name_that_ends_in_a_slash_makes_a_folder(tmp_path, store):
    for _ in range(2):
        run_command(store, f"{tmp_path}/backups/")
    assert len(list(tmp_path.glob("backups/*.zip"))) == 2


@pytest.mark.parametrize("name", ["a-file/", "not-mounted/backups/"])
def test_a_folder_that_cannot_be_made_is_refused(tmp_path, store, name):
    (tmp_path / "a-file").touch()
    with pytest.raises(ConcordanceError, match="cannot make the folder"):
        run_command(store, f"{tmp_path}/{name}")


def test_a_backup_needs_no_hard_links(tmp_path, store, folder):
    whole = listed(seal(filled(store.folder.parent / "audit")))
    with mock.patch("os.link", side_effect=OSError(errno.EPERM, "Operation not permitted")):
        backed_up(store, folder)
    assert listed(restored(tmp_path / "new", *folder.glob("*.zip"))[1]) == whole


def test_a_writer_whose_draft_is_swept_before_it_is_locked_makes_another(tmp_path):
    lock = fcntl.flock

    def after_another_writer(*given):
        with mock.patch("fcntl.flock", lock):
            if not (other := tmp_path / "other").exists():
                with creating(other):
                    pass
        lock(*given)

    with mock.patch("fcntl.flock", after_another_writer), creating(tmp_path / "own") as file:
        file.write(b"whole")
    assert {e.name: e.read_bytes() for e in tmp_path.iterdir()} == {"own": b"whole", "other": b""}
