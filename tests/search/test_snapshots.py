import signal
import subprocess
import sys

import pytest

from concordance.errors import ConcordanceError
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer
from tests.clusters import concordance
from tests.search.corpora import snapshot_of, supported


def source(folder, diagnosis):
    path = folder / f"{diagnosis}.csv"
    path.write_text(f"id,text\n1,fever {diagnosis}\n")
    return path


def stored(data_dir):
    return sorted(path.name for path in (data_dir / "snapshots").iterdir())


def served(data_dir):
    """What each snapshot says, oldest first."""
    options = [{"snapshot": str(each), "min_patients": 1} for each in snapshots.listed(data_dir)]
    return [supported(open_scorer("test", each), "fever", ["flu", "gout"]) for each in options]


def test_a_corpus_is_indexed_once_and_replaced_when_it_changes(tmp_path):
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    first = snapshots.listed(tmp_path)
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    assert snapshots.listed(tmp_path) == first
    snapshots.ensure(tmp_path, source(tmp_path, "gout"))
    assert served(tmp_path) == [{"gout"}]


def test_a_restart_does_not_bring_back_a_corpus_that_a_later_snapshot_replaced(tmp_path):
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    snapshots.build(tmp_path, [source(tmp_path, "gout")])
    assert served(tmp_path) == [{"flu"}, {"gout"}]
    snapshots.retire(snapshots.listed(tmp_path)[0])
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    assert served(tmp_path) == [{"gout"}]


def test_a_finished_snapshot_serves_as_a_corpus_and_outlives_its_copy(tmp_path):
    original = snapshot_of(tmp_path, ["fever flu"])
    for _ in range(2):
        snapshots.ensure(tmp_path, original)
        assert served(tmp_path) == [{"flu"}]
        snapshots.retire(snapshots.listed(tmp_path)[0])


def test_a_failed_build_leaves_the_old_snapshot_and_nothing_else(tmp_path):
    snapshots.build(tmp_path, [source(tmp_path, "flu")])
    (tmp_path / "bad.jsonl").write_text("{")
    with pytest.raises(ConcordanceError):
        snapshots.build(tmp_path, [source(tmp_path, "gout"), tmp_path / "bad.jsonl"])
    assert served(tmp_path) == [{"flu"}]
    assert stored(tmp_path) == ["000001", "lock"]


def test_a_killed_build_leaves_the_old_snapshot_and_the_next_one_sweeps_up(tmp_path):
    snapshots.build(tmp_path, [source(tmp_path, "flu")])
    script = (
        "import os, pathlib, sys; from concordance.node import snapshots;"
        "folder, source = map(pathlib.Path, sys.argv[1:]);"
        "snapshots.build(folder, [source], progress=lambda count: os.kill(os.getpid(), 9))"
    )
    killed = subprocess.run([sys.executable, "-c", script, tmp_path, source(tmp_path, "gout")])
    assert killed.returncode == -signal.SIGKILL
    assert served(tmp_path) == [{"flu"}]
    snapshots.build(tmp_path, [source(tmp_path, "gout")])
    assert stored(tmp_path) == ["000001", "000002", "lock"]


def test_a_second_build_at_once_is_refused(tmp_path):
    sources = [source(tmp_path, "flu")]
    with pytest.raises(ConcordanceError, match="already indexing"):
        snapshots.build(tmp_path, sources, progress=lambda _: snapshots.build(tmp_path, sources))


def test_node_index_leaves_out_the_excluded_and_says_what_it_did(tmp_path, make_cluster):
    cluster = make_cluster(start=False)
    notes, ids = tmp_path / "notes.csv", tmp_path / "ids.txt"
    notes.write_text("id,text,patient\na,fever flu,\nb,fever gout,p1\nc,fever gout,p2\n")
    ids.write_text("\ufeffb\r\np2\r\n\r\n[bold]typo\r\n")
    done = concordance("node", "index", cluster.config_path("hospital-00"), notes, "--exclude", ids)
    assert served(cluster.config("hospital-00").data_dir) == [{"flu"}]
    assert "holds 1 documents" in done.stdout
    assert "1 name no patient" in done.stdout
    assert "1 ids to exclude matched nothing, such as '[bold]typo'" in done.stdout
