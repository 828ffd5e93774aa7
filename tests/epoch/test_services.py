"""What the services of one epoch must share, and which of them get a table."""

import pytest
from msgspec.structs import replace

from concordance.epoch.record import EpochRecord, Member
from concordance.epoch.services import fits_beside, placed_among


def record(service="default", nodes=40, **fields):
    members = tuple(Member(f"node-{at}", "v1") for at in range(nodes))
    terms = {"number": 0, "parent": 0, "alpha": 0.05, "rank": 1, "deadline_ms": 400, "muted": ()}
    made = EpochRecord(members=members, budget=nodes // 5, calibration_digest=b"", **terms)
    return replace(made, service=service, **fields)


def with_first(member):
    return record("other", members=(member, *record().members[1:]))


@pytest.mark.parametrize(
    ("other", "fits"),
    [
        (record("other", deadline_ms=900, alpha=0.1), True),
        (with_first(Member("node-0", "")), True),
        (with_first(Member("node-0", "v1", reader="reference")), True),
        (with_first(Member("node-0", "v2")), False),
        (with_first(Member("stranger", "v1")), False),
        (record("other", 41), False),
        (record("other", budget=7), False),
        (record("other", suspended=("node-0",)), False),
    ],
)
def test_p4_services_have_one_membership_and_one_snapshot_of_each_member(other, fits):
    assert fits_beside(record(), other) == fits_beside(other, record()) == fits


def added(names, nodes):
    records = []
    for name in names:
        records.append(placed_among(record(name, nodes), None, records))
    return records


def calibrated_again(records, nodes):
    return [
        placed_among(record(each.service, nodes), each, [e for e in records if e is not each])
        for each in records
    ]


def test_the_first_service_of_40_nodes_gets_the_table_and_keeps_it():
    records = added(["zebra", "yak", "default", "ant"], 40)
    assert [each.has_table for each in records] == [True, False, False, False]
    assert calibrated_again(records, 40) == records


def test_a_consortium_that_grows_keeps_just_the_tables_that_fit():
    records = added(["zebra", "yak", "default", "ant"], 7)
    assert all(each.has_table for each in records)
    assert [e.service for e in calibrated_again(records, 40) if e.has_table] == ["default"]
