"""Bugs to plant in the product, each with the story in test_stories.py that must find it.

A plant replaces a text that occurs just once in the source, in whatever file. If you change such a
line, give its plant the new text: `pytest tests/simulation/test_plants.py -m quick` says which.

    PLANT=NAME python -m tests.simulation 1-20     plants it in a simulation
    python -m tests.simulation.plants NAME ARG...  runs `pytest ARG...` on a copy with it planted
"""

import os
import shutil
import subprocess
import sys
import tempfile
from functools import cache
from importlib.machinery import SourceFileLoader
from pathlib import Path
from typing import NamedTuple

_SOURCE = Path(__file__).resolve().parents[2] / "src" / "concordance"


@cache
def _sources():
    return {path: path.read_text() for path in _SOURCE.rglob("*.py")}


class Plant(NamedTuple):
    story: str | None  # a test's name, less `test_`. None: `speed_bound` tests name it.
    shows: str  # in the story's failure
    edits: dict[str, str]
    was_real: bool = False  # then journal/bugs has a file of its name

    def planted(self):
        """The new text of each file that it changes."""
        texts = {}
        for old, new in self.edits.items():
            found = [path for path, text in _sources().items() for _ in range(text.count(old))]
            assert len(found) == 1, f"{old!r} is in the source {len(found)} times: mend {__file__}"
            texts[found[0]] = texts.get(found[0], _sources()[found[0]]).replace(old, new)
        return texts

    def take_root(self):
        """In this interpreter, before the product is imported."""
        texts, get_code = self.planted(), SourceFileLoader.get_code

        def get_planted_code(loader, name):
            if text := texts.get(Path(loader.path).resolve()):
                return compile(text, loader.path, "exec", dont_inherit=True)
            return get_code(loader, name)

        SourceFileLoader.get_code = get_planted_code


def _for_load(edits):
    return Plant(None, "", edits)


PLANTS = {
    "file-is-not-synced": Plant(
        "an_acknowledged_epoch_outlives_a_power_cut_everywhere",
        "the epoch is lost",
        {"os.fsync(file.fileno())\n            Path(file.name).": "Path(file.name)."},
    ),
    "folder-is-not-synced": Plant(
        "an_acknowledged_epoch_outlives_a_power_cut_everywhere",
        "the epoch is lost",
        {'to the disk."""\n    descriptor =': 'to the disk."""\n    return\n    descriptor ='},
    ),
    "one-replica-is-a-majority": Plant(
        "a_replica_that_is_cut_off_as_it_calibrates_saves_no_epoch",
        "was saved alone",
        {"self._majority = self.quorum.needed": "self._majority = 1"},
    ),
    "precautions-are-dropped": Plant(
        "the_checker_passes_the_answers_while_nodes_die",
        "P1 coverage",
        {"kept = self._cutoffs.keep(cast)\n": "kept = self._cutoffs.keep(cast, gone)\n"},
    ),
    "unconfirmed-nodes-are-a-fence": Plant(
        "a_stale_hub_answers_nothing_with_nodes_that_have_forgotten",
        "in the old epoch",
        {"return len(self._vouchers) >= self._majority": "return True"},
    ),
    "answer-before-record": Plant(
        "an_answers_summary_outlives_a_power_cut_everywhere",
        "has no summary",
        {"if not await self.disks.verdict():": "if not self.disks.verdict():"},
        was_real=True,
    ),
    "second-copy": Plant(
        "an_answers_summary_outlives_its_hubs_disk",
        "has no summary",
        {"bool:\n        if len(batch.journals) >= 2:": "bool:\n        if batch.journals:"},
        was_real=True,
    ),
    "builder-killed-between-calls": Plant(
        "a_hub_whose_builder_died_takes_the_next_epoch",
        "has not taken the epoch",
        {
            "return self.is_running and self._child is self._holder": "return True",
            'if mode == "ask" and (': "if False and (",
        },
        was_real=True,
    ),
    "full-and-hung-disks-held-things-up": Plant(
        "no_epoch_waits_for_a_replica_whose_disk_fails",
        "waited",
        {"bool(cause or refuses_writes())": "bool(cause)"},
        was_real=True,
    ),
    "revoked-admin-saved-a-calibration": Plant(
        "a_calibration_ends_with_its_admins_token",
        "was saved",
        {"return bool(ended) or request.caller.has_left()": "return request.caller.has_left()"},
        was_real=True,
    ),
    "late-revert": Plant(
        "a_revert_that_was_held_up_undoes_no_later_calibration",
        "was undone",
        {"first.record.number if seen is None else min(seen, ": "min(first.record.number, "},
        was_real=True,
    ),
    "revert-ended-a-muting": Plant(
        "a_muting_outlasts_a_revert_to_an_epoch_without_its_node",
        "counts again",
        {'if mute.name in gone and mute.cause == "operator")': "if False)"},
        was_real=True,
    ),
    "plug-in-makes-one-call-at-a-time": _for_load(
        {"self._is_quick = self._config.concurrency,": "self._is_quick = 1,"}
    ),
    "hub-awaits-only-the-quickest": _for_load(
        {
            "        late, timers = {seat:": (
                "        if self._woke_s >= self.sent_s:\n            return now_s\n"
                "        late, timers = {seat:"
            ),
            "may_settle = run.awaited not in pending and ": "may_settle = ",
        }
    ),
    "silence-counts-as-no-support": _for_load(
        {
            "            outcome = Outcome(\n                self.panel, self._choices[at]": (
                "            if is_answerable and self.panel.epoch > 0:\n"
                "                replies = tuple(each or b'' for each in replies)\n"
                "            outcome = Outcome(\n                self.panel, self._choices[at]"
            )
        }
    ),
    "hub-gives-up-at-half-the-deadline": _for_load(
        {":= self.sent_s + panel.deadline_s": ":= self.sent_s + panel.deadline_s / 2"}
    ),
    "late-node-is-muted": _for_load(
        {
            "served.costs_ms(), relieved": "[e or 1e9 for e in served.waits_ms], relieved",
            "failed |= missing & late": "failed |= late",
            "silent := missing & late | away": "silent := late | away",
            "saving - 3 * error > CLEAR_SAVING if": "True if",
            " or after.useful_bound > before.useful_bound:": ":",
        }
    ),
    "hub-overlooks-its-own-stall": _for_load(
        {
            "if stood_still and unsettled and": "if False and unsettled and",
            "if (seat := panel.seats.get(name)) is None:": (
                "if (seat := panel.seats.get(name)) is None "
                "or now_s > self.due_s + panel.deadline_s:"
            ),
        }
    ),
}
PLANTS["only-the-quickest-count"] = _for_load(
    PLANTS["hub-awaits-only-the-quickest"].edits | PLANTS["silence-counts-as-no-support"].edits
)


def _test_with(plant, arguments):
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(_SOURCE, Path(folder, _SOURCE.name))
        for path, text in plant.planted().items():
            (copy / path.relative_to(_SOURCE)).write_text(text)
        command = [sys.executable, "-m", "pytest", *arguments]
        return subprocess.run(command, env=os.environ | {"PYTHONPATH": folder}).returncode


if __name__ == "__main__":
    sys.exit(_test_with(PLANTS[sys.argv[1]], sys.argv[2:]))
