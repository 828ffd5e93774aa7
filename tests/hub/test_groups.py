"""Which conditions of a catalogue are shown together."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.hub.epochs.groups import groups_in
from concordance.wire.catalogue import Catalogue

CATALOGUES = {
    "id,text,Parent": [
        ("1,arthritis,", "arthritis"),
        ("M10.0,gout,1", "arthritis"),
        ("M10.1,lead gout,", None),
        ("4,flu,Infections", "Infections"),
        ("5,measles,infections", "Infections"),
    ],
    "id,text": [
        ("I50,heart failure", "heart failure"),
        ("I50.1,cardiac asthma", "heart failure"),
        ("J20.0,acute viral bronchitis", "acute bronchitis"),
        ("J20.9,Acute bronchitis of unknown cause", "acute bronchitis"),
        ("K14.0,glossitis", None),
        ("K1403,acute renal cyst", "renal cyst"),
        ("K1503,chronic renal cyst", "renal cyst"),
        ("E11,type 2 diabetes", None),
    ],
    "text": [
        ("acute thoracic abscess", "thoracic abscess"),
        ("chronic thoracic abscess", "thoracic abscess"),
        ("thoracic abscess", "thoracic abscess"),
        ("non thoracic abscess", None),
        ("renal abscess", None),
        ("Noonan syndrome 1", "Noonan syndrome"),
        ("Noonan syndrome type IIa", "Noonan syndrome"),
        ("Marfan syndrome", None),
    ],
}


@pytest.mark.parametrize("header", CATALOGUES)
def test_groups_come_from_a_column_or_else_from_codes_or_else_from_names(tmp_path, header):
    rows, expected = zip(*CATALOGUES[header], strict=True)
    (file := tmp_path / "catalogue.csv").write_text("\n".join([header, *rows]))
    catalogue = Catalogue(conditions := read_catalogue(file))
    groups = dict(zip(catalogue.conditions, groups_in(catalogue), strict=True))
    assert [str(groups[each]).lower() for each in conditions] == [str(e).lower() for e in expected]
