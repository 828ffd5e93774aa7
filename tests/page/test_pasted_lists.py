"""Whatever is pasted as a list is shown in a table, and read only as the clinician agrees."""

import random
import re

import pytest
from playwright.sync_api import expect

from tests.clusters import at_length
from tests.page.stage import ask, choose, listed, names, paste, untick, visit

NAMES = [
    *("recurrent otitis", "47,XXY syndrome", "46,XY gonadal dysgenesis", "45,X Turner syndrome"),
    *("2,8-dihydroxyadenine urolithiasis", "1,25-dihydroxyvitamin D excess", "22q11.2 deletion"),
    *("3-M syndrome", "E. coli infection", '"wet" beriberi', "(S)-lactate excess", "HIV/AIDS"),
]
# It gives each open choice a random answer, as a clinician might.
READ_EACH = """lists => lists.map(([pasted, answers]) => {
  const get = (id) => document.getElementById(id);
  for (const text of ["", pasted]) {
    get("list").value = text;
    get("list").dispatchEvent(new Event("input"));
  }
  for (const answer of answers) {
    const select = document.querySelector("#choices .notice select");
    if (!select) break;
    select.selectedIndex = 1 + (answer % (select.length - 1));
    select.dispatchEvent(new Event("change"));
  }
  const all = (query, field) => [...document.querySelectorAll(query)].map((each) => each[field]);
  const isOpen = all("#choices .notice").length > 0;
  return [all("#read .name input", "value"), all("#read bdi, #read s", "textContent"), isOpen];
})"""


@pytest.fixture
def page(browser, shared_cluster):
    with visit(browser, shared_cluster) as page:
        yield page


def asked(page):
    """The candidates that the hubs get, or None if the page asks nothing."""
    sent = []
    refusal = {"status": 503, "json": {"code": "overloaded"}}
    page.route("**/v1/answers", lambda e: sent.append(e.request) or e.fulfill(**refusal))
    ask(page, at_length("zzz"))
    expect(page.locator("#headline")).to_have_text("No set was given")
    page.unroute("**/v1/answers")
    return sent[0].post_data_json["candidates"] if sent else None


def test_every_word_and_number_of_any_list_is_in_the_table(page):
    signs = [*',,,;|\t\n\n\n   .:()[]"?-/•●#', ", ", ". ", ") ", " and ", " / ", "\no\t", "a) "]
    chance, lists = random.Random(1), []
    for _ in range(3000):
        words = chance.sample(["gout", "flu", "XXY", "type", "é", "1", "2", "47", "486", "J45"], 6)
        pasted = "".join(e + "".join(chance.choices(signs, k=chance.randint(1, 2))) for e in words)
        lists.append((pasted, chance.choices(range(6), k=chance.randint(0, 6))))
    results = page.evaluate(READ_EACH, lists)
    for (pasted, _), (read, beside, _) in zip(lists, results, strict=True):
        shown = re.findall(r"\w+", " ".join(read + beside))
        assert sorted(re.findall(r"\w+", pasted)) == sorted(shown), pasted


def test_names_are_read_whole_under_any_bullet_or_count(page):
    plain = [each for each in NAMES if "," not in each]
    marks = [*(f"{each} " for each in "●➢☐■-*"), "\uf0b7\t", "o\t", "{}\t", "{}.\t", "{})"]
    marks += ["{}. ", "({}) ", "[{}] ", "{}- ", "#{} ", "{}/ ", "{} - ", "{} ", "{}: ", "- {}. "]
    lists = ["\n".join(mark.format(at) + e for at, e in enumerate(plain, 1)) for mark in marks]
    lists += ["\n".join(f"{letter}) {e}" for letter, e in zip("abcdefg", plain, strict=True))]
    results = page.evaluate(READ_EACH, [(each, []) for each in lists])
    for pasted, (read, _, is_open) in zip(lists, results, strict=True):
        # In a column of its own, a name's start may be a second numbering, as `E.` may.
        assert (read, is_open) == (plain, "\t" in pasted), pasted


def test_no_name_is_cut_or_loses_its_sign_unless_the_clinician_is_asked(page):
    marks = ["", *(f"{each} " for each in "●→✓>"), "[ ] ", "- [x] ", "{}. ", "ii) ", "B) "]
    marks += [
        *(f"{each} " for each in "➢☐■-*"),
        "\uf0b7\t",
        "o\t",
        "{}.\t",
        "{})",
        "({}) ",
        "[{}] ",
        "{}\t",
    ]
    plain = [each for each in NAMES if "," not in each]
    lists = {
        "\n".join(mark.format(at) + e for at, e in enumerate(whole, 1)): whole
        for mark in marks
        for whole in (NAMES, plain)
    }
    signed = [[f"{sign} sodium", f"{sign} urea"] for sign in "↑↓▲▼+−±"]
    for whole in (*signed, ["#NOF", "gout"], ["(L) hip", "(R) hip"], ["trisomy 13, 18 or 21"]):
        lists["\n".join(whole)] = whole
    for whole in (
        ["J45.9, asthma"],
        [*(f"{e} sodium" for e in "↑↓▲▼+−±"), "#NOF", "(L) hip", "(R) hip"],
    ):
        lists["\n".join(whole)] = whole
    results = page.evaluate(READ_EACH, [(each, []) for each in lists])
    pairs = zip(lists.items(), results, strict=True)
    assert not [
        (e, read) for (e, whole), (read, _, is_open) in pairs if read != whole and not is_open
    ]


def test_a_long_run_of_marks_does_not_hang_the_page(page):
    lists = [mark * 200 + "gout" for mark in ("-", "- ", "(", '"', "1.", "=-")]
    for read, beside, _ in page.evaluate(READ_EACH, [(each, []) for each in lists]):
        assert "gout" in "".join(read + beside)


TABLE = "J45.9\tasthma\tlungs\nM10\tgout, acute\tjoints"
CRLF_TABLE = "1\tOMIM:600807\tasthma\tlungs\r\n2\t\tgout, acute\tjoints\r\n"
BRACKETED = ["asthma [mild, allergic]", "gout {acute; left}", "flu (A (H1, H3), B)"]
DEEPER = ["flu (A (H1 [2009, 2010], H3), B)", "gout"]
QUOTED = 'secondary psoriasis, recurrent psoriasis\n"lupus, drug-induced"\nflu (A, B)'
PSORIASES, UNCUT = (
    ["secondary psoriasis", "recurrent psoriasis"],
    ["lupus, drug-induced", "flu (A, B)"],
)
COMMAS, COLUMN, START = "The commas", "The conditions are in", "at the start"


@pytest.mark.parametrize(
    ("pasted", "label", "answer", "candidates"),
    [
        ("gout, acute\nflu", "The commas", "are part of the names", ["gout, acute", "flu"]),
        ('a (b, c), "d, e",f', "The commas", "separate names", ["a (b, c)", "d, e", "f"]),
        ('1,otitis\n2,"gout, acute"', "The commas", "separate columns", ["otitis", "gout, acute"]),
        ("gout; flu", "The semicolons", "separate names", ["gout", "flu"]),
        ("5 alpha excess\nflu", START, "is part of the name", ["5 alpha excess", "flu"]),
        ("1- gout\n3- flu", START, "only marks the row", ["gout", "flu"]),
        ("↑ sodium\n↑ urea", START, "is part of the name", ["↑ sodium", "↑ urea"]),
        ("→ gout\n→ flu", START, "only marks the row", ["gout", "flu"]),
        (TABLE, "The conditions are in", "column 2: asthma", ["asthma", "gout, acute"]),
        (CRLF_TABLE, COLUMN, "column 3: asthma", ["asthma", "gout, acute"]),
        (
            'asthma,195967001\r\n"gout, acute",90560007',
            COMMAS,
            "separate columns",
            ["asthma", "gout, acute"],
        ),
        (", ".join(BRACKETED), COMMAS, "separate names", BRACKETED),
        (", ".join(DEEPER), COMMAS, "separate names", DEEPER),
        (QUOTED, COMMAS, "separate names", [*PSORIASES, *UNCUT]),
        (QUOTED, COMMAS, "are part of the names", [", ".join(PSORIASES), *UNCUT]),
        ("trisomy 13, 18, 21", COMMAS, "are part of the names", ["trisomy 13, 18, 21"]),
    ],
)
def test_a_list_with_two_readings_is_asked_only_as_the_clinician_says(
    page, pasted, label, answer, candidates
):
    paste(page, pasted)
    assert asked(page) is None
    expect(page.locator("#outcome")).to_contain_text("Your list can be read in more than one way")
    choose(page, label, answer)
    assert asked(page) == listed(page) == candidates


@pytest.mark.parametrize(
    ("pasted", "candidates"),
    [
        ("\r\n".join(BRACKETED), BRACKETED),
        ("J45.9\tasthma\nM10\tgout, acute", ["asthma", "gout, acute"]),
        ("1\tasthma\r\n2\tgout\r\n", ["asthma", "gout"]),
        ("•\tasthma\n•\tgout", ["asthma", "gout"]),
        ("a)\tasthma\nb)\tgout\t", ["asthma", "gout"]),
        ('"trisomy 13, 18, 21"\nJ45.9', ["trisomy 13, 18, 21", "J45.9"]),
    ],
)
def test_a_list_with_one_reading_is_asked_at_once(page, pasted, candidates):
    paste(page, pasted)
    assert asked(page) == candidates


@pytest.mark.parametrize(
    ("pasted", "numbers"),
    [
        ("trisomy 13, 18, 21", ["18", "21"]),
        ("trisomy 13, 21.", ["21."]),
        ("1,otitis\n2,diabetes, type 2\nmigraine", ["1", "2"]),
        ("gout\n18, flu", ["18"]),
    ],
)
def test_a_bare_number_among_names_is_settled_before_anything_is_asked(page, pasted, numbers):
    paste(page, pasted)
    assert asked(page) is None
    choose(page, COMMAS, "separate names")
    expect(names(page, "unknown")).to_have_text(numbers)
    assert asked(page) is None


def test_leaving_one_name_out_changes_no_other(page):
    quoted = ["5 alpha excess", "1. b", 'a "wet", cold foot']
    paste(page, '"5 alpha excess"\n"1. b"\n"a ""wet"", cold foot"\n' + "\n".join(NAMES))
    choose(page, COMMAS, "are part of the names")
    while page.locator("#choices .notice").count():
        page.locator("#choices .notice select").first.select_option(label="is part of the name")
    untick(page, "HIV/AIDS")
    assert asked(page) == [*quoted, *NAMES[:-1]]


def test_an_answer_holds_while_a_list_is_edited_but_not_for_another_list(page):
    paste(page, "gout, flu")
    choose(page, "The commas", "separate names")
    page.locator("#list").press("End")
    page.locator("#list").press_sequentially(", mumps")
    assert asked(page) == ["gout", "flu", "mumps"]
    paste(page, "diabetes, type 2")
    assert asked(page) is None


def test_a_row_with_no_name_must_be_mended_or_left_out(page):
    paste(page, "Diagnosis\tWard\nasthma\tnorth\n\tgout\tsouth\n18\teast\nflu\twest")
    choose(page, "The conditions are in", "column 1: Diagnosis")
    untick(page, "Diagnosis")
    expect(names(page, "unknown")).to_have_text(["gout, south", "18"])
    assert asked(page) is None
    page.get_by_label("The condition in row 3").press_sequentially("gout")
    assert asked(page) is None
    untick(page, "18")
    assert asked(page) == ["asthma", "gout", "flu"]


def test_a_spreadsheets_cell_is_whole_and_an_indent_makes_no_table(page):
    paste(page, '1\t"gout,\nacute"\n2\ta ""wet"" foot; left')
    assert asked(page) == ["gout, acute", 'a ""wet"" foot; left']
    paste(page, "gout\n\tflu\nmumps\t")
    assert asked(page) == ["gout", "flu", "mumps"]


def test_the_next_patient_gets_an_empty_table(page):
    paste(page, "gout\nflu")
    untick(page, "flu")
    page.get_by_role("button", name="Next patient").click()
    expect(page.locator("#read")).to_be_hidden()
    paste(page, "gout\nflu")
    assert listed(page) == ["gout", "flu"]
