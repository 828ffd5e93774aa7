"""What a scorer keeps on disk and in memory, and what it says of a model that it did not fit."""

import re
from pathlib import Path

import pytest

from concordance.node.search import stored_models
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of, snapshot_of
from tests.search.test_fitting import CATALOGUE, NAMES, hospital, opened


def test_a_fit_that_is_skipped_is_logged(tmp_path, caplog):
    scorer = scorer_of(tmp_path, hospital(coded=True))
    scorer.for_catalogue(CATALOGUE)
    assert "no model is fitted" not in caplog.text
    scorer.for_catalogue([Condition("mumps", "B26"), Condition("measles", "B05")])
    assert "no model is fitted" in caplog.text


def test_a_model_in_use_is_not_evicted_and_an_unreadable_one_is_fitted_again(tmp_path, monkeypatch):
    monkeypatch.setattr(stored_models, "_MOST_STORED", 1)
    snapshot = snapshot_of(tmp_path, hospital())
    in_use = opened(snapshot).for_catalogue(CATALOGUE)
    [path] = snapshot.glob("model-*")
    opened(snapshot).for_catalogue(CATALOGUE[1:])
    assert path.exists()
    path.unlink()
    path.symlink_to(path.name)  # which not even root can read
    assert opened(snapshot).for_catalogue(CATALOGUE).best("aura", 3) == in_use.best("aura", 3)


@pytest.mark.skipif(not Path("/proc/self/smaps").exists(), reason="it reads Linux's page counts")
def test_the_index_leaves_memory_once_a_list_is_profiled(tmp_path):
    scorer = opened(snapshot := snapshot_of(tmp_path, hospital()))
    scorer.score("wheeze", NAMES)
    mapping = rf"(?s){re.escape(str(snapshot))}/terms\.bin.*?Rss: +(\d+)"
    assert re.findall(mapping, Path("/proc/self/smaps").read_text()) == ["0"]
