"""A later command can't turn the stored cases into something that they were not drawn as."""

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, Member, ScoredQuestion
from concordance.hub.calibration.going_back import _objection
from concordance.hub.cases.confirmed_cases import refuse_copies_of_removed
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.watch_names import watch_name, watched_as
from concordance.hub.guide.planning import Cases
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from tests.hub.guide import rare as network
from tests.hub.made_up_epochs import record_for
from tests.hub.test_editions import ALL, answers, drawn, reopened, with_confirmed
from tests.hub.test_extra_cases import CATALOGUE, FILE, rare
from tests.hub.test_fewest_words import notes_of
from tests.hub.test_later_editions import plan_for, saved_at
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled


def with_extras():
    stored = after(None, questions=FILE, catalogue=CATALOGUE, extra_questions=rare("boy"))
    return stored, [each.case for each in cases_in(stored) if each.kind == "extra"]


@pytest.mark.parametrize("add", [True, False])
def test_p1_extra_cases_never_become_ordinary_ones(add):
    stored, export = with_extras()
    for rows in export, FILE + export[:1], rare("boy"):
        with pytest.raises(HubRefusal, match="with --extra"):
            after(stored, questions=rows, add=add)


def test_p1_extra_cases_count_for_nothing_beside_a_file_of_new_patients_until_given_again():
    stored, export = with_extras()
    assert len(after(stored, questions=FILE).extra) == 10
    newer = [LabelledQuestion(f"in other words {n}", "gout") for n in range(200)]
    stored = reopened(after(after(stored, questions=newer)))
    assert not stored.extra and [e.case for e in cases_in(stored) if e.kind == "extra"] == export
    assert not after(stored, extra_questions=export).extra
    assert len(after(stored, extra_questions=rare("boy")).extra) == 10


def test_p1_a_default_list_takes_the_place_of_no_catalogue_that_has_lacking_cases():
    stored = after(None, questions=labelled(*ALL), catalogue=OLD)
    with pytest.raises(HubRefusal, match="1 stored cases have answers that the catalogue lacks"):
        after(stored, default_candidates=[*ALL[:4]])


def test_a_corrected_map_needs_the_file_since_stored_cases_have_followed_the_first():
    file, edition = labelled(*ALL[:4]), {"catalogue": OLD[:3]}
    first = after(None, questions=file, catalogue=OLD)
    stored = after(first, successors={"AGUE": "gout"}, **edition)
    assert after(stored, successors={"AGUE": "gout"}, **edition) == stored
    with pytest.raises(HubRefusal, match="give their first file again"):
        after(stored, successors={"AGUE": "flu"}, **edition)
    mended = after(stored, questions=file, successors={"AGUE": "flu"}, **edition)
    assert answers(mended) == ["dropsy", "flu", "flu", "gout"]


@pytest.mark.parametrize(("scorer", "are_known"), [("as taught", False), ("newer", True)])
def test_p1_a_later_case_is_secret_only_while_nodes_have_the_notes_that_taught(scorer, are_known):
    teachers, first, later = (network.cases(100, seed) for seed in range(3))
    guide = replace(network.taught(teachers), scorers=("as taught",), frozen_ms=5)
    scored = tuple(ScoredQuestion(each, ()) for each in teachers + first + later)
    unscored = Calibration(scored, catalogue=network.CATALOGUE)
    outline = record_for(unscored, members=(Member("north", scorer), Member("away", "")))
    shown_ms = {each.id: 5 for each in first} | {each.id: 9 for each in later[:50]}  # in a trial
    known = Cases(outline, unscored, shown_ms).fitting(guide).known
    assert set(known) == {each.id for each in later if are_known}


def test_extra_cases_that_the_main_file_may_have_too_cost_only_as_copies():
    file, extra = FILE + rare("boy", 60)[::2], rare("boy", 200)
    plan = plan_for(None, questions=file, catalogue=CATALOGUE, extra_questions=extra)
    assert (len(plan.extra), plan.terms.copies, plan.terms.charge) == (200, 30, 2)


@pytest.mark.parametrize("add", [True, False])
def test_p1_extra_cases_are_refused_among_other_rows_unless_they_have_their_usual_share(add):
    file, extra = FILE + rare("girl", 50), rare("boy", 200)
    stored = after(None, questions=file, catalogue=CATALOGUE, extra_questions=extra)
    more = [LabelledQuestion(f"in other words {n}", "gout") for n in range(200)]
    with pytest.raises(HubRefusal, match="with --extra"):
        after(stored, questions=extra + more[:20], add=add)
    assert after(stored, questions=extra[:10] + more, add=add)


def test_p1_extra_cases_end_with_the_cases_beside_which_they_came_however_slowly_those_go():
    stored, _ = with_extras()
    newer = [LabelledQuestion(f"in other words {n}", "gout") for n in range(1_200)]
    stored, counts = after(stored, questions=newer, add=True), []
    export = {each.case.question: each.case for each in cases_in(stored)}
    for left in 800, 600, 400:
        file = [export[each.question] for each in newer + FILE[:left]]
        counts.append(len((stored := reopened(after(stored, questions=file))).extra))
    assert counts == [10, 10, 0]
    assert len(after(after(stored, extra_questions=rare("boy"))).extra) == 10


def test_p1_typed_extra_cases_that_are_far_longer_than_the_others_never_count():
    extra, terms = rare("a boy of ten", 30), {"catalogue": CATALOGUE}
    with pytest.raises(HubRefusal, match="far longer"):
        after(None, questions=FILE, extra_questions=extra, **terms)
    wordy = [replace(each, question=each.question + " and so on" * 3) for each in FILE]
    stored = after(None, questions=wordy[:200], extra_questions=extra, **terms)
    terse = after(stored, questions=FILE, add=True)
    assert (len(stored.extra), len(terse.extra)) == (30, 0)


def test_a_case_is_not_removed_while_its_confirmed_copy_would_stay():
    stored = after(None, questions=FILE + rare("boy", 2), catalogue=CATALOGUE)
    leaving, other = (e for e in cases_in(stored) if "boy" in e.case.question)
    plan = plan_for(stored, remove=[leaving.id])
    with pytest.raises(HubRefusal, match="confirm --erase"):
        refuse_copies_of_removed(plan, {"id": leaving.case.question})
    refuse_copies_of_removed(plan, {"id": other.case.question})
    assert with_confirmed(stored, [drawn(other.case.question, "pox")], remove=[leaving.id])


def test_p1_no_revert_forgets_that_an_edition_split_a_condition_meanwhile():
    stored = after(None, questions=FILE, catalogue=OLD)
    later = replace(stored, history=replace(stored.history, split_ms=(("gout", 5),)))
    old = Epoch(record_for(stored), stored)
    roster = [each.name for each in old.record.members]
    assert not _objection(old, old, roster)
    assert "catalogue has changed" in str(_objection(old, Epoch(old.record, later), roster))


def test_only_an_edition_with_another_condition_starts_the_live_watch_afresh():
    stored = after(None, questions=FILE, catalogue=OLD)

    def name_with(catalogue):
        later = saved_at(100, stored, catalogue=catalogue, no_splits=True)
        return watch_name(watched_as(stored, later))

    assert name_with([replace(OLD[0], synonyms=("podagra",)), *OLD[1:]]) == watch_name(stored)
    assert name_with(CATALOGUE) != watch_name(stored)


def test_p1_long_extra_cases_are_not_hidden_by_another_stratum():
    catalogue = [*CATALOGUE, replace(CATALOGUE[-1], text="yaws", id="YAWS", stratum="other")]
    terse = [LabelledQuestion(f"sore {n}", "yaws") for n in range(40)]
    stored = after(None, questions=FILE, extra_questions=terse, catalogue=catalogue)
    with pytest.raises(HubRefusal, match="far longer"):
        after(stored, extra_questions=rare("a boy of ten", 30))


def only_confirmed(extra, first=0, stored=None):
    """The plan once `--newest` has replaced the file, and what the next is made from."""
    sampled = [drawn(f"toe {n}", "gout") for n in range(first, first + 200)]
    stored = stored or only_confirmed(None, 0, after(None, questions=FILE, catalogue=CATALOGUE))[1]
    plan, _ = with_confirmed(stored, sampled, newest=200, extra_questions=extra)
    saved = plan.with_replies([ScoredQuestion(each, ()) for each in plan.everything])
    return plan, replace(saved, cutoff=())


def test_p1_extra_cases_end_with_the_confirmed_ones_beside_which_they_came():
    (_, stored), counts = only_confirmed(rare("boy")), []
    for first in 0, 30, 60, 150:
        plan, stored = only_confirmed(None, first, stored)
        counts.append(len(plan.extra))
    assert counts == [10, 10, 10, 0]


def test_p1_extra_cases_that_are_far_longer_than_the_confirmed_ones_never_count():
    plan, _ = only_confirmed(rare("a boy of ten", 30))
    assert not plan.extra and "30 extra cases count for nothing" in " ".join(plan.notes)


def test_p1_extra_cases_are_refused_among_other_rows_though_no_file_is_stored():
    _, stored = only_confirmed(extra := rare("boy", 200))
    with pytest.raises(HubRefusal, match="with --extra"):
        after(stored, questions=extra + FILE[:20], add=True)
    assert after(stored, questions=FILE[:20], add=True)


def test_p1_long_typed_extra_cases_beside_drawn_ones_stop_counting_once_short_ones_prove_it():
    extra = rare("a boy" + " and so on" * 8, 30)
    stored = after(None, questions=notes_of(8, range(40)), catalogue=CATALOGUE)
    stored = after(stored, extra_questions=extra)
    assert (len(stored.extra), len(after(stored, questions=FILE, add=True).extra)) == (30, 0)


def test_p1_one_drawn_extra_case_does_not_excuse_long_typed_ones():
    cut = LabelledQuestion("spots all over", "pox", fewest_words=3)
    extra = [cut, *rare("a boy" + " and so on" * 8, 30)]
    with pytest.raises(HubRefusal, match="far longer"):
        after(None, questions=FILE, extra_questions=extra, catalogue=CATALOGUE)


def test_a_large_file_may_share_a_few_patients_with_extra_cases_though_no_file_is_stored():
    _, stored = only_confirmed(extra := rare("boy", 200))
    others = [LabelledQuestion(f"knee {n}", "gout") for n in range(1_000)]
    assert after(stored, questions=others + extra[:40:10], add=True)
    with pytest.raises(HubRefusal, match="with --extra"):
        after(stored, questions=others + extra[:200:10], add=True)
