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
from concordance.wire.consortium import Consortium, HubEntry


def make_calibration(label, questions=3, nodes=4, candidates=2, format_version=2):
    texts = tuple(f"candidate {index}" for index in range(candidates))
    scored = (
        ScoredQuestion(
            CalibrationQuestion(f"{label} {index}", texts, 0),
            tuple(
                ((index + node) % 1024).to_bytes(2, "little") * candidates for node in range(nodes)
            ),
        )
        for index in range(questions)
    )
    return Calibration(tuple(scored), (), format_version=format_version)


def make_draft(calibration, members, budget):
    return EpochRecord(
        number=0,
        parent=0,
        members=tuple(Member(name, "fingerprint") for name in members),
        budget=budget,
        alpha=0.05,
        rank=1,
        deadline_ms=400,
        power=1,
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
