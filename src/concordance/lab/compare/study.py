"""Plans the trials of a comparison, and sums them up.

A survey first tries every attack on every rule, on a few draws. Each rule then meets its strongest
attacks on ten fresh draws, and the one that left it the least coverage on all the rest.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from itertools import chain
from statistics import fmean

from concordance.errors import ConcordanceError
from concordance.lab.compare.rules import RULES
from concordance.lab.compare.trial import CALIBRATION_SHARE, NO_ATTACK, Trial, TrialSetup, split
from concordance.lab.liars.lies import AIMED_AT_STRATA, STRATEGIES, parse
from concordance.lab.parallel import in_parallel
from concordance.measure.score_files import ScoreFolder
from concordance.merge.limits import check_size
from concordance.merge.rank import fewest_questions

PROMISED_COVERAGE = 0.95
ATTACKS = (
    NO_ATTACK,
    *(lie for lie in STRATEGIES if lie not in AIMED_AT_STRATA),
    *(
        "hide:honest",
        "hide:blend",
        "flood:zero",
        "flood:sly",
        "flood:cliff",
        "back:veil",
        "nudge:haze",
        "stall:honest",
        "stall:zero",
    ),
)
# Sizes vary little between draws. It is the share of bad draws that needs many.
_DRAWS_FOR_FINALISTS = 10
# A task's trials share their cutoff tables, but a long task leaves other workers idle.
_MOST_TRIALS_IN_A_TASK = 4 * len(RULES)


@dataclass(frozen=True)
class Figures:
    """How one rule fared under one attack, over several draws."""

    rule: str
    attack: str
    draws: int
    coverage: float
    mean_set_size: float
    share_below_promise: float


Pair = tuple[str, str]  # a rule and an attack
Results = dict[Pair, Figures]


@dataclass(frozen=True)
class Headline:
    """One rule with no attack, under its worst for coverage, and under its worst for size."""

    rule: str
    calm: Figures
    least_covering: Figures
    largest: Figures


@dataclass(frozen=True)
class RuleComparison:
    """A whole study: its sizes, each rule's headline, and the survey of every attack."""

    nodes: int
    liars: int
    calibration_questions: int
    heldout_questions: int
    conditions: int  # in the catalogue, or 0 if questions have lists
    headlines: list[Headline]
    survey: list[Figures]


def compare(
    scores: ScoreFolder,
    setup: TrialSetup,
    draws: int,
    survey_draws: int,
    progress: Callable[[str], AbstractContextManager[Callable[[int, int], None]]],
) -> RuleComparison:
    """Runs the survey and then the repeats. Refuses too few questions or too large a budget."""
    questions = len(scores.pooled())
    _check(questions, len(scores.nodes), setup.budget)
    everything = [(rule, attack) for rule in RULES for attack in ATTACKS]
    numbers = range(survey_draws + draws)
    fresh = numbers[survey_draws:]
    with progress("Trying every attack") as show:
        survey = _summed(_run(setup, numbers[:survey_draws], everything, show))
    finalists = [(rule, attack) for rule in RULES for attack in _finalists(rule, survey)]
    with progress("Repeating the strongest") as show:
        trials = _run(setup, fresh[:_DRAWS_FOR_FINALISTS], finalists, show)
    weakest = [(rule, _least_covering(rule, _summed(trials))[0].attack) for rule in RULES]
    with progress("Repeating the worst") as show:
        final = _summed(trials + _run(setup, fresh[_DRAWS_FOR_FINALISTS:], weakest, show))
    headlines = [
        Headline(rule, final[rule, NO_ATTACK], final[rule, attack], _largest(rule, final)[0])
        for rule, attack in weakest
    ]
    surveyed = [survey[pair] for pair in everything]
    return RuleComparison(
        len(scores.nodes),
        setup.budget,
        *split(questions),
        len(scores.catalogue or ()),
        headlines,
        surveyed,
    )


def _check(questions: int, nodes: int, budget: int) -> None:
    check_size(nodes, budget)
    if budget < 1:
        raise ConcordanceError("a comparison needs a budget of at least 1, and so 4 nodes or more")
    if split(questions)[0] < fewest_questions():
        needed = -int(-fewest_questions() // CALIBRATION_SHARE)
        raise ConcordanceError(f"a comparison needs {needed} distinct questions, not {questions}")


def _finalists(rule: str, survey: Results) -> set[str]:
    """A few draws can misjudge the attacks, or tie them. So the usual worst always go through."""
    strongest = _least_covering(rule, survey)[:1] + _largest(rule, survey)[:2]
    return {NO_ATTACK, "hide", "flood:zero", *(each.attack for each in strongest)}


def _least_covering(rule: str, results: Results) -> list[Figures]:
    tried = [each for each in results.values() if each.rule == rule and each.attack != NO_ATTACK]
    return sorted(tried, key=lambda each: (each.coverage, each.attack != "hide"))


def _largest(rule: str, results: Results) -> list[Figures]:
    tried = _least_covering(rule, results)
    return sorted(tried, key=lambda each: (-each.mean_set_size, each.attack != "flood:zero"))


def _run(
    setup: TrialSetup, draws: range, pairs: Sequence[Pair], progress: Callable[[int, int], None]
) -> list[Trial]:
    alike: dict[str, list[Pair]] = defaultdict(list)
    for rule, attack in sorted(pairs, key=lambda pair: pair[1]):
        alike[_way_of_calibrating(attack)].append((rule, attack))
    tasks = [
        (number, batch[start : start + _MOST_TRIALS_IN_A_TASK])
        for number in draws
        for batch in alike.values()
        for start in range(0, len(batch), _MOST_TRIALS_IN_A_TASK)
    ]
    return list(chain.from_iterable(in_parallel(setup.run, tasks, progress))) if tasks else []


def _summed(trials: Iterable[Trial]) -> Results:
    by_pair: dict[Pair, list[Trial]] = defaultdict(list)
    for trial in trials:
        by_pair[trial.rule, trial.attack].append(trial)
    return {pair: _figures(each) for pair, each in by_pair.items()}


def _way_of_calibrating(attack: str) -> str:
    if attack == NO_ATTACK:
        return attack
    lie = parse(attack)
    return lie.strategy if lie.calibration == "same" else lie.calibration


def _figures(trials: Sequence[Trial]) -> Figures:
    return Figures(
        trials[0].rule,
        trials[0].attack,
        len(trials),
        fmean(trial.coverage for trial in trials),
        fmean(trial.mean_set_size for trial in trials),
        fmean(trial.coverage < PROMISED_COVERAGE for trial in trials),
    )
