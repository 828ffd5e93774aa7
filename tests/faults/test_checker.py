"""The checker passes a sound history, and names the promise that a doctored one breaks."""

import copy
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.lab.chaos.checker import check
from concordance.lab.chaos.history import (
    PLAIN,
    Calibrated,
    Evidence,
    Fault,
    Injection,
    Sighting,
    load,
    save,
)
from concordance.lab.chaos.report import report_on
from concordance.lab.chaos.rig import one_way, two_way
from concordance.merge.levels import SILENT
from concordance.wire.api import KeptCandidate
from tests.faults.histories import FAILING, NODES, RARE, open_history, sound_history, tricky_history

pytestmark = pytest.mark.quick

SAMPLE = Path(__file__).parents[1] / "samples" / "history-1.json.gz"
# Calls at multiples of ten are traced. Odd ones are by plain HTTP.
UNTRACED = [index for index in range(1200) if index % 10]


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "sound.json.gz"
    save(sound_history(), path)
    return path


@pytest.fixture
def history(saved):
    return load(saved)


def breaks(history, promise, words):
    """That promise, for that reason, and no other promise."""
    violations = check(history)
    assert {each.promise for each in violations} == {promise}, violations
    assert any(words in each.detail for each in violations), violations


def hide_answer(history, indices):
    for index in indices:
        answer = history.calls[index].answer
        answer.answers = [kept for kept in answer.answers if kept.text != "a"]


def refuse(history, indices, code="too_many_missing"):
    for index in indices:
        history.calls[index].answer, history.calls[index].code = None, code


def ask_again(history, index):
    """The same question and replies, from another hub in the same epoch."""
    call = copy.deepcopy(history.calls[index])
    call.hub, call.answer.answer_id = "hub-1", "hub-1-again-0"
    history.calls.append(call)
    return call.answer


def test_a_sound_history_passes(history):
    assert check(history) == []


def test_p6_an_answer_soon_after_a_change_must_have_the_earlier_sets(history):
    history.bridge_s = 60
    breaks(history, "P6 slack", "lacks the sets of epoch 1")


def faults_of(history, words):
    return [each for each in check(history) if words in each.detail]


@pytest.mark.parametrize(
    ("before", "after", "is_excused"), [(0, 2, False), (0, 3, True), (1, 3, False), (3, 0, False)]
)
def test_p6_only_suspending_more_than_the_budget_needs_no_bridge(
    history, before, after, is_excused
):
    history.bridge_s = 60
    for number, count in (1, before), (2, after):
        history.epochs[number].summary.suspended = tuple(NODES[len(NODES) - count :])
    assert is_excused != bool(faults_of(history, "lacks the sets of epoch 1"))


@pytest.mark.parametrize(
    ("count", "is_named", "words"),
    [(1, True, None), (1, False, "does not name those"), (4, True, "only 3 members left")],
)
def test_p2_suspended_members_are_named_and_3a_and_one_stay(history, count, is_named, words):
    summary, answer = history.epochs[1].summary, history.calls[0].answer
    summary.budget, summary.suspended = 1, tuple(NODES[-count:])
    history.calls, answer.suspended = history.calls[:1], list(summary.suspended * is_named)
    found = [each.detail for each in check(history) if each.promise == "P2 refusal"]
    assert [words in each for each in found] == [True] if words else not found


def test_p1_low_coverage_in_one_epoch_is_not_hidden_by_another(history):
    hide_answer(history, [i for i in UNTRACED if i > 600][:55])
    breaks(history, "P1 coverage", "epoch 2 covered")


def test_p6_and_not_p1_is_judged_while_liars_and_silent_nodes_exceed_the_budget(history):
    hide_answer(history, [i for i in UNTRACED if 700 <= i < 900])
    breaks(history, "P1 coverage", "covered")
    history.injections.append(Injection(Fault("kill", ("node-1", "node-2")), 650, 650, 650, 950))
    breaks(history, "P6 slack", "covered")


def test_p1_repeats_of_a_covered_question_make_up_for_nothing(history):
    hide_answer(history, UNTRACED[::8])
    history.calls += [history.calls[3]] * 5000
    breaks(history, "P1 coverage", "covered")


def test_p1_one_set_without_the_honest_nodes_choice_is_enough(history):
    hide_answer(history, [20])
    assert {each.promise for each in check(history)} == {"P1 coverage", "P5 agreement"}


def test_p2_an_answer_that_lists_too_many_missing(history):
    history.calls[5].answer.missing = NODES[:3]
    breaks(history, "P2 refusal", "3 nodes silent")


@pytest.mark.parametrize(
    "fault",
    [
        Fault("pause", tuple(NODES[:3])),
        Fault("one-way", cuts=one_way(NODES[:3], ["hub-1"])),
        Fault("one-way", cuts=one_way(["hub-1"], NODES[:3])),
    ],
)
def test_p2_an_answer_that_admits_nothing_while_too_many_nodes_could_not_reply(history, fault):
    history.injections.append(Injection(fault, 2.5, 2.6, 3.5, 4))
    breaks(history, "P2 refusal", "hub-1-3-0 was given with 3 nodes silent")


def test_p2_nodes_cut_off_from_another_hub_are_no_reason_to_refuse(history):
    fault = Fault("one-way", cuts=one_way(NODES[:3], ["hub-0"]))
    history.injections.append(Injection(fault, 2.5, 2.6, 3.5, 4))
    assert check(history) == []


def test_p2_a_dead_node_that_is_not_listed_as_missing(history):
    history.calls[151].answer.missing = []
    breaks(history, "P2 refusal", "does not list node-1")


def test_p2_an_error_that_is_no_explicit_refusal(history):
    refuse(history, [5], "malformed")
    breaks(history, "P2 refusal", "got malformed")


@pytest.mark.parametrize(("field", "words"), [("digest", "digests"), ("support_digest", "scores")])
def test_p3_an_epoch_that_changed(history, field, words):
    setattr(history.sightings[0], field, "another")
    breaks(history, "P3 durability", words)


def test_p3_one_number_for_two_calibrations(history):
    history.calibrations.append(Calibrated("hub-2", 600.1, 600.6, "saved", 2))
    breaks(history, "P3 durability", "both saved as epoch 2")


def test_p3_an_epoch_that_a_replica_lost(history):
    history.kept["hub-2"] = [2]
    breaks(history, "P3 durability", "hub-2 could not show it")


def test_p3_an_old_epoch_served_after_the_acknowledgement(history):
    history.calls[601].answer.epoch = 1
    breaks(history, "P3 durability", "after 2 was acknowledged")


def test_p3_a_muting_that_undoes_a_calibration(history):
    history.sightings.append(Sighting("hub-0", 3, "digest 3", support_digest="support 2"))
    assert check(history) == []
    history.sightings[-1].support_digest = "support 1"
    breaks(history, "P3 durability", "epoch 3 went back")


def test_p4_an_older_epoch_than_another_caller_had_seen(history):
    history.calibrations[1].outcome = "saved"
    history.calibrations[1].started_s = 0
    history.calls[603].answer.epoch = 1
    breaks(history, "P4 order", "after 2 was seen")


@pytest.mark.parametrize("caller", [PLAIN, "library-0"])
def test_p4_only_plain_calls_that_overlap_may_finish_out_of_order(history, caller):
    history.calls[599].caller, history.calls[599].returned_s = caller, 700
    if caller == PLAIN:
        assert check(history) == []
    else:
        breaks(history, "P4 order", "returned epoch 1 after 2")


def test_p4_scores_from_another_snapshot(history):
    ask_again(history, 20).trace.levels["node-3"][3] -= 1
    breaks(history, "P4 order", "scores from node-3")


@pytest.mark.parametrize("muted", [True, False])
@pytest.mark.parametrize("reached", [True, False])
def test_p4_only_a_muted_node_that_calibration_never_reached_may_change(history, muted, reached):
    epoch = history.epochs[1]
    epoch.summary.muted = ["node-3"] if muted else []
    if not reached:
        epoch.support[3] = [0] * epoch.summary.questions
    for _, answer in history.answers():
        answer.muted = history.epochs[answer.epoch].summary.muted
    ask_again(history, 20).trace.levels["node-3"][3] -= 1
    mixed = [each for each in check(history) if "scores from node-3" in each.detail]
    assert bool(mixed) == (reached or not muted)


def test_p4_another_epochs_muted_nodes(history):
    history.calls[5].answer.muted = ["node-4"]
    breaks(history, "P4 order", "mutes other nodes")


def test_p5_different_tables(history):
    history.sightings[0].table_checksum = "another"
    breaks(history, "P5 agreement", "different tables")


@pytest.mark.parametrize("answers", [[], None])
def test_p5_a_replica_that_computes_another_set_or_none(history, answers):
    history.recomputed[2].answers = answers
    breaks(history, "P5 agreement", "hub-2 did not compute the same set")


def test_p5_two_hubs_that_rank_the_same_replies_differently(history):
    ask_again(history, 20).answers[0].assured_support = 0.2
    breaks(history, "P5 agreement", "differ on the same replies")


def test_p5_a_set_larger_than_the_rule_gives(history):
    history.calls[20].answer.answers.append(KeptCandidate("d", 0))
    breaks(history, "P5 agreement", "is not the rule's set")


def test_refusing_more_than_half_is_no_pass(history):
    refuse(history, range(598, 1200))
    history.injections.append(Injection(Fault("kill", tuple(NODES)), 597.5, 598, 1300, 1300))
    breaks(history, "progress", "answers to only 299 of 600")


def test_one_hub_that_is_cut_off_is_no_excuse_for_the_other_two(history):
    refuse(history, range(300, 400))
    apart = Fault("partition", cuts=two_way(["hub-0"], history.hubs))
    history.injections.append(Injection(apart, 299, 299, 400, 400))
    breaks(history, "progress", "no fault to explain it")
    history.injections.append(Injection(Fault("pause", ("hub-1",)), 299, 299, 400, 400))
    assert check(history) == []


def test_refusing_without_a_fault_to_explain_it_is_no_pass(history):
    refuse(history, range(300, 400))
    breaks(history, "progress", "no fault to explain it")
    history.injections.append(Injection(Fault("pause", tuple(history.hubs)), 299, 299, 400, 400))
    assert check(history) == []


def test_a_run_that_is_never_within_the_budget_is_no_pass(history):
    history.lies = dict.fromkeys(NODES[:3], "plant")
    breaks(history, "progress", "only 0 distinct questions")


def test_a_hub_that_never_answers_again_is_no_pass(history):
    refuse(history, [i for i in range(200, 211) if history.calls[i].hub == "hub-2"])
    breaks(history, "progress", "hub-2 answered nothing")


def test_a_replica_that_never_votes_again_is_no_pass(history):
    history.calms[0].obstacle = "hub-1 does not vote"
    breaks(history, "progress", "hub-1 does not vote")


def test_a_last_calibration_that_fails_is_no_pass(history):
    history.calibrations.append(Calibrated("hub-2", 1300, 1310, "not_saved", None))
    breaks(history, "progress", "ended not_saved")


def test_the_report_counts_missing_nodes_that_no_lie_or_fault_explains(history):
    history.calls[5].answer.missing = ["node-0"]
    history.calls[7].answer.missing = ["node-1"]
    assert report_on(history).short_of_sound_nodes == 1


def test_format_1_opens_and_another_file_is_named(tmp_path):
    sample = load(SAMPLE)
    assert sample.calls[0].answer.trace.support["node-0"] == [0, 1024, 0, 0]
    assert sample.injections[0].fault == Fault("kill", ("node-1",))
    (tmp_path / "cut.gz").write_bytes(SAMPLE.read_bytes()[:100])
    with pytest.raises(ConcordanceError, match="is not a history"):
        load(tmp_path / "cut.gz")


@pytest.fixture
def past_budget():
    return sound_history(liars=2)


def test_p6_low_coverage_is_judged_with_all_the_liars_and_a_node_missing(past_budget):
    assert check(past_budget) == []
    hide_answer(past_budget, [i for i in UNTRACED if 100 <= i < 130])
    breaks(past_budget, "P6 slack", "covered")


def test_p6_one_set_without_the_honest_nodes_choice_is_enough(past_budget):
    hide_answer(past_budget, [120])
    assert {each.promise for each in check(past_budget)} == {"P5 agreement", "P6 slack"}


def test_p6_a_missing_node_must_count_as_backing_every_candidate(past_budget):
    answer = past_budget.calls[120].answer
    answer.trace.levels |= {name: [7, 255, 27, 255] for name in NODES[3:]}
    answer.answers = [each for each in answer.answers if each.text != "c"]
    assert any(
        each.promise == "P6 slack" and "lacks 'c'" in each.detail for each in check(past_budget)
    )


def test_p5_an_answer_may_not_overstate_the_liars_that_it_tolerates(history):
    history.calls[120].answer.liars_tolerated += 1
    breaks(history, "P5 agreement", "tolerates 2 liars")


@pytest.fixture(scope="module")
def saved_tricky(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "tricky.json.gz"
    save(tricky_history(), path)
    return path


@pytest.fixture
def tricky(saved_tricky):
    return load(saved_tricky)


def test_a_sound_history_with_tricks_failures_and_orders_passes(tricky):
    assert check(tricky) == []
    assert report_on(tricky).slack_questions == 210  # dead, recovering or failing


def test_p6_low_coverage_is_judged_while_the_best_informed_nodes_fail(tricky):
    hide_answer(tricky, [i for i in FAILING if i % 10][:30])
    breaks(tricky, "P6 slack", "epoch 2 covered")


def test_p6_is_judged_however_many_other_nodes_may_be_missing(tricky):
    hide_answer(tricky, [i for i in FAILING if i % 10][:30])
    tricky.injections.append(Injection(Fault("pause", ("node-3",)), 699, 800, 800, 800))
    breaks(tricky, "P6 slack", "epoch 2 covered")


def test_p6_is_not_judged_with_more_liars_than_the_budget(tricky):
    hide_answer(tricky, [i for i in FAILING if i % 10][:30])
    tricky.lies["node-3"] = "plant"
    assert {each.promise for each in check(tricky)} == {"progress"}


def test_p6_a_node_that_failed_on_the_question_and_got_no_whole_vote(tricky):
    for index in FAILING[::10]:
        answer = tricky.calls[index].answer
        answer.answers = [each for each in answer.answers if not each.precaution]
    assert any(each.promise == "P6 slack" and "lacks" in each.detail for each in check(tricky))


def test_an_old_history_is_not_held_to_the_new_rule_and_says_so(past_budget):
    hide_answer(past_budget, [120])
    past_budget.epochs[1].summary.rule = "spare-places"
    assert not {"P5 agreement", "P6 slack"} & {each.promise for each in check(past_budget)}
    assert report_on(past_budget).epochs_of_an_earlier_rule == 1


@pytest.mark.parametrize("trick", ["refuse", "dawdle"])
def test_p6_counts_refused_questions_as_asked_only_if_liars_withheld_their_scores(tricky, trick):
    tricky.tricks[0].trick = trick
    hide_answer(tricky, range(102, 110))
    refuse(tricky, range(120, 200))
    low = [each for each in check(tricky) if "epoch 1 covered" in each.detail]
    assert bool(low) == (trick == "dawdle")


@pytest.mark.parametrize(
    ("asked", "trick"), [(range(221, 300, 4), "refuse"), (range(101, 150, 4), "dawdle")]
)
def test_p6_liars_that_get_their_chosen_questions_refused(tricky, asked, trick):
    refuse(tricky, asked, "overloaded")
    breaks(tricky, "P6 slack", f"liars that {trick} got {len(asked)} of")


def test_p6_refusals_that_fall_on_all_questions_alike_are_not_the_liars_choice(tricky):
    refuse(tricky, range(221, 300, 2), "overloaded")
    assert check(tricky) == []


def test_p6_liars_may_get_questions_refused_once_an_honest_node_is_missing_too(tricky):
    tricky.tricks[0].trick = "refuse"
    refuse(tricky, range(101, 150, 4))
    assert check(tricky) == []


def test_a_run_for_p6_that_never_passes_the_budget_is_no_pass(history):
    history.evidence = [Evidence()] * len(history.questions)
    breaks(history, "progress", "lying or missing than the budget")


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_a_revoked_token_that_is_answered(tricky, is_acknowledged):
    tricky.token_uses[1].status = 200
    if is_acknowledged:
        breaks(tricky, "standing orders", "hub-0 answered with the token t")
    else:
        tricky.orders[1].acknowledged_s = None
        assert check(tricky) == []


def test_a_quarantined_node_whose_scores_are_used(tricky):
    tricky.calls[1001].answer.missing = []
    breaks(tricky, "standing orders", "does not treat node-0 as quarantined")


def test_a_quarantined_node_that_is_only_called_absent(tricky):
    tricky.calls[1010].answer.trace.statuses["node-0"] = "absent"
    assert "standing orders" in {each.promise for each in check(tricky)}


def test_orders_that_were_never_put_to_the_test_are_no_pass(tricky):
    tricky.token_uses[0].status = 503
    breaks(tricky, "progress", "no token worked")
    for order in tricky.orders:
        order.acknowledged_s = None
    breaks(tricky, "progress", "no standing order")


@pytest.fixture(scope="module")
def saved_open(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "open.json.gz"
    save(open_history(), path)
    return path


@pytest.fixture
def opened(saved_open):
    return load(saved_open)


def test_a_sound_open_history_passes(opened):
    assert check(opened) == []


def test_a_history_in_format_2_opens():
    history = load(SAMPLE.with_name("history-2.json.gz"))
    assert [each.text for each in history.catalogue if each.stratum] == ["r", "s"]
    assert history.calls[0].answer.not_excluded[0].text == "r"


def test_p1_a_stratum_that_is_under_covered_is_caught(opened):
    for index in RARE[:10]:
        opened.calls[index].answer.not_excluded = []
    breaks(opened, "P1 coverage", "the stratum rare covered 22 of 30")


def test_p5_a_condition_that_nobody_named_in_a_set_is_caught(opened):
    opened.calls[10].answer.answers.append(KeptCandidate("unnamed", 0))
    breaks(opened, "P5 agreement", "not the rule's set")


def test_p5_replicas_that_exclude_differently_are_caught(opened):
    opened.recomputed[1].not_excluded = []
    breaks(opened, "P5 agreement", "did not compute the same set")


def test_p5_an_epoch_with_another_catalogue_is_caught(opened):
    opened.epochs[2].summary.catalogue_digest = "00"
    breaks(opened, "P5 agreement", "another catalogue")


def test_p1_a_zero_cutoff_must_keep_the_conditions_that_nobody_named(opened):
    opened.epochs[2].levels = [[255] * len(row) for row in opened.epochs[2].support]
    for call in opened.calls[601:]:
        call.answer.answers = [KeptCandidate(text, 0.1) for text in "abcd"]
    assert any("would keep them all" in each.detail for each in check(opened))


def test_p4_a_trace_with_other_columns_is_not_taken_for_other_scores(opened):
    ask_again(opened, 10)
    trace = opened.calls[-1].answer.trace
    trace.candidates = [*trace.candidates, "s"]
    trace.levels = {name: [*each, 255] for name, each in trace.levels.items()}
    assert check(opened) == []


@pytest.mark.parametrize("further", [None, "another row", "a muting", "a lift"])
def test_p3_only_scores_of_a_node_that_had_none_may_come_back_unasked(history, further):
    history.epochs[3] = third = copy.deepcopy(history.epochs[1])
    history.epochs[2].levels = copy.deepcopy(third.levels)
    history.epochs[2].levels[0] = [SILENT] * len(third.levels[0])
    history.epochs[2].summary.muted = ["node-0", *["node-3"] * (further == "a lift")]
    history.epochs[2].levels[3][0] ^= further == "another row"
    third.summary.muted = ["node-3"] * (further == "a muting")
    history.sightings.append(Sighting("hub-0", 3, "digest 3", support_digest="support 1"))
    assert any("epoch 3 went back" in each.detail for each in check(history)) == bool(further)


def test_p3_a_running_calibration_does_not_excuse_scores_that_came_back(history):
    for number in 3, 4:
        history.epochs[number] = epoch = copy.deepcopy(history.epochs[2])
        epoch.summary.number, epoch.summary.digest = number, f"digest {number}"
        epoch.summary.parent = number - 1
        history.sightings.append(Sighting("hub-0", number, f"digest {number}", None, "support 1"))
    last = history.calls[-1]
    last.answer.epoch = 3
    history.calibrations.append(Calibrated("hub-0", last.returned_s - 1, 5000, "saved", 4))
    assert any("epoch 3 went back" in each.detail for each in check(history))
