import hashlib
from itertools import islice

import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.lab.synth.uneven import uneven_notes, uneven_questions, uneven_world
from concordance.lab.synth.workload import write_workload

WORLD = uneven_world(hospitals=40, documents=50_000, seed=0)


def test_the_same_arguments_give_the_same_files_everywhere(tmp_path):
    write_workload(tmp_path, hospitals=3, documents=600, heldout=10, uneven=True)
    content = b"".join(path.read_bytes() for path in sorted(tmp_path.iterdir()))
    assert hashlib.sha256(content).hexdigest()[:16] == "b764cd81285f1faa"


def test_sizes_span_a_hundredfold_around_the_mean_that_was_asked_for():
    assert max(WORLD.sizes) / min(WORLD.sizes) == pytest.approx(100, rel=0.01)
    assert np.mean(WORLD.sizes) == pytest.approx(50_000, abs=1)


def test_the_median_hospital_lacks_the_tail():
    lacked = np.median(WORLD.case_mix, axis=0) == 0
    assert lacked.mean() > 0.5
    assert 0.1 < WORLD.prevalence[lacked].sum() < 0.12
    assert (WORLD.case_mix > 0).any(axis=0).all()


def test_hospitals_and_clinics_have_their_own_wording():
    def tired_share(texts):
        text = " ".join(texts)
        return text.count("tiredness") / (text.count("tiredness") + text.count("fatig"))

    notes = [[e.text for e in islice(uneven_notes(WORLD, at), 200)] for at in range(40)]
    assert set(map(tired_share, notes)) == {0, 1}
    assert 0.1 < tired_share(e["question"] for e in islice(uneven_questions(WORLD), 1000)) < 0.7


def test_a_workload_is_not_both_plain_and_uneven(tmp_path):
    with pytest.raises(ConcordanceError, match="both plain and uneven"):
        write_workload(tmp_path, plain=True, uneven=True)
