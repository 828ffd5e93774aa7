"""Text that is misread in silence, or refused though it is sound."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.forms import ambiguity_in
from concordance.node.plugins import split_denied
from concordance.wire.identifiers import identifiers_in


def known(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@known("the reader knows only English")
def test_a_negation_in_another_language_is_a_denial():
    assert "Fieber" in split_denied("Husten, kein Fieber")[1]


@known("nothing tells it from an item, without --header")
def test_a_title_in_the_style_of_its_items_is_no_condition(tmp_path):
    (tmp_path / "list.txt").write_text("winter pressures\nwinter vomiting\ninfluenza\n")
    assert len(read_catalogue(tmp_path / "list.txt")) == 2


@known("reading it would change every fingerprint")
def test_a_signed_review_of_systems_is_taken():
    assert ambiguity_in("ROS: -fever, +cough") is None


@known("nothing tells a drug's name from a person's")
def test_a_table_of_drugs_is_taken():
    assert not identifiers_in("Name\tDose\nAspirin\t75 mg")
