"""The work on a candidate of common words shows whether one note has them in a row."""

import cProfile

import pytest

from concordance.files.documents import Document
from tests.search.corpora import scorer_of
from tests.search.test_privacy import crowd


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a phrase is searched for")
def test_the_work_on_a_new_candidate_does_not_show_one_patients_phrase(tmp_path):
    """Calls are counted in place of time, which a caller could measure."""

    def calls(phrase):
        scorer = scorer_of(tmp_path, [*crowd(), Document("own", f"{phrase}. gout.", "own")])
        with cProfile.Profile() as profile:
            scorer.score("fever", ["baker cyclist"])
        return sum(each.callcount for each in profile.getstats())

    calls("twin")  # which fills the caches that scorers share
    assert calls("baker cyclist") == calls("cyclist baker")
