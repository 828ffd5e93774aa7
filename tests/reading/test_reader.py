import hashlib
from collections import defaultdict
from itertools import count

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.lab.synth.world import FINDINGS
from concordance.reading.rules import UNKNOWN, Context, Names, Reader, contexts, steps_of
from concordance.reading.rules.cues import EDITION, OLDEST_EDITION, cues
from concordance.reading.terms.everyday import EVERYDAY_WORDS
from concordance.reading.terms.words import is_word_and_stop, tokens

PIECES = [
    *["no", "family history", "ruled out", "negative", "mother", "non", "gout", "ALL", "a", "E."],
    *["B-12", "HER2+", "'s", "'S", "é", "\u0301", "病", "\ufdfa", "\ud800", "²"],
    *" \n\0.,:;()-+?'/",
]
texts = st.lists(st.sampled_from(PIECES) | st.text(max_size=3), max_size=30).map("".join)


def new_reader() -> tuple[Reader, dict[str, int]]:
    numbers: dict[str, int] = defaultdict(count().__next__)
    return Reader(numbers.__getitem__), numbers


def test_no_phrase_is_two_cues() -> None:
    phrases = [each for _, some in cues() for each in {" ".join(one.split()) for one in some}]
    assert len(set(phrases)) == len(phrases)


@pytest.mark.parametrize("edition", range(OLDEST_EDITION, EDITION + 1))
def test_the_rules_are_renumbered_when_a_reading_changes(edition) -> None:
    """Scores must not change under one fingerprint, whether by our rules or by the stemmer's."""
    phrases = [phrase for _, some in cues(edition) for phrase in some]
    sample = [f"Gout {each} ALL, stenoses: {each}" for each in phrases + EVERYDAY_WORDS + PIECES]
    sample += [" ".join(FINDINGS)]
    numbers = {}
    reader = Reader(lambda term: numbers.setdefault(term, len(numbers)), edition=edition)
    terms, marks, _ = reader.read(sample)
    digest = hashlib.sha256(repr((list(numbers), terms.tolist(), marks.tolist())).encode())
    assert digest.hexdigest()[:16] == {3: "1eb44242828727ae", 4: "782a79247d48c97b"}[edition]


def test_what_a_text_denies_can_be_taken_out() -> None:
    text = "Fever, no rash or cough\n[ ] Asthma [x] Gout. Her aunt had lupus"
    assert new_reader()[0].split_denied(text) == (
        "Fever, no \n [] [x] Gout. Her aunt had",
        "rash or cough Asthma lupus",
    )


def test_a_negation_carries_through_a_long_list_of_findings() -> None:
    reader, _ = new_reader()
    reading = reader.read([f"Short neck, ptosis. no {'broad thumb, ' * 200}cataract. Fever"])
    negated = contexts(reading.marks) == Context.NEGATED
    assert negated.tolist() == [False] * 4 + [True] * 401 + [False]


@given(st.lists(texts, max_size=4))
def test_a_text_is_read_the_same_whatever_is_read_with_it(batch: list[str]) -> None:
    reader, _ = new_reader()
    together = reader.read(batch)
    for text, start, end in zip(batch, [0, *together.ends], together.ends, strict=False):
        alone = reader.read([text])
        assert alone.terms.tolist() == together.terms[start:end].tolist()
        assert alone.marks.tolist() == together.marks[start:end].tolist()


@given(st.lists(texts, max_size=4))
def test_a_text_is_read_the_same_whatever_the_cache_holds(batch: list[str]) -> None:
    reader, numbers = new_reader()
    roomy, cramped = reader.read(batch), Reader(numbers.__getitem__, cached=1).read(batch)
    assert [each.tolist() for each in roomy] == [each.tolist() for each in cramped]


@given(st.from_regex(r"(Dr|vs|no|B|[a-zA-Z0-9é-]{1,4})[,.;:]", fullmatch=True))
def test_the_short_cut_for_a_word_and_a_stop_changes_no_token(chunk: str) -> None:
    if is_word_and_stop(chunk):
        assert list(tokens(chunk)) == [*tokens(chunk[:-1]), *tokens(chunk[-1])]


@given(texts)
def test_any_text_can_be_a_name_and_its_terms_can_be_stored(text: str) -> None:
    reader, numbers = new_reader()
    Names([reader.spell(text)]).find(*reader.read([text]))
    assert all(term.encode().split() == [term.encode()] and "\0" not in term for term in numbers)


def test_a_name_has_only_the_spellings_whose_terms_are_known() -> None:
    known = {"covid": 7, "19": 8}
    reader = Reader(lambda term: known.get(term, UNKNOWN))
    phrases = steps_of(reader.spell("COVID-19") + reader.spell("covid"))
    assert [[step.key for step in phrase] for phrase in phrases] == [[7, 8], [7]]
    assert reader.spell("long covid") == b""


def test_each_note_has_one_row_for_a_name_with_its_best_weight() -> None:
    reader, _ = new_reader()
    reading = reader.read(["h/o gout. Podagra.", "", "heart", "failure. Previous gout", "no gout"])
    names = Names([reader.spell("heart failure"), reader.spell("gout") + reader.spell("podagra")])
    assert np.column_stack(names.find(*reading)).tolist() == [[0, 1, 1.0], [3, 1, 0.25]]
    assert names.find(*reading, np.array([3, 4, 0])).notes.tolist() == [3, 0]
    assert not len(names.find(*reading, np.array([], np.int64)).notes)


@pytest.mark.parametrize(("ends", "note"), [([9], 0), ([2, 1], 1), ([-1], 0), ([2], 1), ([2], -1)])
def test_a_note_out_of_bounds_is_an_error(ends: list[int], note: int) -> None:
    reader, _ = new_reader()
    terms, marks, _ = reader.read(["acute gout"])
    with pytest.raises(ValueError, match="damaged"):
        Names([reader.spell("gout")]).find(terms, marks, np.array(ends), np.array([note]))
