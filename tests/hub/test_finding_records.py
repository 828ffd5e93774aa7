"""Finding one answer's record must not decode all the others'."""

from unittest import mock

from concordance.hub.audit import journal_times, store
from concordance.hub.audit.blocks import DAY_S, Packer, StoredSummary
from concordance.hub.audit.frames import Frames, Lot, lots_of
from concordance.hub.audit.journal_file import FORMAT


def frames(*times_ms, name="a"):
    each = [StoredSummary(f"{name}{at}", at, "ann", 1, b"", [], None) for at in times_ms]
    return b"".join(Frames().of(lots_of([(b"", one)])) for one in each)


def ids_at(path, time_ms):
    found = journal_times.glimpses_between(path, range(time_ms, time_ms + 1))
    return [each.answer_id for each in found]


def test_a_journals_file_is_decoded_once_and_then_only_what_is_new_or_wanted(tmp_path):
    (path := tmp_path / "1.pending").write_bytes((old := FORMAT + frames(*range(100))) + bytes(999))
    assert ids_at(path, 7) == ["a7"]
    path.write_bytes(old + frames(7, 100, name="b") + frames(101)[:-1])
    with mock.patch.object(Lot, "glimpses", autospec=True, side_effect=Lot.glimpses) as decoded:
        assert ids_at(path, 7) == ["a7", "b7"]
    assert decoded.call_count == 4
    assert ids_at(path, 101) == []
    path.write_bytes(old + frames(7, 100, name="b") + frames(101))
    assert ids_at(path, 101) == ["a101"]


def test_frames_that_replace_those_of_a_failed_write_are_found(tmp_path):
    (path := tmp_path / "1.pending").write_bytes(FORMAT + frames(1, 2, 3))
    assert ids_at(path, 3) == ["a3"]
    path.write_bytes(FORMAT + frames(1, 4, 5, 6))
    assert [ids_at(path, at) for at in (1, 3, 4, 6)] == [["a1"], [], ["a4"], ["a6"]]
    path.unlink()
    assert ids_at(path, 1) == []


def test_a_summary_is_found_without_decoding_the_other_blocks_of_its_second(tmp_path):
    held, packer, start_ms = store.SummaryStore(tmp_path, tmp_path), Packer(), 1_800_000_000_000
    for at in range(start_ms, start_ms + 10):
        summary = StoredSummary(f"a{at}", at, "ann", 1, b"", [], None)
        held.add(packer.pack(at // 1000 // DAY_S, b"", [summary]))
    with mock.patch.object(store, "summaries_in", side_effect=store.summaries_in) as decoded:
        [found] = held.search(start_ms + 7, start_ms + 8).answers
        assert found.answer_id == f"a{start_ms + 7}" and held.counts_to(found)
    assert decoded.call_count == 2
    held.close()
