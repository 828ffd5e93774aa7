"""A hub's saved epochs and audit record, in format 2, explain the answers that it gave.

The sample has lists, an open epoch with a stratum, and muted, absent and quarantined nodes.
"""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec

from concordance.epoch.codec import calibration_digest, decode_calibration
from concordance.epoch.record import EpochRecord, digest
from concordance.epoch.rule import EpochRule
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.hub.answering.audit_files import find_entry
from concordance.hub.answering.explaining import explain
from concordance.wire.api import Answer

SAMPLES = Path(__file__).parents[1] / "samples"


def test_format_2_explains_the_answers_that_were_served(tmp_path):
    shutil.copytree(SAMPLES / "epochs-2", tmp_path / "epochs")
    store, stored = Store(tmp_path, "b2b0cfe92c57dd178e7a777af6be5ce0"), {}
    assert store.read_state().settled.number == 4
    for entry in records_among(store.names()):
        record = msgspec.msgpack.decode(store.read(record_name(entry)), type=EpochRecord)
        calibration = decode_calibration(store.read(calibration_name(record.calibration_digest)))
        assert digest(record) == entry.digest
        assert calibration_digest(calibration) == record.calibration_digest
        stored[entry.number] = record, calibration
    epochs = SimpleNamespace(
        load=lambda number: asyncio.sleep(0, stored[number]),
        rule=lambda *epoch: asyncio.sleep(0, EpochRule(*epoch)),
    )

    def told(answer):
        kept = [(each.text, each.assured_support) for each in answer.answers]
        return kept, answer.not_excluded, answer.missing, answer.muted, answer.liars_tolerated

    served = (SAMPLES / "audit-2" / "served.json").read_bytes()
    answers = msgspec.json.decode(served, type=list[Answer])
    assert len(answers) == 12
    for answer in answers:
        explained = asyncio.run(explain(epochs, find_entry(SAMPLES / "audit-2", answer.answer_id)))
        assert explained.matches
        assert told(explained) == told(answer)
