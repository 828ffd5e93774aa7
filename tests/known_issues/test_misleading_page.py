"""The clinician's page, in a real browser."""

import pytest

from tests.known_issues.showing import known, the_fault
from tests.page.conftest import browser as browser
from tests.page.stage import listed, paste, visit


@known("only plain counts that go up by one are seen within a line")
@pytest.mark.parametrize("line", ["• gout • asthma • epilepsy", "1. gout 2. ?asthma 3. epilepsy"])
def test_a_list_on_one_line_is_not_read_as_one_condition(browser, shared_cluster, line):
    with visit(browser, shared_cluster) as page:
        paste(page, line)
        read, is_asking = listed(page), page.get_by_label("within a line").count()
    with the_fault():
        assert len(read) == 3 or is_asking
