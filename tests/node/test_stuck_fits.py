"""A fit that hangs, or that no hub wants, does not keep a node from the next."""

import asyncio
import os
import sys
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.node.catalogues import Catalogues
from concordance.node.search import fit_turns, stored_models
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import Preparation
from tests.clusters import eventually

# Each is more than a pipe holds.
KNOWN = {name: Catalogue([Condition(f"{name} {n}") for n in range(9_000)]) for name in "abc"}


class Node:
    """Its fits hang, and read nothing."""

    def __init__(self, folder):
        def fit(catalogue):
            stored_models.model_of(folder, None, mock.MagicMock(), "f", 5, catalogue.conditions)

        scorer = SimpleNamespace(fingerprint="f", for_catalogue=fit)
        self.starts, self.hub = folder / "starts", mock.Mock()
        self.catalogues = Catalogues(lambda _: scorer, lambda: None)
        by_digest = {each.digest: each for each in KNOWN.values()}
        self.catalogues._downloads.get = mock.AsyncMock(side_effect=by_digest.get)

    def children(self):
        return list(map(int, self.starts.read_text().split()))

    async def want(self, names, started):
        self.catalogues.want(self.hub, tuple(Preparation("f", KNOWN[n].digest) for n in names))
        await asyncio.to_thread(eventually, lambda: len(self.children()) >= started)
        await asyncio.to_thread(time.sleep, 0.3)


@pytest.fixture
def node(tmp_path, monkeypatch):
    child, node = tmp_path / "child", Node(tmp_path)
    node.starts.touch()
    hang = f"import os, time\nwhile os.path.exists('{node.starts}'): time.sleep(0.1)\nexit(1)"
    child.write_text(f"#!/bin/sh\necho $$ >> '{node.starts}'\nexec {sys.executable} -c \"{hang}\"")
    child.chmod(0o700)
    monkeypatch.setattr(stored_models, "sys", SimpleNamespace(executable=child))
    monkeypatch.setattr(stored_models, "is_worth_fitting", lambda _: True)
    monkeypatch.setattr(stored_models, "_TERMS_WORTH_A_CHILD", 0)
    monkeypatch.setattr(fit_turns, "_LOOK_S", 0.05)
    yield node
    monkeypatch.setattr(stored_models, "sys", SimpleNamespace(executable="false"))
    node.starts.unlink()
    eventually(lambda: not fit_turns._WAITING and not fit_turns._ONE_FIT.locked())


def test_a_hung_fit_that_no_hub_wants_makes_way_for_the_next(node, monkeypatch):
    monkeypatch.setattr(fit_turns, "_MOST_IDLE_LOOKS", 10**9)

    async def run():
        await node.want("a", 1)
        await node.want("b", 2)
        with pytest.raises(ProcessLookupError):
            os.kill(node.children()[0], 0)

    asyncio.run(run())


def test_a_fit_goes_on_if_it_is_wanted_or_in_nobodys_way(node, monkeypatch):
    monkeypatch.setattr(fit_turns, "_MOST_IDLE_LOOKS", 10**9)

    async def run():
        for names in ("a", "ab", "", "a", "ac"):
            await node.want(names, 1)
        [child] = node.children()
        os.kill(child, 0)

    asyncio.run(run())


def test_a_wanted_fit_that_has_stopped_computing_starts_again(node, monkeypatch):
    monkeypatch.setattr(fit_turns, "_MOST_IDLE_LOOKS", 5)
    asyncio.run(node.want("a", 2))
    with pytest.raises(ProcessLookupError):
        os.kill(node.children()[0], 0)


def test_a_child_that_computes_is_not_taken_for_hung(monkeypatch):
    monkeypatch.setattr(fit_turns, "_MOST_IDLE_LOOKS", 10)
    busy = "import time\nend = time.monotonic() + 4\nwhile time.monotonic() < end: pass"
    assert fit_turns.run_watched([sys.executable, "-c", busy], b"", lambda: False).returncode == 0
