"""Questions as clinicians write them have the sense that they mean, or show as unread."""

import pytest

from concordance.node.plugins import split_denied
from concordance.reading.findings import Finding
from concordance.reading.questions import read_question
from tests.reading.notes import read_by_both

HISTORIES = [
    *("past medical history", "PMH", "family history", "FHx", "history", "hx"),
    *("significant PMH", "known medical history", "relevant family history", "PMH of note"),
]
FORMS = [
    "Symptom | Yes | No\nfever | | X\ncough | X |",
    "☐ Yes ☒ No fever\n☒ Yes ☐ No cough",
    "Fever No Cough Yes",
    "ROS: +cough, -fever",
    "✓ cough\n✗ fever",
    "cough? A: Yes\nfever? A: No",
    "cough.\nAbsent: fever",
]


def denied_at_the_hub(question):
    findings, unread, _ = read_by_both(question, "fever", "cough")
    assert not unread
    words = " ".join(each.text for each in findings if each.mark in ("absent", "relative"))
    return {each for each in ("fever", "cough") if each in words.lower()}


def denied(question):
    """A plug-in's reader agrees."""
    found = {each for each in ("fever", "cough") if each in split_denied(question)[1].lower()}
    assert found == denied_at_the_hub(question)
    return found


def present(question):
    findings = read_by_both(question, "fever", "cough").findings
    words = " ".join(each.text for each in findings if each.mark == "present")
    return {each for each in ("fever", "cough") if each in words.lower()}


@pytest.mark.parametrize(
    "opening",
    [
        *("with no {} presents with", "with no {} who presents with", "with no {} admitted with"),
        *("without {} developed", "has no {} but has", "with no {} p/w", "no {}, p/w"),
        *("\nNo {}\n", "\nNil {}\nTired."),
        *("no {}, 2 days of", "no {},", "denies any {} but reports", "nil {}, three week hx of"),
    ],
)
def test_a_denied_history_does_not_deny_the_complaint(opening):
    for history in HISTORIES:
        assert not denied(f"A man {opening.format(history)} fever, rash and cough."), history


@pytest.mark.parametrize(
    "question",
    [
        *("No family history of rash, fever. Cough", "No FHx gout, fever. Cough"),
        *("No PMH, rash or fever. Cough", "No PMH significant for fever. Cough"),
        *("Denies rash, family history, fever. Cough", "Never been diagnosed with fever. Cough"),
        *("Cough. Denies rash, 2 weeks of fever or sweats", "Denies fever, p/w cough"),
        *("Cough. Negative: rash, fever", "Cough. Negatives: rash, fever", "Cough. Neg fever"),
        *("Negative fever, cough", "Cough, negative fever", "Fever negative cough"),
        *("No FHx except fever. Cough", "Cough w/out fever", "Cough. Absent: rash, fever"),
        *("No fever\nNegative except for cough", "Negative fever test and ongoing cough"),
        *("Neg fever pos cough", "No fever. Despite negative findings he has cough"),
        *("No hx: fever. Cough", "Cough.\nNo family history:\n- fever", "No fever, no PMH: cough"),
        "Absent reflexes and cough, no fever",
    ],
)
def test_only_what_is_denied_is_read_so(question):
    assert denied(question) == {"fever"}


@pytest.mark.parametrize(
    "question",
    [
        *("Cough. Ø fever", "Cough, ∅fever", "Cough. Fever: ❌", "Cough. Fever ✗"),
        *("Cough. No&nbsp;fever", "<p>No fever</p><p>Cough</p>", r"{\rtf1 No fever\par Cough}"),
        *(r"No fever\nCough", "Doesn´t have fever"),
        *("Cough ✔\nFever ✖", "Cough ✔\nFever ✕", "Cough ✔\nFever ×", "✔ cough\n❎ fever"),
    ],
)
def test_markup_is_read_and_an_unclear_sign_is_unread(question):
    assert "fever" not in present(question)
    assert read_question(question).unread or denied_at_the_hub(question) == {"fever"}


@pytest.mark.parametrize(
    "question",
    [
        "Nodule Ø 5 mm, 3 ✗ 4 cm",
        "BP <90, HR >120, N&V; cough",
        "[✗] Cough",
        "Mass 3 × 4 cm, WBC 12 ×10^9/L, rash × two days",
        "Man with no allergies complains of:\n- cough",
        "CN IX, X, XII.\nGag absent, cough",
        "Karyotype 45,X\nMenarche: no",
        "Gag absent, cough\nRash: no\nCN IX, X",
    ],
)
def test_signs_with_one_meaning_are_taken(question):
    assert not denied(question)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("filling", ["\n" * 40, "Tired. " * 300 + "\n"], ids=["lines", "words"])
def test_a_form_keeps_its_sense_in_a_long_question(form, filling):
    assert denied(form) == {"fever"}
    assert denied_at_the_hub(filling + form) == {"fever"}
    assert denied(f"{filling}Cough: yes. Fever: no") == {"fever"}


TABLE = "| Symptom | Yes | No |\n|---|---|---|\n| fever | | X |\n| cough | X | |"


@pytest.mark.parametrize(
    "form",
    [
        *(TABLE.replace("X", mark) for mark in ("✔\ufe0f", "✅", "**X**")),
        TABLE.replace("Yes", "**Yes**").replace("No", "**No**"),
        TABLE.replace("Yes", "Positive").replace("No", "Negative"),
        *("Yes\tNo\nfever\t\tX\ncough\tX", "Symptom\tNo\tYes\ncough\t\tX\nfever\tX"),
        *("Symptom,Yes,No\nfever,,X\ncough,X,", "Symptom;Y;N\r\nfever;;x\r\ncough;x;"),
        *(
            f"Cough.\n{heading}:\n{bullet}rash\n{bullet}fever"
            for heading in ("Denies the following symptoms", "No evidence of", "Negative findings")
            for bullet in ("- ", "• ", "* ", "1. ", "")
        ),
    ],
)
def test_any_other_form_is_read_rightly_or_is_unread(form):
    assert denied(TABLE) == {"fever"}
    assert "fever" not in present(form)
    assert read_question(form).unread or denied_at_the_hub(form) == {"fever"}


@pytest.mark.parametrize(
    "finding", ["Negative T waves", "Negative symptoms", "gram\nnegative rods"]
)
def test_a_finding_that_is_called_negative_is_present(finding):
    assert not {*split_denied(finding)[1].split()} - {"gram"}


@pytest.mark.parametrize("heading", ["No history of:", "No signs of:", "Denies the following:"])
def test_a_list_of_denials_does_not_take_the_complaint_after_it(heading):
    question = f"{heading}\n- fever\nPresents with cough"
    assert denied_at_the_hub(question) == {"fever"}


def test_a_backslash_before_a_word_with_an_n_is_no_markup():
    assert not denied(r"Cough day\night, vomiting\nausea")
    assert denied_at_the_hub(r"No fever\night sweats\nCough") == {"fever"}


def test_a_plus_in_a_long_question_denies_nothing():
    assert read_question("Tired.\n" * 41 + "Abdomen soft +BS").findings[-1].mark == "present"


@pytest.mark.parametrize(
    "opening", ["A man with no history", "A man no hx", "He has no known family history"]
)
def test_a_full_stop_ends_a_denied_history(opening):
    assert not denied(f"{opening}. Fever and cough")
    assert not denied("A man with no PMH: fever and cough")


@pytest.mark.parametrize(
    ("question", "words"),
    [
        ("HIV negative symptoms began today", "HIV"),
        ("Troponin negative T waves inverted", "Troponin"),
        ("Coagulase negative cocci", "Coagulase"),
        ("Flat affect, negative symptoms.", ""),
        ("Schizophrenia negative symptoms", ""),
        ("HIV negative chest pain since Monday", "HIV"),
        ("Parents report fever", ""),
        ("Presented with her mother for fever", ""),
        ("Denies: rash, no c/o pain; fever", "rash, no c/o pain; fever"),
        ("Her parents say she has no rash", "rash"),
        ("Both parents report migraine", "migraine"),
        ("Both parents have migraine, asthma", "migraine, asthma"),
        ("Parents report having colds", "colds"),
        ("Family history: parents report asthma", "parents report asthma"),
    ],
)
def test_just_these_words_are_not_the_patients(question, words):
    assert split_denied(question)[1] == words


@pytest.mark.parametrize(
    "link",
    [
        *("of diagnosed", "of confirmed", "of treated", "of being diagnosed with", "of possible"),
        *("positive for", "concerning for", "suspicious for", "which suggests"),
    ],
)
def test_a_denied_history_goes_on_through_what_is_attached_to_it(link):
    for history in HISTORIES[:-1]:
        assert denied(f"Cough. No {history} {link} fever") == {"fever"}, history


@pytest.mark.parametrize("gap", ["\n", " "])
@pytest.mark.parametrize(
    "heading", ["No significant history", "No known hx", "No history of note", "Nil relevant hx"]
)
def test_a_colon_after_a_qualified_history_denies_no_complaint(heading, gap):
    text = f"{heading}:{gap}Presents with fever. Cough."
    assert present(text) == {"fever", "cough"}
    assert not {"fever.", "Cough."} & {*split_denied(text)[1].split()}  # in a note


@pytest.mark.parametrize(
    "heading",
    [
        *("Denies the following:", "Not present:", "Ruled out:", "Denies:", "No signs of:"),
        *("No history of:", "Denies hx of:", "Negative for the following:", "Without signs of:"),
        *("None of the following:", "**No signs of:**", "**No signs of**:", "No signs of:\xa0"),
        *("No signs of:\t", "No signs of", "NO EVIDENCE OF:", "Absent:", "Negatives:"),
    ],
)
@pytest.mark.parametrize(
    "items", [" rash, fever", "\n- fever", "\n- rash\n- nausea and vomiting\n- fever"]
)
def test_every_item_under_a_denying_heading_is_denied(heading, items):
    question = f"Cough.\n{heading}{items}"
    assert denied_at_the_hub(question) == {"fever"}
    assert denied("Cough.\nDenies the following:\n- rash\n- fever\n\n- cough") == {"fever"}


@pytest.mark.parametrize("opening", ["Negative", "Cough, neg", "Cough\nNEGATIVE"])
def test_a_leading_negative_denies_a_whole_name(opening):
    for name in "chest pain", "loose stools":
        assert read_question(f"{opening} {name}").findings[-1] == Finding(name, "absent")


@pytest.mark.parametrize("heading", ["Negatives:", "Negative:", "Absent:", "Denies:"])
@pytest.mark.parametrize("verb", ["Presents with", "He complains of", "C/o", "Presented with"])
def test_the_complaint_ends_a_list_of_denials(heading, verb):
    for text in f"{heading}\n- fever\n{verb} cough", f"{heading} fever; {verb} cough":
        assert "fever" in split_denied(text)[1] and "cough" not in split_denied(text)[1]
    assert denied_at_the_hub(f"{heading}\n- fever\nCough for a day") == {"fever"}
    for end in "\nCough for a day", "Complaint: cough":
        assert denied(f"{heading}\n- fever\n{end}") == {"fever"}
    assert denied(f"Family history:\nMother {verb} fever") == {"fever"}


@pytest.mark.parametrize(
    "result",
    [
        *("Covid test, negative", "Ankle reflexes, absent", "Covid test,negative"),
        *("Covid test,  -ve ", "Covid test,\nnegative"),
        "Chest x-ray, negative findings",
    ],
)
def test_a_colon_after_a_comma_and_a_result_heads_no_list(result):
    assert present(f"{result}: fever and cough") == {"fever", "cough"}


def test_a_denied_history_reaches_what_it_includes():
    assert denied("Cough. No significant medical history, including fever") == {"fever"}


@pytest.mark.parametrize("line_break", ["_x000D_\n", "_x000A_", "\\.br\\"])
def test_another_programs_line_break_is_one(line_break):
    assert denied_at_the_hub(f"Fever: no{line_break}Cough: yes") == {"fever"}


@pytest.mark.parametrize(
    "text",
    [
        *("Denies: c/o fever", "Denies: any c/o rash or fever", "Denies:\nc/o fever"),
        *("Denies: rash (c/o itch only), fever", "Denies: rash, urinary complains, fever"),
        *("Denies: rash, any c/o fever", "Denies:\n- rash\n- c/o itch\n- fever"),
        *("Denies: rash or c/o fever", "Denies: rash (itch, c/o burning), fever"),
        *("Negative: fever, and presents with cough", "Negative: fever (x2) presents with cough"),
        "Negative for:\nrash (he complains of itch only)\nfever",
    ],
)
def test_a_complaint_inside_an_item_ends_no_list_of_denials(text):
    assert denied(f"Cough.\n{text}") == {"fever"}


@pytest.mark.parametrize("gap", [" ", "", "  ", "\n"])
@pytest.mark.parametrize(
    ("yes", "no"),
    [
        *(("Positive:", "Negative:"), ("+ve:", "-ve:"), ("Present:", "absent:")),
        ("Positive :", "Negative :"),
    ],
)
def test_negatives_may_follow_positives_after_a_comma(yes, gap, no):
    assert denied(f"{yes} itch, cough,{gap}{no} rash, fever") == {"fever"}


@pytest.mark.parametrize(
    "opening",
    [
        *("45M with no PMH complaining of", "45M no PMH presents with complaints of"),
        *("No distress but complained of", "NO ALLERGIES COMPLAINS OF"),
    ],
)
def test_a_complaint_after_a_denial_may_head_a_list(opening):
    assert denied(f"{opening}: cough") == denied(f"{opening}:\n- cough") == set()


@pytest.mark.parametrize(
    "opening",
    ["No complaints of", "NO COMPLAINS OF", "Denies complaining of", "No longer complains of"],
)
def test_a_list_of_denied_complaints_is_denied(opening):
    assert denied_at_the_hub(f"Cough. {opening}: fever") == {"fever"}


def test_a_count_of_times_is_no_cross():
    assert not read_question("Vomited 3×\nFell 2×").unread
    assert read_question("Cough ✔\nHIV1 ×\nT2×").unread == ["HIV1 ×", "T2×"]


@pytest.mark.parametrize(
    "question",
    [
        *("No fever, terrible cough all night", "Cough. Absent fever", "ROS: -fever, +cough"),
        *("Cough. Denies rash or c/o fever", "Pos: cough, Neg: fever", "-fever +cough"),
        *("ROS positive: cough, Negative: fever", "Positive: cough, size 38.5, Negative: fever"),
        *("Mother describes cough. No fever", "Parents report they noticed cough but no fever"),
        "Cough.\nDenies:\n- rash\n- fever\nNo recent travel.",
        "Cough.\nDenies:\n- rash\n- pain in the chest or\n  fever",
        *("No fever. Worse if he coughs", "Cough, raised Na. Fever: NA, no fever"),
    ],
)
def test_the_hub_reads_what_the_rules_for_notes_get_wrong(question):
    assert (denied_at_the_hub(question), present(question)) == ({"fever"}, {"cough"})
