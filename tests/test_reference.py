"""docs/reference.md is what the code gives, and the other pages use only commands that exist."""

import re

import pytest

from tests.reference import PAGE, UNWRITTEN, tables, updated


def test_the_reference_is_current():
    page = PAGE.read_text()
    assert updated(page) == page, "run `python -m tests.reference`"
    assert UNWRITTEN not in page


@pytest.mark.parametrize("row", ["`prune`", "`POST /v1/confirmations`", "`alpha`", "`overloaded`"])
def test_a_missing_row_is_put_back(row):
    stale = re.sub(rf"^\| {row} .*\n", "", PAGE.read_text(), flags=re.MULTILINE)
    assert f"\n| {row} " not in stale
    assert f"\n| {row} " in updated(stale)


def test_the_manual_names_only_commands_and_options_that_exist():
    options = {
        re.match(r"`([a-z-]+(?: [a-z-]+)?)", usage)[1]: {"--profile", *re.findall(r"[\w-]+", own)}
        for usage, _, own in tables()["Commands"]
    }
    pages = [PAGE.parents[1] / "README.md", *PAGE.parent.glob("*.md")]
    text = "".join(page.read_text() for page in pages).replace("\\\n", "")
    uses = re.findall(r"(?:^ *|`|\$ |bin/)concordance ([a-z][^`|\n]*)", text, re.MULTILINE)
    assert len(uses) > 50
    for use in uses:
        known = [each for name, each in options.items() if f"{use} ".startswith(f"{name} ")]
        assert known, use
        for option in re.findall(r"--[\w-]+", use):
            assert known[0] & {option, option.replace("--no-", "--")}, use
