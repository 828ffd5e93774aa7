"""Damage to the store of summaries gives the whole record, or an error that names the file."""

import random
from collections import Counter

from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import DAY_S, Packer, summary_of
from concordance.hub.audit.store import SummaryStore
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.test_audit_summaries import NOW_S, entry_at

CATALOGUE = Catalogue(Condition(f"condition {place}") for place in range(8))
SPANS_MS = [(0, 2_000 * NOW_S), ((NOW_S + 3) * 1000, (NOW_S + 4) * 1000)]


def stored(folder, seconds):
    store = SummaryStore(folder, folder)
    for _ in range(3):
        summaries = [summary_of(entry_at((NOW_S + each) * 1000), []) for each in range(seconds)]
        store.add(Packer().pack(NOW_S // DAY_S, CATALOGUE.encoded, summaries))
    store.close()
    return store.path.read_bytes()


def searched(folder, data):
    store = SummaryStore(folder, folder)
    for path in folder.iterdir():
        path.unlink()
    store.path.write_bytes(data)
    try:
        store.add()
        return [store.search(*span) for span in SPANS_MS]
    except DiskError as error:
        assert str(store.path) in str(error)
        return None
    finally:
        store.close()


def outcomes(folder, data, damaged):
    whole = searched(folder, data)
    assert [len(page.answers) > 0 for page in whole] == [True, True]
    found = (searched(folder, each) for each in damaged)
    return Counter("error" if not each else "whole" if each == whole else "wrong" for each in found)


def test_no_zeroed_sector_crashes_a_hub_or_hides_an_answer(tmp_path):
    data = stored(tmp_path, 60)
    damaged = (data[:at] + bytes(512) + data[at + 512 :] for at in range(0, len(data), 512))
    assert set(outcomes(tmp_path, data, damaged)) == {"error", "whole"}


def test_no_flipped_bit_hides_an_answer(tmp_path):
    data, draw = stored(tmp_path, 6), random.Random(0)
    places = draw.sample([at for at, byte in enumerate(data) if byte], 600)
    damaged = (
        data[:at] + bytes([data[at] ^ 1 << draw.randrange(8)]) + data[at + 1 :] for at in places
    )
    assert set(outcomes(tmp_path, data, damaged)) == {"error", "whole"}
