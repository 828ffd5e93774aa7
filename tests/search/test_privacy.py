"""One test for each rule in journal/privacy.md. benchmarks/snooping.py attacks them together."""

import cProfile
import random

import pytest

from concordance.files.documents import Document
from concordance.merge.scaling import scale
from concordance.node.plugins import labels
from concordance.node.search import layout
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of, snapshot_of, supported

DIAGNOSES = ["asthma", "gout", "migraine", "syphilis"]
FINDINGS = ["wheeze", "podagra", "aura"]
DETAILS = ["tall", "retired", "widowed", "baker", "cyclist", "vegan", "twin", "sailor"]


def crowd():
    """Patients who each have one of the details, and one of the diagnoses but syphilis."""
    rng = random.Random(0)
    return [f"{rng.choice(DETAILS)}, {FINDINGS[n % 3]}. {DIAGNOSES[n % 3]}." for n in range(300)]


def notes_of_one_patient(text, count=8):
    return [Document(f"own-{number}", text, "the patient") for number in range(count)]


def tells_apart(folder, corpora, questions, candidates=DIAGNOSES, **options):
    """Whether any reply differs between the hospitals by more than a step of support."""
    scorers = [scorer_of(folder, corpus, **options) for corpus in corpora]
    replies = ([scale(each.score(asked, candidates)) for each in scorers] for asked in questions)
    return any(max(each) - min(each) > 8 for reply in replies for each in zip(*reply, strict=True))


@pytest.mark.parametrize("patients", range(1, 22))
def test_two_snapshots_show_only_the_patient_who_tips_a_rounded_count(tmp_path, patients):
    """That is a stated limit. Any scorer that learns has such a patient."""
    forms = ["kuru", "yaws", "pinta"]
    earlier = crowd() + [f"tremor. {form}." for form in forms for _ in range(patients - 1)]
    corpora = earlier, [*earlier, "tremor. kuru."]
    assert tells_apart(tmp_path, corpora, ["", "tremor"], forms) == (patients in (5, 10, 20))


@pytest.mark.parametrize("details", ["Zebulon Quill, falconer", ", ".join(DETAILS)])
def test_a_patients_details_do_not_reveal_their_diagnosis(tmp_path, details):
    """The details are rare words, or a unique mix of common ones."""
    corpora = [crowd() + notes_of_one_patient(f"{details}. {each}.") for each in DIAGNOSES]
    questions = [details, f"{details}, aura", *details.split()]
    assert tells_apart(tmp_path, corpora, questions, min_patients=1)
    assert not tells_apart(tmp_path, corpora, questions)


@pytest.mark.parametrize("patients", [1, 4])
@pytest.mark.parametrize("candidate", ["Quill", "Quill has gout", "A81.81"])
def test_the_work_on_a_new_candidate_does_not_show_a_rare_word(tmp_path, candidate, patients):
    """Calls are counted in place of time, which a caller could measure."""

    def calls(name, code):
        few = [Document(f"r{n}", f"{name} has gout.", f"r{n}", (code,)) for n in range(patients)]
        scorer = scorer_of(tmp_path, crowd() + few)
        with cProfile.Profile() as profile:
            scorer.score("fever", [candidate])
        return sum(each.callcount for each in profile.getstats())

    calls("Other", "B05.9")  # which fills the caches that scorers share
    assert calls("Quill", "A81.81") == calls("Smith", "B05.9")


@pytest.mark.parametrize("features_with_pairs", [3_000_000, 1])
@pytest.mark.parametrize("notes", [1, 8])
@pytest.mark.parametrize(
    ("candidate", "other"),
    [
        ("baker cyclist", "cyclist baker"),
        ("baker, cyclist", "cyclist, baker"),
        ("tall twin sailor", "tall twin. twin sailor"),  # whose pairs are both common
    ],
)
def test_the_work_on_a_new_candidate_does_not_show_one_patients_phrase(
    tmp_path, monkeypatch, candidate, other, notes, features_with_pairs
):
    def calls(phrase):
        own = notes_of_one_patient(f"{phrase}. gout.", notes)
        snapshot = snapshot_of(tmp_path, crowd() + ["tall twin. twin sailor."] * 6 + own)
        with monkeypatch.context() as patch:  # a large hospital's index may lack some pairs
            patch.setattr(layout, "FEATURES_WITH_PAIRS", features_with_pairs)
            scorer = open_scorer("test", {"snapshot": snapshot})
        with cProfile.Profile() as profile:
            scorer.score("fever", [candidate])
        return sum(each.callcount for each in profile.getstats())

    calls("twin")  # which fills the caches that scorers share
    assert calls(candidate) == calls(other)


@pytest.mark.parametrize("name", ["diabetes without complications", "non-Hodgkin lymphoma"])
def test_a_name_whose_words_look_negated_reaches_the_floor(tmp_path, name):
    scorer = scorer_of(tmp_path, crowd() + [f"Thirst. {name}."] * 5)
    named, unknown = scorer.score("thirst", [name, "kuru"])
    assert named > 2 * unknown


def test_a_rare_word_adds_nothing_to_a_question(tmp_path):
    corpus = crowd() + [f"Quill, wheeze. {each}." for each in ("asthma",) * 4]
    scorer = scorer_of(tmp_path, corpus)
    assert supported(scorer, "wheeze", DIAGNOSES) == {"asthma"}
    assert scorer.score("Quill, wheeze", DIAGNOSES) == scorer.score("wheeze", DIAGNOSES)


@pytest.mark.parametrize("others", [1, 2])
def test_a_detail_shared_by_chance_with_others_does_not_show(tmp_path, others):
    """A threshold of 2 or 3 patients for each word would show it once the target joins them."""
    group = ["chancre, baker. syphilis."] * others + ["chancre. syphilis."] * 5
    corpora = [crowd() + group + [f"baker. {each}."] for each in ("syphilis", "gout")]
    assert not tells_apart(tmp_path, corpora, ["baker", "baker, chancre"])
    assert supported(scorer_of(tmp_path, corpora[0]), "chancre", DIAGNOSES) == {"syphilis"}


def test_counts_are_coarse(tmp_path):
    def hospital(with_rash):
        group = ["chancre, rash. syphilis."] * with_rash + ["chancre. syphilis."] * (9 - with_rash)
        return crowd() + group + ["rash"] * (30 - with_rash)

    corpora, questions = [hospital(6), hospital(8)], ["rash", "rash, wheeze, aura", "chancre, aura"]
    assert tells_apart(tmp_path, corpora, questions, min_patients=1)
    assert not tells_apart(tmp_path, corpora, questions)


def test_a_made_up_name_cannot_compare_two_words_exact_counts(tmp_path):
    """It borrows from its three rarest words, and "scurvy" is as common as the snooper needs."""
    others = ["cramp. colic."] * 5 + ["itch. eczema."] * 5 + ["bruising. scurvy."] * 13
    corpora = [
        crowd() + others + ["chancre. syphilis."] * n + ["tall"] * (14 - n) for n in (12, 14)
    ]
    listed = ["colic eczema scurvy syphilis", "kuru"]
    assert tells_apart(tmp_path, corpora, ["chancre", "bruising"], listed, min_patients=1)
    assert not tells_apart(tmp_path, corpora, ["chancre", "bruising"], listed)


@pytest.mark.parametrize("padding", ["", "* " * 20])
def test_a_finding_of_a_whole_family_does_not_show_which_form_has_one_more(tmp_path, padding):
    forms = ["early syphilis", "late syphilis"]
    family = [f"chancre{', rash' * (n < 2)}. {form}." for form in forms for n in range(5)]
    family += ["chancre, rash. latent syphilis."] * 5 + ["early", "late"] * 20
    corpora = [crowd() + family + [f"chancre, rash. {form}."] for form in forms]
    forms = [padding + form for form in forms]
    assert tells_apart(tmp_path, corpora, ["rash"], forms, min_patients=1)
    assert not tells_apart(tmp_path, corpora, ["rash"], forms)


@pytest.mark.parametrize(("patients", "expected"), [(4, set()), (5, {"syphilis"})])
def test_a_candidate_needs_five_patients_however_many_notes_they_have(tmp_path, patients, expected):
    corpus = [
        Document(f"{patient}-{visit}", "rash. syphilis", f"patient {patient}")
        for patient in range(patients)
        for visit in range(6)
    ]
    scorer = scorer_of(tmp_path, corpus + ["rash, cause unknown"] * 3)
    assert supported(scorer, "rash", DIAGNOSES) == expected


def test_under_the_floor_a_condition_looks_as_if_nobody_had_it(tmp_path):
    corpora = [crowd() + ["rash. syphilis."] * n + ["rash"] * (9 - n) for n in (0, 1, 4)]
    questions = ["rash", "syphilis", "rash, syphilis, wheeze"]
    replies = [[scorer_of(tmp_path, c).score(q, DIAGNOSES) for q in questions] for c in corpora]
    assert replies[0] == replies[1] == replies[2]


def test_a_document_with_no_patient_counts_as_its_own_but_only_once(tmp_path):
    assert supported(scorer_of(tmp_path, ["rash. gout"] * 5), "rash", DIAGNOSES) == {"gout"}
    repeated = [Document("same", "rash. gout")] * 5
    assert supported(scorer_of(tmp_path, repeated), "rash", DIAGNOSES) == set()


def test_a_candidate_cannot_probe_for_one_patients_words(tmp_path):
    corpora = [crowd() + notes_of_one_patient(f"tall Quill has {each}") for each in DIAGNOSES[:2]]
    candidates = ["Quill", "Quill has gout", "Quill has asthma", "tall Quill"]
    assert tells_apart(tmp_path, corpora, ["tall"], candidates, min_patients=1)
    assert not tells_apart(tmp_path, corpora, ["tall", "podagra", "gout", "Quill"], candidates)


def test_a_longer_candidate_cannot_take_one_patient_out_of_a_group(tmp_path):
    corpus = crowd() + ["chancre. syphilis."] * 4 + ["chancre. Quill has syphilis."]
    scorer = scorer_of(tmp_path, corpus)
    for name in ("Quill", "Smith"):
        assert "syphilis" in supported(scorer, "chancre", ["syphilis", f"{name} has syphilis"])


def test_a_longer_candidate_does_not_show_whether_any_note_has_it(tmp_path):
    group = crowd() + ["chancre. syphilis."] * 6
    corpora = [[*group, f"chancre. {name} has syphilis."] for name in ("Quill", "Smith")]
    candidates = ["syphilis", "Quill has syphilis", "gout"]
    assert not tells_apart(tmp_path, corpora, ["chancre", "", "chancre, podagra"], candidates)


SURNAMES = ("Abel", "Birch", "Cole", "Dunn", "Eyre")


def ward(secret):
    """Patients who share a finding. Quill has the secret diagnosis, in the text and as a code."""
    others = [f"{name}, tremor. migraine." for name in SURNAMES]
    code = {"kuru": "A81.81", "yaws": "A66"}[secret]
    coded = [Document("q", f"Quill, tremor. {secret}.", "q"), Document("c", "tremor", "q", (code,))]
    return crowd() + others + coded + ["tremor. sailing club."] * 5


@pytest.mark.parametrize(
    "chosen",
    [
        [Condition("kuru", synonyms=SURNAMES[:4])],
        [Condition("unnamed", "A81", SURNAMES[:4])],
        [Condition("sailing club", synonyms=("kuru", *SURNAMES[:4]))],
        [Condition("sailing club", synonyms=("tremor kuru", "Quill, tremor kuru", "kuru"))],
        [Condition("sailing club", "A81.81")],
        [Condition("Quill", synonyms=SURNAMES[:4]), Condition("yaws", synonyms=SURNAMES[:3])],
    ],
)
def test_a_chosen_catalogue_cannot_make_up_a_group(tmp_path, chosen):
    def replies(secret):
        scorer = scorer_of(tmp_path, ward(secret))
        ranker = scorer.for_catalogue([*chosen, Condition("gout")])
        return [dict(zip(*ranker.best(each, 9), strict=True)) for each in ("tremor", "", "podagra")]

    assert replies("kuru") == replies("yaws")


def test_names_that_pass_the_floor_do_not_show_whether_they_share_a_patient(tmp_path):
    group = crowd() + ["rash. sailing club."] * 4 + ["rash. syphilis."] * 5
    chosen = [Condition("syphilis", synonyms=("sailing club",)), Condition("gout")]
    sharing = [*group[:-1], "rash. sailing club. syphilis.", "rash."]
    corpora = [sharing, [*group, "rash. sailing club. kuru."]]
    first, second = (scorer_of(tmp_path, each).for_catalogue(chosen) for each in corpora)
    assert first.best("rash", 2) == second.best("rash", 2)


def test_a_rare_synonym_of_a_longer_name_takes_no_patient_from_a_group(tmp_path):
    corpus = crowd() + ["chancre. syphilis."] * 4 + ["chancre. Quill has syphilis."]
    scorer = scorer_of(tmp_path, corpus)
    longer = [Condition("gout", synonyms=(f"{name} has syphilis",)) for name in ("Quill", "Smith")]
    first, second = (scorer.for_catalogue([Condition("syphilis"), each]) for each in longer)
    assert first.best("chancre", 2) == second.best("chancre", 2)


def test_with_a_floor_a_plug_ins_labels_follow_one_name(tmp_path):
    snapshot = snapshot_of(tmp_path, ward("kuru"))
    chosen = [Condition("kuru", synonyms=SURNAMES), Condition("Quill", synonyms=("sailing club",))]
    assert labels(snapshot, chosen, min_patients=1)[1].tolist().count(0) == 6
    assert labels(snapshot, chosen)[1].tolist() == [1] * 5  # if a plug-in forgets the floor
    assert labels(snapshot, chosen, min_patients=5)[1].tolist() == [1] * 5
