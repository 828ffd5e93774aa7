"""Line breaks and lists, as other programs write them in a cell."""

import pytest

from concordance.files.diagnoses import labels
from concordance.files.markup import plain_text
from concordance.files.rows import split_cell


@pytest.mark.parametrize(
    "written",
    ["_x000D_", "_x000D__x000D_ \n", "_x000D_\\n", "_x000D_\n", "_x000D__x000A_", "\\.br\\"],
)
def test_a_line_break_is_one(written):
    assert plain_text(f"No fever{written}Wheeze") == "No fever\nWheeze"


@pytest.mark.parametrize("cell", ['{"diabetes, type 2",asthma}', 'c("diabetes, type 2", "asthma")'])
def test_an_array_of_names_gives_each(cell):
    assert labels(cell) == ("diabetes, type 2", "asthma")


@pytest.mark.parametrize("brackets", ["[]", "{}", "()"])
def test_a_python_collection_of_names_gives_each(brackets):
    cell = "'diabetes, type 2', \"Crohn's\"".join(brackets)
    assert labels(cell) == ("diabetes, type 2", "Crohn's")
    assert labels("\"Crohn's\", 'gout'".join(brackets)) == ("Crohn's", "gout")
    assert split_cell("'J45', 'I10'".join(brackets)) == ["J45", "I10"]


def test_an_apostrophe_in_another_array_is_no_quote():
    assert labels("""{"heart failure",Crohn's,"gout"}""") == ("heart failure", "Crohn's", "gout")
    assert labels("""["Crohn's", "Beh\\u00e7et's"]""") == ("Crohn's", "Behçet's")


@pytest.mark.parametrize("around", ["{}", "[{}]"])
@pytest.mark.parametrize(
    "cell", ['{"code":"J45","text":"asthma"}', "{'code': 'J45'}", '{"code": {"text": "asthma"}}']
)
def test_an_object_in_a_cell_is_refused(cell, around):
    with pytest.raises(ValueError, match="holds an object"):
        labels(around.format(cell))


def test_excels_return_before_an_escaped_line_end_is_one_break():
    assert plain_text("No fever_x000D_\\r\\nWheeze").splitlines() == ["No fever", "Wheeze"]


def test_a_backslash_between_two_words_is_no_line_break():
    assert plain_text("Sweats day\\night") == "Sweats day\\night"
