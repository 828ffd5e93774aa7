"""Small calibrations, drafts and consortia for the epoch tests."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.epoch.codec import encode_calibration
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    ScoredQuestion,
)
from concordance.merge.levels import reply_of
from concordance.wire.consortium import Consortium, HubEntry


def made_up_reply(number, candidates=2):
    return reply_of((place, 80 + number % 80) for place in range(candidates))


def make_calibration(label, questions=3, nodes=4, candidates=2):
    texts = tuple(f"candidate {index}" for index in range(candidates))

    def scored(index):
        asked = CalibrationQuestion(f"{label} {index}", texts, 0)
        numbers = range(index, index + nodes)
        return ScoredQuestion(asked, tuple(made_up_reply(n, candidates) for n in numbers))

    return Calibration(tuple(map(scored, range(questions))), ())


def make_draft(calibration, members, budget):
    return EpochRecord(
        number=0,
        parent=0,
        members=tuple(Member(name, "fingerprint", sends_levels=True) for name in members),
        budget=budget,
        alpha=0.05,
        rank=1,
        deadline_ms=400,
        muted=(),
        calibration_digest=calibration_digest(calibration),
    )


def make_consortium(hubs):
    keys = {
        f"hub-{index}": Ed25519PrivateKey.from_private_bytes(bytes([index]) * 32)
        for index in range(hubs)
    }
    entries = (
        HubEntry(
            name, "localhost:1", "http://localhost:2", key.public_key().public_bytes_raw().hex()
        )
        for name, key in keys.items()
    )
    return Consortium("test", tuple(entries)), keys


def calibration_digest(calibration):
    """By which a record names its calibration."""
    return hashlib.sha256(b"".join(encode_calibration(calibration))).digest()
