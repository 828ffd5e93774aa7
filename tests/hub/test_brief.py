"""A brief answer says all that the full one does."""

from hypothesis import given
from hypothesis import strategies as st

from concordance.hub.answering.brief import Listing
from concordance.merge.rule import Decision
from concordance.wire.catalogue import Catalogue, Condition

STRATA = [None, None, "rare", "rare", "new", "new"]
CATALOGUE = Catalogue([Condition(f"c{at}", stratum=each) for at, each in enumerate(STRATA)])


@given(st.lists(st.sampled_from(["firm", "precaution", "backed", "unbacked", "out"]), min_size=6))
def test_p1_it_rules_out_just_what_the_full_answer_does_and_lists_all_real_support(fates):
    fates = dict(enumerate(fates[:6]))
    kept = [(at, int(fate == "firm")) for at, fate in fates.items() if fate[0] in "fp"]
    others = [(at, fate == "backed") for at, fate in fates.items() if at > 1 and "backed" in fate]
    decision = Decision(kept, frozenset(at for at, assured in kept if not assured), True)
    brief = Listing(decision, others).in_brief(CATALOGUE)
    named = {at for name in brief.whole_strata for at in CATALOGUE.strata[name]}
    named |= set(fates) if brief.whole_catalogue else set()
    listed = [*brief.decision.kept, *brief.not_excluded]
    assert named | dict(listed).keys() == dict(kept + others).keys()
    assert [each for each in listed if each[1]] == [each for each in kept + others if each[1]]
    assert not named & {at for at, is_backed in brief.not_excluded if not is_backed}


def test_a_set_of_everything_lists_only_what_has_real_support():
    kept = [(3, 7), (1, 0), (0, 0), (2, 0), (4, 0), (5, 0)]
    for precautions, listed in ({0, 2, 4, 5}, kept[:2]), ((), kept[:1]):
        brief = Listing(Decision(kept, frozenset(precautions), True), []).in_brief(CATALOGUE)
        assert brief.whole_catalogue and brief.decision.kept == listed
