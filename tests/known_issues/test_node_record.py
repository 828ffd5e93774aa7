"""What a node's own record can still lack."""

import os

from concordance.node.config import RecordConfig
from concordance.node.record.files import files_in
from concordance.node.record.recorder import Recorder
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NAMES, batch


@known("hubs can refill only the scores that an answer used")
def test_a_line_would_outlast_a_power_cut_once_its_scores_may_leave(tmp_path, monkeypatch):
    flushed = []
    monkeypatch.setattr(os, "fsync", lambda file: flushed.append(os.fstat(file).st_ino))
    Recorder(tmp_path, RecordConfig()).note(batch(1), NAMES)
    with the_fault():
        assert files_in(tmp_path)[0].stat().st_ino in flushed
