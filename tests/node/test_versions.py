"""Which snapshots and settings a node serves, across indexing, deletion and restarts."""

import asyncio
import json
import shutil
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.node import snapshots, versions
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import Busy
from concordance.node.search.scorer import open_scorer
from concordance.node.versions import ScorerVersions

PLUG_IN = ScorerConfig("tests.node.test_versions:plug_in")
plug_in = open_scorer


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "_LOOK_AT_DISK_S", 0.01)
    (kept := tmp_path / "excluded.json").write_text("{}")
    config = NodeConfig(
        name="north", data_dir=tmp_path / "data", exclusions=kept, tls=None, consortium=None
    )
    index(config, "gout")
    return config


def index(config, diagnosis):
    source = config.data_dir.with_name("notes.jsonl")
    notes = [{"id": n, "patient": n, "text": f"Sore toe. Dx: {diagnosis}"} for n in range(9)]
    source.write_text("".join(json.dumps(note) + "\n" for note in notes))
    return snapshots.build(config.data_dir, [source])


def watch(served, *steps):
    """Runs the versions, and calls each step until it returns something true."""

    async def main():
        running = asyncio.create_task(served.run(lambda: None))
        async with asyncio.timeout(30):
            for step in steps:
                while not step():
                    assert not running.done()
                    await asyncio.sleep(0.01)

    asyncio.run(main())


def calibrated(config):
    """Starts a node, lets an epoch name its newest version, and returns that fingerprint."""
    served, record = ScorerVersions(config), config.data_dir / "in-use.toml"
    record.unlink(missing_ok=True)
    served.mark_in_use(served.fingerprints[-1])
    watch(served, record.exists, lambda: len(snapshots.listed(config.data_dir)) <= 1)
    [fingerprint] = served.fingerprints
    return fingerprint


def favourite(served, fingerprint=""):
    if (opened := served.find(fingerprint)) is None:
        return None
    weights = opened.scorer.score("sore toe", ["gout", "syphilis"])
    return "gout" if weights[0] > weights[1] else "syphilis"


@pytest.mark.parametrize("whole_folder", [False, True])
def test_a_deleted_snapshot_stops_serving_though_its_number_is_used_again(config, whole_folder):
    wrong = index(config, "syphilis")
    served = ScorerVersions(config)
    assert favourite(served) == "syphilis"
    fingerprint = served.fingerprints[-1]
    served.mark_in_use(fingerprint)
    shutil.rmtree(wrong.parent if whole_folder else wrong)
    right = index(config, "gout")
    watch(served, lambda: favourite(served) == "gout" and served.find("").snapshot == right)
    assert served.find(fingerprint) is None
    assert right.exists()


def test_with_every_snapshot_deleted_a_node_offers_nothing(config):
    served = ScorerVersions(config)
    shutil.rmtree(config.data_dir)
    watch(served, lambda: served.fingerprints == ())
    assert served.find("") is None


def test_an_epoch_on_a_new_snapshot_deletes_the_older(config):
    newer = index(config, "syphilis")
    calibrated(config)
    assert snapshots.listed(config.data_dir) == [newer]


def test_a_node_starts_if_any_snapshot_opens(config):
    (index(config, "syphilis") / "snapshot.json").unlink()
    assert favourite(ScorerVersions(config)) == "gout"
    (snapshots.listed(config.data_dir)[0] / "snapshot.json").unlink()
    with pytest.raises(ConcordanceError, match="000002"):
        ScorerVersions(config)


@pytest.mark.parametrize("change", [{"scorer": PLUG_IN}, {"min_patients": 2}, {"support_step": 1}])
def test_old_settings_serve_through_restarts_until_an_epoch_takes_the_new(config, change):
    old, changed = calibrated(config), replace(config, **change)
    for _ in range(2):
        served = ScorerVersions(changed)
        assert served.fingerprints[0] == old != served.fingerprints[1]
        assert favourite(served, old) == "gout"
    new = calibrated(changed)
    assert ScorerVersions(changed).fingerprints == (new,) == served.fingerprints[1:]
    assert len(snapshots.listed(config.data_dir)) == 1


def in_a_bridge(config, changed):
    """From `config` to `changed`. Hubs then name the outgoing version as the one in use."""
    first, record = calibrated(config), config.data_dir / "in-use.toml"
    served = ScorerVersions(changed)
    record.unlink()
    served.mark_in_use(first, fallback=served.fingerprints[-1])
    watch(served, record.exists)
    return served.fingerprints


def test_both_of_a_bridges_settings_serve_through_a_further_change(config):
    first, second = in_a_bridge(config, replace(config, scorer=PLUG_IN))
    record = config.data_dir / "in-use.toml"
    served = ScorerVersions(third := replace(config, scorer=PLUG_IN, min_patients=2))
    assert {first, second} < set(served.fingerprints)
    served.mark_in_use(second)
    watch(served, lambda: first not in record.read_text())
    assert ScorerVersions(third).fingerprints == (second, served.fingerprints[-1])


@pytest.mark.parametrize("change", [{}, {"min_patients": 2}], ids=["put back", "a third"])
def test_a_bridges_settings_are_kept_while_they_are_slow_to_open(config, monkeypatch, change):
    def slow(*arguments, **options):
        may_open.wait(30)
        return open_scorer(*arguments, **options)

    (may_open := threading.Event()).set()
    monkeypatch.setattr("tests.node.test_versions.slow", slow, raising=False)
    old, new = (
        replace(config, scorer=each)
        for each in (PLUG_IN, ScorerConfig("tests.node.test_versions:slow"))
    )
    first, second = in_a_bridge(old, new)
    may_open.clear()
    monkeypatch.setattr(versions, "_AWAIT_ALL_S", 0)
    served, record = ScorerVersions(replace(old, **change)), config.data_dir / "in-use.toml"
    served.mark_in_use(first, fallback=second)
    seen = []
    watch(
        served,
        lambda: first in served.fingerprints,
        lambda: seen.append(second in record.read_text()) or len(seen) == 50,
        lambda: may_open.set() or not all(seen) or second in served.fingerprints,
    )
    assert all(seen)


def test_stricter_privacy_stops_both_of_a_bridges_settings(config):
    both = in_a_bridge(config, replace(config, min_patients=4))
    assert not set(both) & set(ScorerVersions(replace(config, min_patients=6)).fingerprints)


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ({}, {"min_patients": 6}),
        ({}, {"scorer": ScorerConfig(options={"min_patients": 6})}),
        ({}, {"min_patients": 2, "support_step": 16}),
        ({"scorer": PLUG_IN}, {}),
    ],
)
def test_stricter_privacy_stops_the_old_settings_at_once(config, before, after):
    old = calibrated(replace(config, **before))
    assert old not in ScorerVersions(replace(config, **after)).fingerprints


def test_old_settings_that_no_longer_open_do_not_keep_the_node_from_starting(config, monkeypatch):
    old = calibrated(replace(config, scorer=PLUG_IN, min_patients=1))
    monkeypatch.setattr(versions, "_AWAIT_ALL_S", 0.01)
    monkeypatch.delattr("tests.node.test_versions.plug_in")
    [only] = ScorerVersions(replace(config, min_patients=1)).fingerprints
    assert only != old


def test_the_saved_sample_of_settings_in_use_still_opens(config):
    [old] = ScorerVersions(replace(config, min_patients=3)).fingerprints
    shutil.copy(Path("tests/samples/in-use-1.toml"), config.data_dir / "in-use.toml")
    assert ScorerVersions(replace(config, min_patients=2)).fingerprints[0] == old


def test_the_saved_sample_of_a_bridges_settings_still_opens(config):
    earlier = [ScorerVersions(replace(config, min_patients=n)).fingerprints[0] for n in (3, 4)]
    shutil.copy(Path("tests/samples/in-use-1-kept.toml"), config.data_dir / "in-use.toml")
    assert set(earlier) < set(ScorerVersions(replace(config, min_patients=2)).fingerprints)


def test_a_fallback_stays_until_the_hubs_give_it_up_and_mending_ends_no_serving_snapshot(config):
    good = calibrated(config)
    index(config, "syphilis")
    served, record = ScorerVersions(config), config.data_dir / "in-use.toml"
    bad = served.fingerprints[-1]
    record.unlink()
    served.mark_in_use(bad, good)
    watch(served, record.exists)
    assert served.fingerprints == ScorerVersions(config).fingerprints == (good, bad)

    served, mended = ScorerVersions(config), index(config, "gout")
    served.mark_in_use(bad, good)
    watch(
        served,
        lambda: served.fingerprints == (bad, good),
        lambda: served.mark_in_use(good) is None,
        lambda: snapshots.listed(config.data_dir) == [mended],
    )


def held_up(monkeypatch, meanwhile):
    """The plug-in does that in place of opening, until the event that is returned is set."""
    ready = threading.Event()

    def opening(name, options):
        if not ready.is_set():
            meanwhile(ready)
        return open_scorer(name, options)

    monkeypatch.setattr("tests.node.test_versions.plug_in", opening)
    monkeypatch.setattr(versions, "_AWAIT_ALL_S", 0.01)
    return ready


def cold(_):
    raise Busy("loading the model")


def refusing(_):
    raise ConnectionRefusedError


@pytest.mark.parametrize("meanwhile", [cold, threading.Event.wait])
def test_the_old_scorer_serves_while_a_new_one_is_cold_or_slow(config, monkeypatch, meanwhile):
    old, ready = calibrated(config), held_up(monkeypatch, meanwhile)
    served = ScorerVersions(replace(config, scorer=PLUG_IN))
    assert (served.fingerprints, favourite(served, old)) == ((old,), "gout")
    ready.set()
    watch(served, lambda: len(served.fingerprints) == 2)
    assert served.fingerprints[0] == old


@pytest.mark.parametrize("meanwhile", [cold, refusing])
def test_old_settings_serve_once_their_server_is_up(config, monkeypatch, meanwhile):
    config = replace(config, min_patients=1)
    old, ready = calibrated(replace(config, scorer=PLUG_IN)), held_up(monkeypatch, meanwhile)
    served = ScorerVersions(config)
    [new] = served.fingerprints
    ready.set()
    watch(served, lambda: served.fingerprints == (old, new))


def test_a_snapshot_that_comes_while_the_server_is_cold_opens_later(config, monkeypatch):
    def cold_once(ready):
        ready.set()
        cold(ready)

    served = ScorerVersions(replace(config, scorer=PLUG_IN))
    ready = held_up(monkeypatch, cold_once)
    index(config, "syphilis")
    watch(served, ready.is_set, lambda: favourite(served) == "syphilis")


def test_raising_the_support_step_is_not_passed_off_as_privacy(config, caplog):
    calibrated(config)
    ScorerVersions(replace(config, support_step=16))
    assert "changes no reply" in caplog.text
    assert "stricter" not in caplog.text
