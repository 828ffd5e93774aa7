"""The clinician's page where each question brings its own list."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from tests.clusters import at_length, calibrate, labelled
from tests.page.stage import ask, first_rows, names, paste, visit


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
    numbered = [f"{at}. {text}" for at, text in enumerate(case.candidates, 1)]
    layouts = [separator.join(case.candidates) for separator in ("\n", ", ", "\t", "; ", " / ")]
    for pasted in (*layouts, "\n".join(numbered), " ".join(numbered)):
        paste(page, pasted)
        expect(names(page, "read")).to_have_text(case.candidates)
        expect(page.locator("#supported")).to_have_count(0)  # that set was another list's
        ask(page, case.question)
        expect(names(page, "supported")).to_have_text(first_rows(answer))
    expect(page.locator("#reliance")).to_contain_text("look-alikes is missed more often")


def test_commas_separate_names_unless_the_clinician_says_otherwise(page):
    paste(page, 'secondary psoriasis, recurrent psoriasis\n"lupus, drug-induced"\nflu (A, B)')
    whole = ["lupus, drug-induced", "flu (A, B)"]
    expect(names(page, "read")).to_have_text(["secondary psoriasis", "recurrent psoriasis", *whole])
    page.get_by_label("The commas are part of the names").check()
    expect(names(page, "read")).to_have_text(["secondary psoriasis, recurrent psoriasis", *whole])


def test_no_bracket_is_cut(page):
    whole = ["asthma [mild, allergic]", "gout {acute; left}", "flu (A (H1, H3), B)"]
    paste(page, ", ".join(whole))
    assert names(page, "read").all_text_contents() == whole


@pytest.mark.parametrize(
    "pasted", ["trisomy 13, 18, 21", "trisomy 13, 18 or 21", "gout\n18", "J45.9, asthma"]
)
def test_a_number_or_a_code_among_names_is_settled_before_anything_is_asked(page, pasted):
    paste(page, pasted)
    expect(page.locator("#unknown")).to_contain_text("only a number or a code", timeout=1_000)
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_contain_text("Your list can be read in more than one way")
    paste(page, '"trisomy 13, 18, 21"\nJ45.9')
    expect(names(page, "read")).to_have_text(["trisomy 13, 18, 21", "J45.9"])
    expect(page.locator("#unknown")).to_be_hidden()


@pytest.mark.parametrize(
    "pasted",
    [
        "J45.9\tasthma\nM10\tgout, acute",
        "1\tOMIM:600807\tasthma\tlungs\r\n2\t\tgout, acute\tjoints\r\n",
        'asthma,195967001\n"gout, acute",90560007',
    ],
)
def test_the_clinician_says_which_of_a_tables_columns_has_the_names(page, pasted):
    paste(page, pasted)
    assert not names(page, "read").all_text_contents()
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_contain_text("Your list can be read in more than one way")
    page.get_by_role("button", name="Use the column with asthma").click()
    expect(names(page, "read")).to_have_text(["asthma", "gout, acute"])


def test_a_tables_heading_is_left_out_on_request(page):
    paste(page, "Code\tDiagnosis\nJ45\tasthma\nM10\tgout")
    page.get_by_label("Its first row is a heading").check()
    page.get_by_role("button", name="Use the column with Diagnosis").click()
    expect(names(page, "read")).to_have_text(["asthma", "gout"])


def test_row_numbers_and_bullets_make_no_table(page):
    for pasted in ("1\tasthma\n2\tgout", "•\tasthma\n•\tgout", "a)\tasthma\nb)\tgout\t"):
        paste(page, pasted)
        assert names(page, "read").all_text_contents() == ["asthma", "gout"]


def test_names_that_nothing_has_checked_are_never_called_supported(page, shared_cluster):
    paste(page, "Diagnosis\nbanana")
    ask(page, common_case(shared_cluster).question)
    expect(page.locator("#assured")).to_contain_text("Nothing checked that these are conditions")
    expect(page.locator("#result")).not_to_contain_text("Supported by")


def test_a_list_that_is_missing_or_too_long_and_an_empty_set_are_explained(page):
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_have_text("List the conditions to weigh.")
    unknown = [f"q{number}" for number in range(51)]  # they share the support
    paste(page, ",".join(unknown))
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_have_text("Your list has 51 conditions. Shorten it to 50.")
    page.get_by_label("Remove q50").click()
    ask(page, at_length("zzz"))
    expect(page.locator("#headline")).to_have_text("No condition has enough support")
    expect(page.locator("#outcome")).to_contain_text("This rules nothing out")


def test_an_ambiguous_question_is_shown_its_rewording(page):
    paste(page, "gout, flu")
    ask(page, "Sore toe. -fever +tophi")
    expect(page.locator("#outcome")).to_contain_text('"(-) fever (+) ..."')


def test_a_question_that_identifies_the_patient_is_refused_and_kept_for_mending(page):
    paste(page, "gout, flu")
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
