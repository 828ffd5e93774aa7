import asyncio
from pathlib import Path

from concordance.hub.answering.audit import Audit, find_entry
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry


def answer_id(number):
    return f"hub-0-{1000 + number:x}-00"


def record(audit, *numbers):
    for number in numbers:
        replies = [b"\0\4\0\0", None]
        entry = AuditEntry(
            answer_id(number),
            1000 + number,
            "ward",
            3,
            "ab",
            audit.hash_question("why"),
            ["a", "b"],
            replies,
            [0],
        )
        audit.add(entry)
    asyncio.run(audit.flush())


def found(folder, numbers):
    return [number for number in numbers if find_entry(folder, answer_id(number))]


def test_files_rotate_and_only_the_oldest_go(tmp_path):
    audit = Audit(AuditConfig(tmp_path, file_bytes=50, files=2), b"secret")
    for number in range(4):
        record(audit, number)
    assert found(tmp_path, range(4)) == [2, 3]


def test_a_torn_block_loses_nothing_before_or_after_it(tmp_path):
    audit = Audit(AuditConfig(tmp_path), b"secret")
    record(audit, 0)
    record(audit, 1)
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-9])
    record(Audit(AuditConfig(tmp_path), b"secret"), 2)
    assert found(tmp_path, range(3)) == [0, 2]


def test_entries_wait_out_a_failing_disk(tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError("disk full")

    audit = Audit(AuditConfig(tmp_path), b"secret")
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", fail)
        record(audit, 0)
    assert audit.problem == "disk full"
    record(audit, 1)
    assert (audit.problem, found(tmp_path, range(2))) == (None, [0, 1])


def test_the_questions_hash_depends_on_the_secret(tmp_path):
    for number, secret in enumerate([b"one", b"two", b"one"]):
        record(Audit(AuditConfig(tmp_path), secret), number)
    first, second, third = (find_entry(tmp_path, answer_id(n)).question_hash for n in range(3))
    assert first == third != second


def test_format_1_opens():
    entry = find_entry(Path(__file__).parents[1] / "samples" / "audit-1", answer_id(0))
    assert (entry.caller, entry.epoch, entry.replies) == ("ward", 3, [b"\0\4\0\0", None])
