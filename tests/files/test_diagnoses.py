"""A table's diagnoses reach the right entries of a catalogue."""

import csv
import json

import pytest

from concordance.files.documents import read_documents
from concordance.files.streams import UnreadableFile
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.codes import read_diagnosis

IDS = ["E84", "H33", "I50", "E11", "K86", "428.0", "E849.0", "V58"]
CATALOGUE = Catalogue([Condition(f"condition {id}", id) for id in IDS])


@pytest.fixture(params=["csv", "jsonl"])
def matched(request, tmp_path):
    """The catalogue's ids for each row."""

    def matched(*rows):
        rows = [{"id": number, "text": "seen", **row} for number, row in enumerate(rows)]
        with (tmp_path / f"a.{request.param}").open("w", newline="") as file:
            if request.param == "csv":
                csv.writer(file).writerows([rows[0], *(row.values() for row in rows)])
            else:
                file.writelines(json.dumps(row) + "\n" for row in rows)
        return [
            {
                CATALOGUE.conditions[place].id
                for label in document.diagnoses
                for code in read_diagnosis(label).codes
                for place in CATALOGUE.places_of(code)
            }
            for document in read_documents([tmp_path])
        ]

    return matched


@pytest.mark.parametrize(
    "cell",
    [
        'c("I50.9", "E11.9")',
        '{"I50.9","E11.9"}',
        "('I50.9', 'E11.9')",
        "WrappedArray(I50.9, E11.9)",
        "I50.9 - Heart failure, unspecified, E11.9 - Diabetes",
        "I50.9-Heart failure; ICD-10 E11.9",
    ],
)
def test_each_code_of_a_list_is_read(matched, cell):
    assert matched({"diagnoses": cell}) == [{"I50", "E11"}]


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["E8490", "4280", "V5861"], [{"E849.0"}, {"428.0"}, set()]),
        (["E8490|4280", "E840|I509"], [{"E849.0", "428.0"}, {"E84", "I50"}]),
        (["4280 E8490", "V5861 I509"], [{"E849.0", "428.0"}, {"V58", "I50"}]),
        (["E8411", "I509"], [{"E84"}, {"I50"}]),
        (["E8490", "I509"], [{"E84"}, {"I50"}]),
        (["E8490", "E9320"], [{"E849.0"}, set()]),
        (["E039", "E84.11", "4280"], [set(), {"E84"}, {"428.0"}]),
    ],
)
def test_the_codes_around_one_that_fits_both_icds_tell_which(matched, cells, expected):
    assert matched(*({"diagnoses": cell} for cell in cells)) == expected


@pytest.mark.parametrize(
    "cells",
    [
        ["E8490", "I509", "4280"],
        ["V58.61", "I509", "4280"],
        ["E8490|I509|4280"],
        ["E8490", "84114007"],
        ["E8490", *["I509"] * 500, "4280"],
        ["E8490", *["4280"] * 500, "I509"],
        ["4280", *["I509"] * 500, "E8490"],
    ],
)
def test_a_code_that_fits_both_icds_is_refused_among_codes_of_both(matched, cells):
    with pytest.raises(UnreadableFile, match=r"'(E8490|V58.61)', in the note .* ICD-9 or ICD-10"):
        matched(*({"diagnoses": cell} for cell in cells))


def test_a_folder_is_one_table_and_sources_that_are_named_apart_are_not(tmp_path):
    parts = tmp_path / "1.csv", tmp_path / "2.csv"
    for path, code in zip(parts, ("4280", "I509"), strict=True):
        path.write_text(f"id,text,diagnoses\na,seen,{code}\nb,seen,E8411\n")
    with pytest.raises(UnreadableFile, match="ICD-9 or ICD-10"):
        list(read_documents([tmp_path]))
    found = [each.diagnoses for each in read_documents(parts)]
    assert found[1::2] == [("ICD9|E8411",), ("ICD10|E8411",)]


@pytest.mark.parametrize(
    ("column", "system", "cell", "expected"),
    [
        ("icd_version", 9, "E8490", {"E849.0"}),
        ("icd_version", 10, "E8411|250", {"E84"}),
        ("code_system", "ICPC-2", "K86|ICD10:I50", {"I50"}),
        ("vocabulary_id", "Read", "H33z0", set()),
        ("code_system", "local", "K86", set()),
    ],
)
def test_a_column_may_name_a_rows_system(matched, column, system, cell, expected):
    assert matched({"diagnoses": cell, column: system}) == [expected]


@pytest.mark.parametrize("name", ["SCT complication", "read error", "ICD 10 shocks"])
def test_a_name_that_starts_as_a_system_does_is_a_name(name):
    assert read_diagnosis(name)[:3] == ((), name, False)
