"""Whatever is pasted as a list ends as a candidate, or in a notice."""

import random
import re

import pytest
from playwright.sync_api import expect

from tests.clusters import at_length
from tests.page.stage import ask, names, paste, visit

NAMES = [
    *("recurrent otitis", "47,XXY syndrome", "46,XY gonadal dysgenesis", "45,X Turner syndrome"),
    *("2,8-dihydroxyadenine urolithiasis", "1,25-dihydroxyvitamin D excess", "22q11.2 deletion"),
    *("3-M syndrome", "E. coli infection", '"wet" beriberi', "(S)-lactate excess", "HIV/AIDS"),
]
READ_EACH = """lists => lists.map(([pasted, commasInNames]) => {
  const get = (id) => document.getElementById(id);
  get("commas-in-names").checked = commasInNames;
  get("list").value = pasted;
  get("list").dispatchEvent(new Event("input"));
  const shown = (query) => [...document.querySelectorAll(query)].map((each) => each.textContent);
  const isTable = get("unknown").textContent.startsWith("This is a table");
  return [shown("#read bdi"), shown("#unknown bdi, #set-aside:not([hidden])"), isTable];
})"""


@pytest.fixture
def page(browser, shared_cluster):
    with visit(browser, shared_cluster) as page:
        yield page


def test_every_word_and_number_of_any_list_is_a_candidate_or_in_a_notice(page):
    signs = [*',,,;|\t\n\n\n   .:()[]"?-/•●#', ", ", ". ", ") ", " and ", " / ", "\no\t", "a) "]
    chance, lists = random.Random(1), []
    for _ in range(3000):
        words = chance.sample(["gout", "flu", "XXY", "type", "é", "1", "2", "47", "486", "J45"], 6)
        pasted = "".join(e + "".join(chance.choices(signs, k=chance.randint(1, 2))) for e in words)
        lists.append((pasted, chance.random() < 0.5))
    results = page.evaluate(READ_EACH, lists)
    for (pasted, _), (read, noticed, is_table) in zip(lists, results, strict=True):
        lost = {*re.findall(r"\w+", pasted)} - {*re.findall(r"\w+", " ".join(read + noticed))}
        assert not (read if is_table else lost), pasted
    assert sum(is_table for *_, is_table in results) < len(lists) / 4


def test_names_are_read_whole_under_any_bullet_or_numbering(page):
    marks = ["", *(f"{each} " for each in "●➢☐→✓■-*>"), "\uf0b7\t", "o\t", "[ ] ", "- [x] "]
    marks += ["{}. ", "{}.\t", "{})", "({}) ", "[{}] ", "{}\t", "ii) ", "B) "]
    lists = ["\n".join(mark.format(at) + e for at, e in enumerate(NAMES, 1)) for mark in marks]
    for commas in (False, True):
        results = page.evaluate(READ_EACH, [(each, commas) for each in lists])
        for pasted, (read, *_) in zip(lists, results, strict=True):
            assert read == NAMES, pasted


@pytest.mark.parametrize(
    ("pasted", "commas", "doubted"),
    [
        ("1,otitis\n2,diabetes, type 2\nmigraine", True, ["1,otitis", "2,diabetes, type 2"]),
        ("1,otitis\n2,diabetes, type 2\nmigraine", False, ["1", "2", "type 2"]),
        ("trisomy 13, 21.", False, ["21"]),
    ],
)
def test_a_list_with_two_readings_is_not_asked(page, pasted, commas, doubted):
    paste(page, pasted)
    page.get_by_label("The commas are part of the names").set_checked(commas)
    assert names(page, "unknown").all_text_contents() == doubted
    page.locator("#read button").last.click()  # which rewrites the list
    assert names(page, "unknown").all_text_contents() == doubted
    ask(page, at_length("zzz"))
    expect(page.locator("#outcome")).to_contain_text("Your list can be read in more than one way")


def test_removing_one_name_changes_no_other(page):
    paste(page, '"5 alpha excess"\n"1. b"\n"a ""wet"", cold foot"\n' + "\n".join(NAMES))
    page.get_by_label("Remove HIV/AIDS").click()
    quoted = ["5 alpha excess", "1. b", 'a "wet", cold foot']
    assert names(page, "read").all_text_contents() == [*quoted, *NAMES[:-1]]


def test_a_sign_that_is_no_bullet_stays_with_its_name(page):
    signed = [f"{sign} sodium" for sign in "↑↓▲▼+−±"] + ["#NOF", "(L) hip", "(R) hip"]
    paste(page, "\n".join(signed))
    assert names(page, "read").all_text_contents() == signed
