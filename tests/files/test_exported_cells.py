"""Line breaks and lists, as other programs write them in a cell."""

import pytest

from concordance.files.diagnoses import labels
from concordance.files.markup import plain_text


@pytest.mark.parametrize(
    "written",
    ["_x000D_", "_x000D__x000D_ \n", "_x000D_\\n", "_x000D_\n", "_x000D__x000A_", "\\.br\\"],
)
def test_a_line_break_is_one(written):
    assert plain_text(f"No fever{written}Wheeze") == "No fever\nWheeze"


@pytest.mark.parametrize("cell", ['{"diabetes, type 2",asthma}', 'c("diabetes, type 2", "asthma")'])
def test_an_array_of_names_gives_each(cell):
    assert labels(cell) == ("diabetes, type 2", "asthma")
