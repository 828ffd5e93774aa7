"""A hospital's model of a catalogue: what it learns, what it hides, and where it is kept."""

import hashlib
import json
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.node.search import fitting, indexing, stored_models, wording
from concordance.node.search.cases import find_cases
from concordance.node.search.cells import choose_cells
from concordance.node.search.layout import term_of
from concordance.node.search.scorer import open_scorer
from concordance.reading import meanings
from concordance.reading.rules import Reader
from concordance.wire.catalogue import Condition
from tests.search.corpora import as_before_0_7, as_before_0_8, scorer_of, snapshot_of

NAMES = ["asthma", "gout", "migraine", "colic", "eczema", "angina"]
CATALOGUE = [Condition(name, f"K{place}0") for place, name in enumerate(NAMES)]
SIGNS = ["wheeze", "podagra", "aura", "cramp", "itch", "pallor", "nausea", "fever"]
JOBS = ["baker", "sailor", "nurse", "clerk", "farmer", "tailor"]
READER = Reader(term_of)
LEXICON = meanings.lexicon_of({})


def told(condition, dice):
    """A condition has its own sign often, the next one's less often, and the others seldom."""
    rates = [{0: 0.7, 1: 0.35}.get(place - condition, 0.08) for place in range(len(SIGNS))]
    signs = [sign for sign, rate in zip(SIGNS, rates, strict=True) if dice.random() < rate]
    return ", ".join([dice.choice(JOBS), *signs])


def hospital(coded=False, count=1500):
    dice = random.Random(0)
    for number in range(count):
        text = told(place := number % len(NAMES), dice)
        if coded:
            yield Document(str(number), text, diagnoses=(CATALOGUE[place].id,))
        else:
            yield Document(str(number), f"{text}. Diagnosis: {NAMES[place]}.")


def chances(ranker, question):
    places, weights = ranker.best(question, 50)
    return np.array(weights)[np.argsort(places)] / sum(weights)


def odds_of_an_unknown(scorer, known, count):
    """Against gout, given its sign, where `count` conditions are unknown."""
    conditions = [*known, *(Condition(f"zz{each}") for each in range(count))]
    places, weights = scorer.for_catalogue(conditions).best("podagra", len(conditions))
    given = dict(zip(places, weights, strict=True))
    return given[len(known)] / given[1]


def opened(snapshot):
    return open_scorer("test", {"snapshot": str(snapshot)})


def cases_of(scorer, conditions):
    candidates = [scorer._read(each.text, each.id, each.synonyms).names for each in conditions]
    return find_cases(scorer._index, candidates, 5)


def features(text, lexicon=LEXICON):
    first = np.zeros(1, np.int64)
    return frozenset(wording.Counter(READER.read([text]), first, lexicon).count(first)[0].tolist())


@pytest.mark.parametrize("coded", [False, True])
def test_weights_are_the_chances_of_new_cases(tmp_path, coded):
    ranker, dice = scorer_of(tmp_path, hospital(coded)).for_catalogue(CATALOGUE), random.Random(1)
    answers = np.arange(3000) % len(NAMES)
    given = np.array([chances(ranker, told(answer, dice)) for answer in answers])
    is_right = given.argmax(axis=1) == answers
    assert is_right.mean() > 0.55
    assert given.max(axis=1).mean() == pytest.approx(is_right.mean(), abs=0.07)
    assert np.log(given[np.arange(len(answers)), answers]).mean() > -1.25


# It counts as 4 of the 1,500 patients. That it gets under 0.005 is a known issue.
@pytest.mark.parametrize(("made", "least"), [(as_before_0_8, 0.005), (Path, 4 / 1500)])
def test_a_condition_that_nobody_has_is_not_excluded(tmp_path, made, least):
    conditions = [*CATALOGUE, Condition("tophaceous gout"), Condition("kuru")]
    ranker = opened(made(snapshot_of(tmp_path, hospital()))).for_catalogue(conditions)
    *known, relative, unheard_of = chances(ranker, "podagra")
    assert known[1] > 10 * max(relative, unheard_of) and relative > 0.005 and unheard_of > least
    # Having no look-alike earns more benefit of the doubt, but the sign favours the relative.
    *_, relative_if_not, unheard_of_if_not = chances(ranker, "pallor")
    assert relative / unheard_of > 2 * relative_if_not / unheard_of_if_not


def test_a_great_many_unknown_conditions_share_their_benefit_of_the_doubt(tmp_path, monkeypatch):
    def chance_of_gout():
        unknown = [Condition(f"zz{each}") for each in range(40)]
        scorer = opened(as_before_0_8(snapshot_of(tmp_path, hospital())))
        return chances(scorer.for_catalogue([*CATALOGUE, *unknown]), "podagra")[1]

    swamped = chance_of_gout()
    monkeypatch.setattr(fitting, "_MOST_UNKNOWN", 4)
    assert chance_of_gout() > 1.3 * swamped


def test_a_great_many_unknown_conditions_do_not_swamp_a_new_snapshots_reply(tmp_path):
    unknown = [Condition(f"zz{each}") for each in range(2000)]
    ranker = scorer_of(tmp_path, hospital()).for_catalogue([*CATALOGUE, *unknown])
    places, weights = ranker.best("podagra", len(CATALOGUE) + len(unknown))
    assert places[0] == 1 and weights[0] > sum(weights) / 4


def test_the_more_conditions_are_unknown_the_less_a_new_snapshot_gives_each(tmp_path):
    scorer = scorer_of(tmp_path, hospital())
    few, more, many = (odds_of_an_unknown(scorer, CATALOGUE, count) for count in (4, 40, 400))
    assert few > 1.3 * more and more > 1.3 * many > 0


def test_unknown_conditions_get_more_where_many_only_just_pass_the_floor(tmp_path, monkeypatch):
    rare, dice = [Condition(f"yy{each}", f"Q{each}0") for each in range(10, 50)], random.Random(1)
    notes = [
        Document(f"{each.id}-{number}", told(7, dice), diagnoses=(each.id,))
        for each in rare
        for number in range(10)
    ]

    def odds():
        scorer = scorer_of(tmp_path, [*hospital(coded=True), *notes])
        return odds_of_an_unknown(scorer, [*CATALOGUE, *rare], 40)

    with_them = odds()
    monkeypatch.setattr(fitting, "_FEW", 0)
    assert with_them > 1.3 * odds() > 0


def test_little_words_and_the_order_of_a_pair_do_not_count():
    for word in meanings._SKIPPED.split():
        assert features(f"pain {word} knee") == features("knee pain"), word
    for word in meanings._JOINERS.split():
        assert features(f"pain {word} knee") == features("knee, pain") != features("knee pain")
    assert len({features(each) for each in ("rash", "no rash", "history of rash")}) == 3


@pytest.mark.parametrize(
    ("text", "codes", "expected"),
    [
        ("Cough.", ("K00", "K10"), ["asthma"]),
        ("Cough.", ("Z99", "K00"), []),
        ("PMH: gout. Impression: asthma.", ("K10", "K00"), ["asthma"]),
        ("Impression: gout.", ("K10", "K00"), ["gout"]),
        ("Impression: asthma. Gout, stable.", ("K00", "K10"), ["asthma"]),
        ("PMH: gout. Impression: asthma.", (), ["asthma"]),
    ],
)
def test_the_first_diagnosis_is_the_main_one_unless_the_note_says_otherwise(
    tmp_path, text, codes, expected
):
    """Gout is mostly a comorbidity here. Five patients have the note, so it passes the floor."""
    usual = [("Asthma. PMH: gout.", ("K00", "K10"))] * 20 + [("Gout.", ("K10",))] * 6
    usual += [("Asthma.", ())] * 5 + [("Wheeze.", ("K00",))] * 10
    notes = [
        Document(str(number), each, diagnoses=coded)
        for number, (each, coded) in enumerate([(text, codes)] * 5 + usual)
    ]
    scorer = scorer_of(tmp_path, notes)
    cases, index = cases_of(scorer, CATALOGUE), scorer._index
    names = cases.names[cases.patients == index.patients[index.sources == 0]]
    assert [NAMES[cases.owners[name][0]] for name in names] == expected


@pytest.mark.parametrize(("slips", "expected"), [(5, 8), (1, 9)])
def test_a_heading_under_which_a_condition_is_seldom_first_marks_it_as_history(
    tmp_path, slips, expected
):
    """It takes no fewer than five patients out, or a catalogue could single one out with it."""
    notes = [("Cough. Luggage: gout.", ("K00", "K10"))] * 30 + [("Verdict: gout.", ("K10",))] * 8
    notes += [("Cough. Luggage: gout.", ("K10", "K00"))] * slips
    coded = [Document(str(at), text, diagnoses=codes) for at, (text, codes) in enumerate(notes)]
    assert len(cases_of(scorer_of(tmp_path, coded), CATALOGUE[1:2]).patients) == expected


def test_a_case_has_neither_its_name_nor_what_follows_its_assessment(tmp_path):
    note = "Swollen knee, hot, red. Knee pain from knee gout. Start colchicine."
    cases = cases_of(scorer_of(tmp_path, [note] * 5), [Condition("knee gout")])
    expected = READER.read(["Swollen knee, hot, red. Knee pain from"] * 5)
    assert cases.texts.terms.tolist() == expected.terms.tolist()
    assert cases.texts.ends.tolist() == expected.ends.tolist()


def cells_of(folder, extra, conditions=CATALOGUE):
    scorer = scorer_of(folder, [*hospital(), *extra])
    cases = cases_of(scorer, conditions)
    return choose_cells(scorer._index, cases, LEXICON, 5, 0)


def test_neither_a_rare_word_nor_a_coincidence_gets_a_weight(tmp_path):
    rare = ["Quill, chancre. Syphilis."] * 4 + ["chancre, baker. Syphilis."] * 6
    cells = cells_of(tmp_path, rare, [*CATALOGUE, Condition("syphilis")])
    weighed = set(cells.vocabulary[cells.rows[cells.groups == len(NAMES)]].tolist())
    words = ["chancre", "Quill", "baker"]
    assert [features(word) <= weighed for word in words] == [True, False, False]


def test_a_third_patient_with_another_conditions_word_does_not_show_their_diagnosis(tmp_path):
    """Hiccups mark out kuru, and are a stray finding of one patient in 20 otherwise."""
    others = [f"hiccups. Diagnosis: {name}." for name in NAMES] * 12
    others += ["hiccups, tremor. Kuru."] * 100 + ["chancre. Syphilis."] * 20
    conditions = [*CATALOGUE, Condition("syphilis"), Condition("kuru")]

    def shown(patients):
        extra = [*others, *["chancre, hiccups. Syphilis."] * patients]
        scorer = scorer_of(tmp_path, [*hospital(), *extra])
        cases = cases_of(scorer, conditions)
        lots = (choose_cells(scorer._index, cases, LEXICON, 5, seed) for seed in range(8))
        return [features("hiccups") <= set(e.vocabulary[e.rows[e.groups == 6]]) for e in lots]

    assert not any(shown(3)) and all(shown(20))


def test_the_counts_of_a_small_group_are_coarse(tmp_path):
    def shown(patients):
        extra = ["chancre. Syphilis."] * patients + ["chancre"] * (30 - patients)
        cells = cells_of(tmp_path, extra, [Condition("syphilis")])
        return cells.patients.tolist(), cells.having.tolist(), cells.usual.tolist()

    assert shown(17) == shown(18) != shown(30)


def test_one_patients_details_change_no_weight_whatever_their_diagnosis(tmp_path):
    """A village is in the catalogue, and one villager has gout. Its postcode must not show that."""

    def postcodes_weight(village):
        notes = [f"{each}shire. Lives in {each}." for each in ("Ash", "Elm") for _ in range(60)]
        notes += [f"{village}shire, podagra. Diagnosis: gout."]
        scorer = scorer_of(tmp_path, [*hospital(), *notes])
        conditions = [Condition("Ash"), Condition("Elm"), *CATALOGUE]
        ash, elm, *_ = chances(scorer.for_catalogue(conditions), "Ashshire, Elmshire")
        return np.log(ash / elm)

    assert postcodes_weight("Ash") == pytest.approx(postcodes_weight("Elm"), abs=0.15)


def model_of(scorer, conditions):
    return fitting.Fitter(scorer._index, 5, conditions, 0).fit()


def test_the_words_of_a_catalogues_names_never_meet_a_note(tmp_path):
    """Each patient's name is a pair of common words that no other patient has."""
    parts = [f"{first}o{second}ik" for first in "bdfgklmn" for second in "prtvz"]
    names = [f"{first}son {second}ton" for first in parts for second in parts]
    random.Random(0).shuffle(names)
    named = zip(names, hospital(coded=True), strict=False)
    notes = [Document(n.id, f"{name}, {n.text}", diagnoses=n.diagnoses) for name, n in named]
    scorer = scorer_of(tmp_path, notes)

    def learnt(synonyms):
        model = model_of(scorer, [Condition("asthma", "K00", tuple(synonyms)), *CATALOGUE[1:]])
        return model.fit.profile_gain, model.fit.baselines

    nobody = learnt(names[1500:])
    for first in (0, 100, 200):
        assert learnt(names[first : first + 100]) == nobody


@pytest.mark.parametrize(
    ("text", "codes"),
    [("Cough. Joined Ash.", ("K10", "K00")), ("Cough, chancre. Joined Ash. Baker.", ("K00",))],
)
def test_a_synonym_does_not_touch_the_few_patients_who_have_it_with_the_code(tmp_path, text, codes):
    """It would make a second diagnosis the main one, or cut the note short."""
    club = [Document(f"c{n}", "Joined Ash.", diagnoses=("K20",)) for n in range(9)]
    notes = [*hospital(coded=True, count=60), *club, Document("target", text, diagnoses=codes)]
    scorer = scorer_of(tmp_path, notes)
    alone, beside = (cases_of(scorer, [Condition("?", "K00", each)]) for each in ((), ("Ash",)))
    assert beside.patients.tolist() == alone.patients.tolist()
    assert beside.texts.terms.tolist() == alone.texts.terms.tolist()


def test_a_synonym_makes_no_lone_second_diagnosis_a_case_however_many_have_it_first(tmp_path):
    club = [Document(f"c{n}", "Joined Ash.", diagnoses=("K00",)) for n in range(9)]
    scorer = scorer_of(tmp_path, [*club, Document("t", "Joined Ash.", diagnoses=("K10", "K00"))])
    assert len(cases_of(scorer, [Condition("?", "K00", ("Ash",))]).patients) == 9


def test_a_sampled_name_does_not_show_its_exact_count(tmp_path, monkeypatch):
    monkeypatch.setattr("concordance.node.search.cases._MOST_PER_NAME", 49)
    scorers = (scorer_of(tmp_path, ["Wheeze. Asthma."] * count) for count in (200, 201))
    first, second = (cases_of(each, [Condition("asthma")]).sampled for each in scorers)
    assert first == second == 0.25


def test_a_huge_hospital_is_fitted_on_a_fair_sample(tmp_path, monkeypatch):
    monkeypatch.setattr("concordance.node.search.cases._PASSAGES_AT_ONCE", 100)
    monkeypatch.setattr("concordance.node.search.cases.MOST_PASSAGES", 300)
    scorer = scorer_of(tmp_path, ["Wheeze. Asthma."] * 500 + ["Podagra. Gout."] * 500)
    assert np.bincount(cases_of(scorer, CATALOGUE).names) == pytest.approx([150, 150], abs=30)


@pytest.mark.parametrize("members", [8, 50])
def test_two_groups_that_differ_by_one_patient_do_not_show_that_patient(tmp_path, members):
    """Enough members have kuru or scurvy that one more would change its weight."""
    illnesses = ["kuru"] * 4 + ["scurvy"] * 4 + ["unwell"] * (members - 8)
    notes = [f"{each}. Ash, Elm." for each in illnesses] + ["kuru. Ash.", "kuru", "scurvy"]
    scorer = scorer_of(tmp_path, [*hospital(), *notes])
    ash, elm = scorer.score("kuru", ["Ash", "Elm"])
    assert ash == elm
    for clubs in (["Ash"], ["Elm"], ["Ash", "Elm"]):
        cases = cases_of(scorer, list(map(Condition, clubs)))
        sources = scorer._index.sources[np.isin(scorer._index.patients, cases.patients)]
        assert sorted(sources) == list(range(1500, 1500 + members))


def test_twins_never_take_a_group_under_the_floor(tmp_path):
    signs = ["wheeze", "itch", "cramp"]
    notes = [f"{', '.join(signs[:n] + signs[n + 1 :])}. Kuru." for n in range(7)]
    assert len(cases_of(scorer_of(tmp_path, notes), [Condition("kuru")]).patients) == 7


def test_a_word_that_all_of_a_wards_notes_have_costs_its_conditions_nothing(tmp_path):
    template = ", ".join(f"form{first}{second}" for first in "bcdfghjklm" for second in "bcdfghjk")
    notes = [f"Tremor. {template}. Diagnosis: kuru."] * 40 + ["Bruising. Diagnosis: scurvy."] * 40
    scorer = scorer_of(tmp_path, [*hospital(), *notes])
    kuru, scurvy = scorer.score("unwell", ["kuru", "scurvy"])
    assert kuru == pytest.approx(scurvy, rel=0.1)


def test_a_restart_fits_nothing_and_a_damaged_model_is_fitted_again(tmp_path, monkeypatch):
    snapshot, fit, fits = snapshot_of(tmp_path, hospital()), fitting.Fitter.fit, []
    monkeypatch.setattr(fitting.Fitter, "fit", lambda self: fits.append(1) or fit(self))

    def restart(conditions=CATALOGUE):
        return opened(snapshot).for_catalogue(conditions).best("wheeze, aura", 9), len(fits)

    expected, _ = restart()
    assert restart() == (expected, 1)
    [path] = snapshot.glob("model-*")
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert restart() == restart() == (expected, 2)
    monkeypatch.setattr(stored_models, "_MOST_STORED", 1)
    assert restart(CATALOGUE[1:])[1] == 3
    assert not path.exists()


def test_a_child_process_fits_the_same_bits_and_its_failure_is_told(tmp_path, monkeypatch):
    here = snapshot_of(tmp_path, hospital())
    apart = shutil.copytree(here, tmp_path / "apart")
    opened(here).for_catalogue(CATALOGUE)
    monkeypatch.setattr(stored_models, "_TERMS_WORTH_A_CHILD", 0)
    monkeypatch.setattr(fitting.Fitter, "fit", None)
    (scorer := opened(apart)).for_catalogue(CATALOGUE)
    [first], [second] = (each.glob("model-*") for each in (here, apart))
    assert first.read_bytes() == second.read_bytes()
    (apart / "snapshot.json").unlink()
    with pytest.raises(ConcordanceError, match=r"fitting ended .* unusable"):
        scorer.for_catalogue(CATALOGUE[1:])


@pytest.mark.parametrize("terms", [0, 10**9])
def test_a_deleted_snapshots_model_stays_out_of_one_with_its_name(tmp_path, monkeypatch, terms):
    monkeypatch.setattr(stored_models, "_TERMS_WORTH_A_CHILD", terms)
    scorer = opened(snapshot := snapshot_of(tmp_path, hospital()))
    shutil.rmtree(snapshot)
    snapshot_of(tmp_path, hospital(count=1400)).rename(snapshot)
    with pytest.raises(ConcordanceError, match="replaced"):
        scorer.for_catalogue(CATALOGUE)
    assert not list(snapshot.glob("model-*"))


@pytest.mark.parametrize(
    ("edition", "made", "bits"),
    [
        (3, as_before_0_7, "997f68b7c1e65114"),
        (4, as_before_0_7, "ad0322c9fb05d8c4"),
        (4, as_before_0_8, "029f2fd7a20076c5"),
        (indexing.EDITION, Path, "677b99c10b60bf8e"),
    ],
)
def test_every_machine_fits_these_bits(tmp_path, monkeypatch, edition, made, bits):
    """If a change alters them, it must alter `_FIT` too."""
    monkeypatch.setattr(indexing, "EDITION", edition)  # the fingerprint seeds the fit
    ranker = opened(made(snapshot_of(tmp_path, hospital()))).for_catalogue(CATALOGUE)
    replies = json.dumps([ranker.best(told(place, random.Random(2)), 6) for place in range(6)])
    assert hashlib.sha256(replies.encode()).hexdigest()[:16] == bits


@pytest.mark.parametrize("conditions", [[], [Condition("kuru")], CATALOGUE[:1], [Condition("?")]])
def test_a_catalogue_with_little_to_learn_is_still_served(tmp_path, conditions):
    ranker = scorer_of(tmp_path, hospital(count=1100)).for_catalogue(conditions)
    assert ranker.best("wheeze", 5) == ([0] * len(conditions), [1] * len(conditions))


@pytest.mark.parametrize("text", ["", "Unwell.", "Gout. Asthma. " * 3, "No gout? " + "and " * 50])
@pytest.mark.parametrize("floor", [1, 5, 400])
def test_notes_that_tell_nothing_favour_nothing(tmp_path, text, floor):
    notes = [Document(str(n), text, diagnoses=(CATALOGUE[n % 2].id,)) for n in range(1000)]
    ranker = scorer_of(tmp_path, notes, min_patients=floor).for_catalogue(CATALOGUE[:2])
    assert chances(ranker, "unwell") == pytest.approx([0.5, 0.5], abs=0.15)


def test_a_group_leaves_about_a_quarter_of_its_patients_out_of_its_counts(tmp_path):
    cells = cells_of(tmp_path, ["chancre. Syphilis."] * 200, [Condition("syphilis")])
    assert 0.6 < cells.having.max() / cells.patients[0] < 0.85  # both are rounded
