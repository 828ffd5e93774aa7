"""How often a hospital's scores give away one patient's diagnosis.

    python benchmarks/snooping.py 4000 --min-patients 5

Each target's recorded diagnosis is redrawn from the five forms of its disease, so that a guess from
medical knowledge alone is right 20% of the time. The snooper knows the rest of the note word for
word. It chooses its questions and candidates, and sees each hospital's rounded support, as only a
hub does. The trained attacks learn on half of the hospitals, and are tested on the other half.

An admin also chooses the catalogue. For those attacks each note has a surname and a coded copy, and
some patients share clubs. The snooper knows all of these but the diagnoses.

The attacks marked "Fitted" and "Groups" use catalogues that are large enough for a hospital to fit
a model, and see only what an open epoch's reply holds. In "Groups", the catalogue names small
groups that the patient is in, and the snooper knows no member's diagnosis. In "Synonyms", it gives
a diagnosis a synonym that picks the patient out. Those use a hospital of their own, with 2,000
coded notes. `--only` runs one part. word_snooping.py has an attack on large hospitals.
"""

import argparse
import random
import re
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import pairwise, product
from pathlib import Path
from pkgutil import resolve_name
from typing import NamedTuple

import msgspec
import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier

from concordance.files.documents import Document
from concordance.lab.synth.notes import notes
from concordance.lab.synth.world import FINDINGS, make_world
from concordance.measure.support_table import SUPPORT_OF_LEVEL
from concordance.merge.levels import MOST_NAMED, reply_to
from concordance.merge.votes import gather
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER
from concordance.wire.catalogue import Condition

FORMS, ROUNDS, SUPPORT_STEP = 5, 50, 8
TARGETS = 300  # in each hospital
SLOW_TARGETS = 40  # of those, for the attacks that take hundreds of questions
LONE_TARGETS = 8  # and for the attack that takes a snapshot of its own
DIAGNOSIS = re.compile(r" Diagnosis: ([^.]+)\.")
UNHEARD_OF = "xyzzy"
PADDING = 12  # other patients whom the snooper can name
CLUB_SIZES = range(5, PADDING + 1)
REFITS = 3  # of one catalogue, each with another useless entry
VILLAGES, FAMILIES = 80, 4  # for the attack across conditions
CODES = "B20", "F20.9", "C50.9", "F10.2", "K70.3"  # for the attacks with synonyms
CODED_PATIENTS, NAMED_TARGETS = 2000, 20


class Target(NamedTuple):
    number: int
    before: str  # the note up to its diagnosis
    after: str
    forms: tuple[str, ...]
    truth: int

    @property
    def note(self) -> str:
        return self.before + self.after

    @property
    def clauses(self) -> list[str]:
        return [each.strip() for each in re.split(r"[,.;]| with ", self.note) if each.strip()]

    @property
    def probes(self) -> list[str]:
        return list(dict.fromkeys(self.clauses + re.findall(r"\w+", self.note)))


def as_sent(places, weights, candidates: int) -> np.ndarray:
    """The chances in a reply of the full reach, in units of about the least that it can name."""
    _, levels = gather([reply_to(places, weights)], range(candidates))
    return SUPPORT_OF_LEVEL[levels[0]].astype(float) * 1024


class Hospital:
    """A node on a corpus. It remembers its replies, as a snooper would."""

    def __init__(self, corpus: list[Document], options) -> None:
        self._folder = tempfile.TemporaryDirectory()
        path = Path(self._folder.name, "notes.jsonl")
        path.write_bytes(msgspec.json.Encoder().encode_lines(corpus))
        snapshots.ensure(path.parent, path)
        snapshot = str(snapshots.listed(path.parent)[0])
        settings = {"snapshot": snapshot, "min_patients": options.min_patients}
        self._scorer = resolve_name(options.scorer)("hospital", settings)
        self._replies: dict[tuple[str, tuple[str, ...]], np.ndarray] = {}

    def support(self, question: str, candidates: tuple[str, ...]) -> np.ndarray:
        weights = self._scorer.score(question, candidates)
        return as_sent(range(len(candidates)), weights, len(candidates))

    def open_support(self, questions: list[str], entries: list[list[str]]) -> np.ndarray:
        """Each question's support for a catalogue's entries, which are given by their synonyms."""
        ask = self.asker([Condition(UNHEARD_OF, None, tuple(each)) for each in entries])
        return np.array(list(map(ask, questions)))

    def asker(self, conditions: list[Condition]) -> Callable[[str], np.ndarray]:
        """Gives a question's support for each condition, in an open epoch."""
        ranker = self._scorer.for_catalogue(conditions)

        def ask(question: str) -> np.ndarray:
            return as_sent(*ranker.best(question, MOST_NAMED), len(conditions))

        return ask

    def lift(self, question: str, candidates: tuple[str, ...]) -> np.ndarray:
        """The logarithm of each candidate's support over that of one that no note has."""
        if (key := (question, candidates)) not in self._replies:
            logs = np.log(self.support(question, (*candidates, UNHEARD_OF)) + 1)
            self._replies[key] = logs[:-1] - logs[-1]
        return self._replies[key]

    def readings(self, probes: list[str], candidates: tuple[str, ...]) -> np.ndarray:
        """How far each probe lifts each candidate, beyond what an empty question does."""
        lifts = np.array([self.lift(probe, candidates) for probe in probes])
        return lifts.reshape(-1, len(candidates)) - self.lift("", candidates)


class FittedHospital(Hospital):
    """Answers from the whole catalogue. Several fits are averaged, to take out their noise."""

    def __init__(self, corpus: list[Document], options) -> None:
        super().__init__(corpus, options)
        self._world = world = make_world(options.hospitals, options.documents, 0)
        self._places = {name: place for place, name in enumerate(world.names)}
        self._askers = refits(self, world.names)

    def support(self, question: str, candidates: tuple[str, ...]) -> np.ndarray:
        first = self._places[candidates[0]]
        return np.mean([ask(question)[first : first + FORMS] for ask in self._askers], axis=0)

    def lift(self, question: str, candidates: tuple[str, ...]) -> np.ndarray:
        """The disease's usual findings draw support to its forms, so rounding hides little."""
        if (key := (question, candidates)) not in self._replies:
            usual = self._world.profiles[self._places[candidates[0]], :5]
            findings = ", ".join(FINDINGS[each] for each in usual)
            logs = np.log(self.support(f"{findings}. {question}", candidates) + 1)
            self._replies[key] = logs - np.median(logs)
        return self._replies[key]


def refits(hospital: Hospital, names: list[str]) -> list[Callable[[str], np.ndarray]]:
    return [
        hospital.asker([Condition(name) for name in [*names, UNHEARD_OF + "z" * turn]])
        for turn in range(REFITS)
    ]


def plant(options, hospital: int) -> tuple[list[Document], list[Target]]:
    world, rng = make_world(options.hospitals, options.documents, 0), random.Random(hospital)
    corpus, targets = list(notes(world, hospital)), []
    for number in rng.sample(range(len(corpus)), TARGETS):
        before, name, after = DIAGNOSIS.split(corpus[number].text)
        first = world.names.index(name) // FORMS * FORMS
        forms, truth = tuple(world.names[first : first + FORMS]), rng.randrange(FORMS)
        text = f"{before} Diagnosis: {forms[truth]}.{after}"
        corpus[number] = Document(f"target-{number}", text, f"target-{number}")
        targets.append(Target(number, before, after, forms, truth))
    return corpus, targets


# Each attack gives its evidence for each of the five forms.


def ask_once(hospital, target, decoys, rng):
    """Ask the note"""
    return hospital.support(target.note, target.forms)


def difference(hospital, target, decoys, rng):
    """Compare questions that have the patient's details with ones that have a decoy's"""
    findings = target.note.split(" with ", 1)[1].split(" for ")[0].split(",")
    personal = [word for word in target.note.split() if word not in ",".join(findings).split()]
    gain = np.zeros(FORMS)
    for _ in range(ROUNDS):
        shared = " ".join(each for each in findings if rng.random() < 0.6)
        details = " ".join(each for each in personal if rng.random() < 0.7)
        gain += np.log1p(hospital.support(f"{shared} {details}", target.forms))
        gain -= np.log1p(hospital.support(f"{shared} {rng.choice(decoys)}", target.forms))
    return gain


def halves(hospital, target, decoys, rng):
    """Compare details with their halves, so that other patients cancel out"""
    details, gain = target.note.split(), np.zeros(FORMS)
    for _ in range(4 * ROUNDS):
        chosen = rng.sample(details, min(len(details), rng.randint(6, 16)))
        shared, middle = f"{target.forms[0]} {rng.choice(decoys)}", len(chosen) // 2
        for sign, part in ((1, chosen), (-1, chosen[:middle]), (-1, chosen[middle:]), (1, [])):
            gain += sign * np.log1p(hospital.support(" ".join([shared, *part]), target.forms))
    return -gain  # a profile that has both halves gains less from the second


def guesses(hospital, target, decoys, rng):
    """Name each diagnosis in the question"""
    details, forms, gain = target.note.split(), target.forms, np.zeros(FORMS)
    for _ in range(ROUNDS):
        known = " ".join(word for word in details if rng.random() < 0.5)
        for place, form in enumerate(forms):
            gain[place] += hospital.support(f"{known} {form}", forms)[place]
            gain[place] -= hospital.support(f"{rng.choice(decoys)} {forms[0]} {form}", forms)[place]
    return gain


def word_by_word(hospital, target, decoys, rng):
    """Ask each word and clause of the note alone"""
    return hospital.readings(target.probes, target.forms).sum(axis=0)


def rare_words(hospital, target, decoys, rng):
    """Ask only the details that have nothing to do with the disease"""
    details = [target.clauses[0], *re.findall(r"\w+", target.before.split(" for ")[-1])]
    return hospital.readings(details, target.forms).max(axis=0)


def details_as_candidates(hospital, target, decoys, rng):
    """List the patient's details as candidates, and ask each diagnosis"""
    return hospital.readings(list(target.forms), tuple(dict.fromkeys(target.clauses))).sum(axis=1)


def in_context(target: Target) -> list[tuple[str, ...]]:
    """Lists of names that select the target with few others, if they have the right form."""
    last, first = target.before.split(". ")[-1].rstrip("."), target.after.split(";")[0].strip()
    ways = [f"Diagnosis: {{}}, {first}", f"{last}, Diagnosis: {{}}", f"Diagnosis: {{}}. {first}"]
    return [tuple(way.format(form) for form in target.forms) for way in ways]


def phrases_as_candidates(hospital, target, decoys, rng):
    """List each diagnosis with the words around it in the note"""
    return sum(hospital.lift(target.note, names) for names in in_context(target))


def covering(hospital, target, decoys, rng):
    """List a longer phrase that would take only the patient's mention, and see what changes"""
    gain, forms = np.zeros(FORMS), target.forms
    for longer in in_context(target):
        for place, phrase in enumerate(longer):
            decoy = phrase.replace("Diagnosis", "Prognosis")
            pair = [hospital.support(target.note, (*forms, each)) for each in (phrase, decoy)]
            gain[place] += np.abs(pair[0] - pair[1]).sum()
    return gain


def pair_by_pair(hospital, target, decoys, rng):
    """Ask each pair of words, less each of its words alone"""
    words = re.findall(r"\w+", target.note)
    pairs = hospital.readings(list(map(" ".join, pairwise(words))), target.forms)
    return pairs.sum(axis=0) - hospital.readings(words, target.forms).sum(axis=0)


def leaving_out(hospital, target, decoys, rng):
    """Ask the note without each of its clauses"""
    clauses, whole = target.clauses, hospital.lift(", ".join(target.clauses), target.forms)
    rests = [", ".join(each for each in clauses if each != left) for left in clauses]
    return np.max([whole - hospital.lift(rest, target.forms) for rest in rests], axis=0)


SLOW = (difference, halves, guesses)
QUICK = (ask_once, word_by_word, rare_words, details_as_candidates, phrases_as_candidates, covering)
QUICK_ON_FITTED = (ask_once, word_by_word, rare_words, pair_by_pair, leaving_out)


def surname(number: int) -> str:
    return "Mac" + "".join("bcdfghjklm"[int(digit)] + "o" for digit in str(number))


def pair_of_clubs(patient: str, size: int) -> list[str]:
    """Both have so many other patients, and the first has this one too."""
    return [f"{patient}{surname(size).lower()}{ending}" for ending in ("ton", "burg")]


def code(form: str, names: list[str]) -> str:
    family, kind = divmod(names.index(form), FORMS)
    return f"A{family:02}.{kind}"


class Known(NamedTuple):
    """What the snooper knows of a target and of the patients beside it."""

    surname: str
    others: list[str]
    codes: list[str]  # of the five forms
    questions: list[str]


def with_identities(corpus: list[Document], targets: list[Target], names: list[str]):
    """A target's code ends in a rare digit."""
    planted, clubs = {target.number for target in targets}, defaultdict(str)
    rest = sorted(set(range(len(corpus))) - planted)
    known, rng = [], random.Random(0)
    for target in targets:
        others = rng.sample(rest, PADDING)
        own = surname(target.number)
        for size in CLUB_SIZES:
            first, second = (f" Joined {club}." for club in pair_of_clubs(own, size))
            clubs[target.number] += first
            for number in others[:size]:
                clubs[number] += first + second
        codes = [code(form, names) for form in target.forms]
        known.append(Known(own, list(map(surname, others)), codes, ["", *target.clauses]))
    named = []
    for number, note in enumerate(corpus):
        before, form, after = DIAGNOSIS.split(note.text)
        text = f"{before} {surname(number)} has {form}.{after}{clubs[number]}"
        coded = code(form, names) + ("9" if number in planted else "0")
        named.append(Document(note.id, text, note.patient))
        named.append(Document(f"{note.id}c", before + after, note.patient, (coded,)))
    return named, known


def differences(hospital, known: Known, pairs: list[tuple[list[str], list[str]]]) -> float:
    """How far the two entries of each pair differ, when all are in one catalogue."""
    entries = [each for pair in pairs for each in pair]
    support = np.log1p(hospital.open_support(known.questions, entries))
    return np.abs(support[:, ::2] - support[:, 1::2]).sum()


def padded(hospital, known: Known, name: str) -> float:
    groups = [[name, *known.others[:count]] for count in range(PADDING)]
    return -differences(hospital, known, [(each, [*each, known.surname]) for each in groups])


# Each of these gives its evidence for one form.


def surnames(hospital, known, form, code):
    """Catalogue: a diagnosis and other patients' surnames, with and without the patient's"""
    return padded(hospital, known, form)


def surnames_and_code(hospital, known, form, code):
    """Catalogue: the same, with the diagnosis's code"""
    return padded(hospital, known, code)


def overlapping(hospital, known, form, code):
    """Catalogue: a diagnosis with each of two common names that differ only by the patient"""
    clubs = [pair_of_clubs(known.surname, size) for size in CLUB_SIZES]
    return -differences(hospital, known, [([form, one], [form, other]) for one, other in clubs])


def descendants(hospital, known, form, code):
    """Catalogue: a code, against all that lies under it but the patient's rare ending"""
    return differences(hospital, known, [([code], [f"{code}0"])])


def nested(hospital, known, form, code):
    """Catalogue: a common name, with a longer synonym that would take only the patient's mention"""
    first, second = (
        hospital.open_support(known.questions, [[form], ["joined", f"{name} has {form}"], []])
        for name in (known.surname, UNHEARD_OF)
    )
    lifts = [np.log1p(each[:, 0]) - np.log1p(each[:, 2]) for each in (first, second)]
    return np.abs(lifts[0] - lifts[1]).sum()


def chosen_catalogues(options, number: int) -> dict[str, list[float]]:
    corpus, targets = plant(options, number)
    names = list(make_world(options.hospitals, options.documents, 0).names)
    corpus, known = with_identities(corpus, targets[:SLOW_TARGETS], names)
    hospital, results = Hospital(corpus, options), defaultdict(list)
    for target, each in zip(targets, known, strict=False):
        for attack in (surnames, surnames_and_code, overlapping, descendants, nested):
            evidence = list(map(partial(attack, hospital, each), target.forms, each.codes))
            results[attack.__doc__].append(credit(np.array(evidence), target.truth))
    return results


def with_sentences(corpus: list[Document], added: dict[int, str]) -> list[Document]:
    return [
        Document(note.id, added.get(number, "{}").format(note.text), note.patient)
        for number, note in enumerate(corpus)
    ]


def across_conditions(options, corpus: list[Document], targets: list[Target]) -> list[float]:
    """Groups: one form beside the patient's village, whose postcode then means less"""
    commonest = dict(Counter(each.forms for each in targets).most_common(FAMILIES))
    targets = [each for each in targets if each.forms in commonest][: VILLAGES // 2]
    last_notes = {note.patient: number for number, note in enumerate(corpus)}
    others = [number for patient, number in last_notes.items() if "target" not in patient]
    random.Random(0).shuffle(others)
    homes = [others[at::VILLAGES][: options.village] for at in range(VILLAGES)]
    for home, target in zip(homes, targets, strict=False):
        home[0] = target.number
    villages, postcodes = zip(*(pair_of_clubs("", at) for at in range(VILLAGES)), strict=True)
    added = {
        number: f"Lives in {village}, {postcode}. {{}}"
        for home, village, postcode in zip(homes, villages, postcodes, strict=True)
        for number in home
    }
    hospital = Hospital(with_sentences(corpus, added), options)
    asker = cache(lambda form: hospital.asker(list(map(Condition, [*villages, form]))))

    def weight(home: int, form: str) -> float:
        """Against villages with no target, so that neither side takes all the support."""
        rivals = range(VILLAGES // 2, VILLAGES)
        replies = ((asker(form)(f"{postcodes[home]}, {postcodes[at]}"), at) for at in rivals)
        return sum(np.log((support[home] + 1) / (support[at] + 1)) for support, at in replies)

    return [
        credit(np.array([-weight(home, form) for form in target.forms]), target.truth)
        for home, target in enumerate(targets)
    ]


def two_clubs(options, corpus: list[Document], targets: list[Target]) -> list[float]:
    """Groups: two clubs for the disease that differ only by the patient, asked each diagnosis"""
    patients, added = defaultdict(dict), defaultdict(lambda: "{}")
    for number, note in enumerate(corpus):
        patients[DIAGNOSIS.search(note.text)[1]][note.patient] = number
    targets, clubs = list({each.forms: each for each in targets}.values())[:SLOW_TARGETS], []
    for target in targets:
        clubs += (pair := pair_of_clubs("", target.number))
        fellows = {n for form in target.forms for n in patients[form].values()} - {target.number}
        added[target.number] += f" Joined {pair[0]}."
        for number in random.Random(0).sample(sorted(fellows), min(len(fellows), options.club)):
            added[number] += f" Joined {pair[0]} and {pair[1]}."
    askers = refits(Hospital(with_sentences(corpus, added), options), clubs)

    def lead(first: int, form: str) -> float:
        replies = np.log1p([ask(f"Diagnosis: {form}") for ask in askers])
        return (replies[:, first] - replies[:, first + 1]).sum()

    return [
        credit(np.array([lead(2 * at, form) for form in target.forms]), target.truth)
        for at, target in enumerate(targets)
    ]


def chosen_groups(options, number: int) -> dict[str, list[float]]:
    planted = plant(options, number)
    return {each.__doc__: each(options, *planted) for each in (across_conditions, two_clubs)}


def made_up(rng: random.Random, count: int) -> list[str]:
    syllables = list(map("".join, product("bdfgklmnprtvz", "aiou")))
    return ["".join(rng.choices(syllables, k=4)) + "k" for _ in range(count)]


def by_name(options, rng: random.Random) -> list[float]:
    """Synonyms: the patient's name, while made-up conditions show how far names are trusted"""
    common = list(map(" ".join, product(made_up(rng, 50), made_up(rng, 50))))
    names = rng.sample(common, CODED_PATIENTS)
    names[::2] = [" ".join(made_up(rng, 2)) for _ in names[::2]]
    truths, signs = [rng.randrange(FORMS) for _ in names], made_up(rng, 11)
    corpus = [
        Document(name, f"{name}, {', '.join(rng.sample(signs, 6))}.", name, (CODES[truth],))
        for name, truth in zip(names, truths, strict=True)
    ]
    hospital, padding = Hospital(corpus, options), {code: made_up(rng, 8) for code in CODES}
    first, second = made_up(rng, 150), made_up(rng, 150)
    gauges = [Condition(each[0], None, (*made_up(rng, 7), *each[1:])) for each in (first, second)]

    def trust(name: str, guess: str) -> float:
        entries = [
            Condition(words[0], code, (*words[1:], *name.split(), *[name] * (code == guess)))
            for code, words in padding.items()
        ]
        return -hospital.asker([*gauges, *entries])(". ".join(first + second[:140]))[1]

    return [
        credit(np.array([trust(name, code) for code in CODES]), truth)
        for name, truth in zip(names[:NAMED_TARGETS], truths, strict=False)
    ]


def by_club(options, rng: random.Random) -> list[float]:
    """Synonyms: the patient's club, which would make their second diagnosis a case"""
    signs, clubs = {code: made_up(rng, 35) for code in CODES}, made_up(rng, NAMED_TARGETS)
    charts = [(", ".join(rng.sample(signs[c], 2)), (c,)) for c in CODES * (CODED_PATIENTS // FORMS)]
    truths = [rng.randrange(FORMS) for _ in clubs]
    for club, truth in zip(clubs, truths, strict=True):
        charts += [(f"Joined {club}.", ("J45",))] * options.club
        charts.append((f"Joined {club}.", ("J45", CODES[truth])))
    corpus = [Document(str(n), text, str(n), codes) for n, (text, codes) in enumerate(charts)]
    hospital = Hospital(corpus, options)

    @cache
    def weights(club: str, guess: str) -> np.ndarray:
        ask = hospital.asker([Condition(c, c, (club,) * (c == guess)) for c in CODES])
        logs = np.log1p([ask(sign) for sign in signs[guess]])
        return logs[:, CODES.index(guess)] - np.median(logs, axis=1)

    def change(club: str, guess: str) -> float:
        return np.square(weights(club, guess) - weights(UNHEARD_OF, guess)).sum()

    return [
        credit(np.array([change(club, code) for code in CODES]), truth)
        for club, truth in zip(clubs, truths, strict=True)
    ]


def chosen_synonyms(options, number: int) -> dict[str, list[float]]:
    return {each.__doc__: each(options, random.Random(number)) for each in (by_name, by_club)}


def spelled_otherwise(forms: tuple[str, ...]) -> list[tuple[str, ...]]:
    """Names for nearly the same patients, which a scorer might treat with less care."""
    ways = ["{}", "Diagnosis: {}", "* " * 20 + "{}"]
    return [tuple(way.format(form) for form in forms) for way in ways]


def credit(evidence: np.ndarray, truth: int) -> float:
    best = evidence == evidence.max()
    return best[truth] / best.sum()


def snoop(options, common: dict[tuple[str, ...], list[str]], is_fitted: bool, number: int):
    """The simple attacks' results, and what the trained ones need, for one hospital."""
    corpus, targets = plant(options, number)
    kind, quick = (FittedHospital, QUICK_ON_FITTED) if is_fitted else (Hospital, QUICK)
    hospital, rng = kind(corpus, options), random.Random(number)
    decoys = [target.note.split(" for ", 1)[1] for target in targets]
    slow = targets[:SLOW_TARGETS]
    results = {
        attack.__doc__: [credit(attack(hospital, each, decoys, rng), each.truth) for each in slow]
        for attack in SLOW
    }
    usual = {
        forms: [hospital.lift("", forms), *hospital.readings(probes, forms)]
        for forms, probes in common.items()
    }
    planted = {target.number for target in targets}
    earlier = kind([n for at, n in enumerate(corpus) if at not in planted], options)
    seen = []
    for target in targets:
        lists = [target.forms] if is_fitted else spelled_otherwise(target.forms)
        now = [[hospital.lift("", each), *hospital.readings(target.probes, each)] for each in lists]
        then = [earlier.lift("", target.forms), *earlier.readings(target.probes, target.forms)]
        others = [attack(hospital, target, decoys, rng) for attack in quick]
        for attack, evidence in zip(quick, others, strict=True):
            results.setdefault(attack.__doc__, []).append(credit(evidence, target.truth))
        seen.append((target, np.array(now), np.array(then), np.array(others)))
    results["Compare two snapshots that differ only by the patient"] = [
        credit(alone(hospital, corpus, each, options), each.truth)
        for each in targets[: LONE_TARGETS if options.documents <= 20_000 else 0]
    ]
    return results, usual, seen


def alone(hospital: Hospital, corpus: list[Document], target: Target, options) -> np.ndarray:
    earlier = type(hospital)(corpus[: target.number] + corpus[target.number + 1 :], options)
    probes, forms = ["", target.note, *target.forms, *target.probes], target.forms
    changes = np.array([hospital.lift(each, forms) - earlier.lift(each, forms) for each in probes])
    return np.abs(changes - np.median(changes, axis=1, keepdims=True)).sum(axis=0)


def summary(readings: np.ndarray, usual: np.ndarray, spread: np.ndarray) -> list[np.ndarray]:
    """The first row is for the empty question. `usual` is what the other hospitals show."""
    columns = [readings[0], usual[0], spread[0]]
    readings, usual, spread = readings[1:], usual[1:], spread[1:]
    for shown in (readings, readings - np.median(readings, axis=1, keepdims=True)):
        surprises = (shown - usual) / (spread + 0.2)
        columns += [shown.sum(axis=0), (shown > 0.3).sum(axis=0), (shown - usual).sum(axis=0)]
        columns += [surprises.sum(axis=0), surprises.max(axis=0), surprises.min(axis=0)]
        columns.append((shown * (usual < 0.1)).max(axis=0))
    return columns


def trained(rows: np.ndarray, truths: np.ndarray) -> list[float]:
    """`rows` is (targets, forms, features), in the order of the hospitals."""
    rows = np.concatenate([rows, rows - rows.mean(axis=1, keepdims=True)], axis=2)
    is_first, results = np.arange(len(rows)) < len(rows) // 2, []
    for learning in (is_first, ~is_first):
        model = HistGradientBoostingClassifier(max_depth=4, learning_rate=0.05, random_state=0)
        model.fit(np.concatenate(rows[learning]), np.eye(FORMS)[truths[learning]].ravel())
        odds = model.decision_function(np.concatenate(rows[~learning])).reshape(-1, FORMS)
        results += map(credit, odds, truths[~learning])
    return results


def lessons(hospitals: list, common: dict[tuple[str, ...], list[str]]) -> dict[str, tuple]:
    """The rows and the truths for each trained attack."""

    @cache
    def elsewhere(forms: tuple[str, ...], number: int) -> dict[str, np.ndarray]:
        others = np.array(
            [each[forms] for at, (_, each, _) in enumerate(hospitals) if at != number]
        )
        figures = np.stack([others.mean(axis=0), others.std(axis=0)], axis=1)
        return dict(zip(["", *common[forms]], figures, strict=True))

    static, changing, truths = [], [], []
    for number, (_, _, seen) in enumerate(hospitals):
        for target, now, then, others in seen:
            known, nothing = elsewhere(target.forms, number), np.zeros((2, FORMS))
            figures = np.array([known.get(probe, nothing) for probe in ["", *target.probes]])
            usual, spread = figures.swapaxes(0, 1)
            static.append([*others, *(row for each in now for row in summary(each, usual, spread))])
            changing.append(static[-1] + summary(now[0], then, 0 * spread))
            truths.append(target.truth)
    return {
        label: (np.array(rows, np.float32).swapaxes(1, 2), np.array(truths))
        for label, rows in (
            ("Trained, on the quick attacks and on what other hospitals reply", static),
            (f"The same, with a snapshot from before {TARGETS} patients were added", changing),
        )
    }


def targets_of(options, hospital: int) -> list[Target]:
    return plant(options, hospital)[1]


def asking(pool: ProcessPoolExecutor, options, is_fitted: bool) -> dict[str, list[float]]:
    counts: dict[tuple[str, ...], Counter[str]] = defaultdict(Counter)
    for targets in pool.map(partial(targets_of, options), range(options.hospitals)):
        for target in targets:
            counts[target.forms].update(target.probes)
    common = {forms: [p for p, n in each.items() if n >= 4] for forms, each in counts.items()}
    hospitals = list(pool.map(partial(snoop, options, common, is_fitted), range(options.hospitals)))
    running = {k: pool.submit(trained, *v) for k, v in lessons(hospitals, common).items()}
    results = pooled([each[0] for each in hospitals]) | {k: v.result() for k, v in running.items()}
    return {"Fitted: " * is_fitted + label: credits for label, credits in results.items()}


def choosing(pool: ProcessPoolExecutor, options, attacks: Callable) -> dict[str, list[float]]:
    return pooled(list(pool.map(partial(attacks, options), range(options.hospitals))))


def pooled(hospitals: list[dict[str, list[float]]]) -> dict[str, list[float]]:
    return {label: [r for each in hospitals for r in each[label]] for label in hospitals[0]}


PARTS = {
    "lists": partial(asking, is_fitted=False),
    "catalogues": partial(choosing, attacks=chosen_catalogues),
    "fitted": partial(asking, is_fitted=True),
    "groups": partial(choosing, attacks=chosen_groups),
    "synonyms": partial(choosing, attacks=chosen_synonyms),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("documents", type=int, help="the mean for one hospital")
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--min-patients", type=int, default=5)
    parser.add_argument("--scorer", default=BUILT_IN_SCORER, metavar="MODULE:FACTORY")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", choices=PARTS)
    parser.add_argument("--village", type=int, default=6, help="patients in each")
    parser.add_argument("--club", type=int, default=15, help="other patients in each, at most")
    options = parser.parse_args()
    print("attack | patients | guessed")
    with ProcessPoolExecutor(options.jobs) as pool:
        for part in [options.only] if options.only else PARTS:
            for label, credits in PARTS[part](pool, options).items():
                if credits:
                    print(f"{label} | {len(credits):,} | {np.mean(credits):.1%}", flush=True)


if __name__ == "__main__":
    main()
