"""The clinician's page where each question brings its own list."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from tests.clusters import at_length, calibrate, labelled
from tests.page.stage import ask, choose, first_rows, listed, names, paste, untick, visit


@pytest.fixture
def page(browser, shared_cluster):
    with visit(browser, shared_cluster) as page:
        yield page


def common_case(cluster):
    return next(each for each in labelled(cluster) if each.group == "common")


def test_a_pasted_list_gets_the_same_set_in_any_layout(page, shared_cluster):
    case = common_case(shared_cluster)
    with Client.from_profile(shared_cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
    assert answer.answers
    layouts = [(separator.join(case.candidates), None) for separator in "\n\t"]
    layouts += [(", ".join(case.candidates), "commas"), ("; ".join(case.candidates), "semicolons")]
    for mark in ("{}. ", "{}- ", "#{} ", "{}/ "):
        rows = (mark.format(at) + text for at, text in enumerate(case.candidates, 1))
        layouts.append(("\n".join(rows), None))
    for pasted, signs in layouts:
        paste(page, pasted)
        if signs:
            choose(page, f"The {signs}", "separate names")
        assert listed(page) == case.candidates
        expect(page.locator("#supported")).to_have_count(0)  # that set was another list's
        ask(page, case.question)
        expect(names(page, "supported")).to_have_text(first_rows(answer))
    expect(page.locator("#reliance")).to_contain_text("look-alikes is missed more often")


def test_names_that_nothing_has_checked_are_never_called_supported(page, shared_cluster):
    paste(page, "Diagnosis\nbanana")
    ask(page, common_case(shared_cluster).question)
    expect(page.locator("#assured")).to_contain_text("Nothing checked that these are conditions")
    expect(page.locator("#result")).not_to_contain_text("Supported by")


def test_a_list_that_is_missing_or_too_long_and_an_empty_set_are_explained(page):
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_have_text("List the conditions to weigh.")
    unknown = [f"q{number}" for number in range(51)]  # they share the support
    paste(page, "\n".join(unknown))
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_have_text("Your list has 51 conditions. Shorten it to 50.")
    untick(page, "q50")
    ask(page, at_length("zzz"))
    expect(page.locator("#headline")).to_have_text("No condition has enough support")
    expect(page.locator("#outcome")).to_contain_text("This rules nothing out")


def test_a_question_that_identifies_the_patient_is_refused_and_kept_for_mending(page):
    paste(page, "gout\nflu")
    ask(page, question := "Mrs Okafor, MRN 4417702, has a cough")
    expect(page.locator("#outcome")).to_contain_text("a name and a record number, so it was not")
    expect(page.locator("#outcome")).to_contain_text('Delete any "Name" field')
    expect(page.locator("#question")).to_have_value(question)


@pytest.mark.long
def test_an_open_page_follows_calibrations_that_change_what_a_list_means(browser, make_cluster):
    cluster = make_cluster(hubs=1)
    case = common_case(cluster)
    calibrate(cluster)
    with visit(browser, cluster) as page, Client.from_profile(cluster.profile) as client:
        for settings in (
            {"catalogue": read_catalogue(cluster.workload / "catalogue.jsonl")},
            {"default_candidates": case.candidates},
        ):
            epoch = calibrate(cluster, force=True, **settings).epoch
            ask(page, case.question)
            expect(page.locator("#record")).to_contain_text(f"in epoch {epoch}")
            expected = first_rows(client.ask(case.question))
            expect(names(page, "supported")).to_have_text(expected)
        expect(page.locator("#list-title")).to_contain_text("in place of the consortium's 50")
