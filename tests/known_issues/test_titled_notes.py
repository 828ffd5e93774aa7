"""A note's title may have the words of an assessment's heading."""

import pytest

from concordance.node.first_cases import _Unusable
from tests.node.test_first_cases import case_of


@pytest.mark.xfail(strict=True, raises=(AssertionError, _Unusable), reason="it is cut at the title")
@pytest.mark.parametrize("title", ["Discharge Summary", "General Medicine\nDISCHARGE SUMMARY"])
def test_the_findings_under_a_title_are_the_case(title):
    findings = "Breathless for 3 days. Ankles swollen."
    assert case_of(f"{title}\n{findings}\nAssessment: overload.")[0] == findings
