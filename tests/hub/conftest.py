"""A disk that a test can fill."""

import errno
import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

DISK_BYTES = 2 << 20


@pytest.fixture(params=["mounted", "imitated"])
def small_disk(request, tmp_path, monkeypatch):
    """A folder that holds `DISK_BYTES`. Any user can run the imitation."""
    if request.param == "mounted":
        command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", tmp_path]
        if not shutil.which("mount") or subprocess.run(command, capture_output=True).returncode:
            pytest.skip("this user can't mount a file system")
        yield tmp_path
        subprocess.run(["umount", tmp_path], check=True)
        return

    def usage(path=None):
        used = sum(each.stat().st_size for each in tmp_path.iterdir())
        return SimpleNamespace(total=DISK_BYTES, free=DISK_BYTES - used)

    def fsync(descriptor):
        if usage().free < 0:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr("shutil.disk_usage", usage)
    monkeypatch.setattr("os.fsync", fsync)
    yield tmp_path
