import pytest

from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings


@pytest.mark.parametrize(
    "content",
    ["a = " + "[" * 100_000, "a = " + "{a = " * 100_000, "a." * 100_000 + "a = 1", "#" * (9 << 20)],
    ids=["arrays", "tables", "keys", "size"],
)
def test_a_file_that_is_too_deep_or_too_large_is_refused(tmp_path, content):
    (tmp_path / "a.toml").write_text(content)
    with pytest.raises(ConcordanceError, match=r"a\.toml: .*(too deeply|over)"):
        read_settings(tmp_path / "a.toml", dict)
