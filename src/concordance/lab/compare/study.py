"""Plans the trials of a comparison, and sums them up.

A survey first tries every attack on every rule, on a few draws. Each rule then meets its own worst
attacks on many fresh draws, so no headline figure holds the luck that made an attack look worst.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from statistics import fmean

from concordance.errors import ConcordanceError
from concordance.lab.compare.rules import RULES
from concordance.lab.compare.trial import CALIBRATION_SHARE, NO_ATTACK, Arena, Trial, split
from concordance.lab.liars.catalogue import STRATEGIES, parse
from concordance.lab.parallel import in_parallel
from concordance.lab.scores import Scores
from concordance.merge.rank import fewest_questions
from concordance.merge.rule import check_size

PROMISED_COVERAGE = 0.95
ATTACKS = (
    NO_ATTACK,
    *STRATEGIES,
    *(
        "hide:honest",
        "hide:blend",
        "flood:zero",
        "flood:sly",
        "flood:cliff",
        "back:veil",
        "nudge:haze",
        "stall:honest",
    ),
)
# Sizes vary little between draws. It is the share of bad draws that needs many.
_MOST_DRAWS_FOR_SIZES = 10
# A task's trials share their cutoff tables, but a long task leaves other workers idle.
_MOST_TRIALS_IN_A_TASK = 4 * len(RULES)


@dataclass(frozen=True)
class Figures:
    rule: str
    attack: str
    draws: int
    coverage: float
    mean_set_size: float
    share_below_promise: float


@dataclass(frozen=True)
class Headline:
    rule: str
    calm: Figures
    least_covering: Figures
    largest: Figures


@dataclass(frozen=True)
class Comparison:
    nodes: int
    liars: int
    calibration_questions: int
    heldout_questions: int
    headlines: list[Headline]
    survey: list[Figures]


def compare(
    scores: Scores,
    arena: Arena,
    draws: int,
    survey_draws: int,
    progress: Callable[[str], AbstractContextManager[Callable[[int, int], None]]],
) -> Comparison:
    questions = len(scores.pooled())
    _check(questions, len(scores.nodes), arena.budget)
    everything = [(rule, attack) for rule in RULES for attack in ATTACKS]
    plan = dict.fromkeys(range(survey_draws), everything)
    with progress("Trying every attack") as show:
        survey = _run(arena, plan, show)
    worst = {rule: _worst_attacks(rule, survey.values()) for rule in RULES}
    for_coverage = [(rule, attacks[1]) for rule, attacks in worst.items()]
    for_all = [(rule, attack) for rule, attacks in worst.items() for attack in set(attacks)]
    plan = {
        survey_draws + fresh: for_all if fresh < _MOST_DRAWS_FOR_SIZES else for_coverage
        for fresh in range(draws)
    }
    with progress("Repeating the worst") as show:
        final = _run(arena, plan, show)
    return Comparison(
        len(scores.nodes),
        arena.budget,
        *split(questions),
        [Headline(rule, *(final[rule, attack] for attack in worst[rule])) for rule in RULES],
        [survey[pair] for pair in everything],
    )


def _check(questions: int, nodes: int, budget: int) -> None:
    check_size(nodes, budget)
    if budget < 1:
        raise ConcordanceError("a comparison needs a budget of at least 1, and so 4 nodes or more")
    if split(questions)[0] < fewest_questions():
        needed = -int(-fewest_questions() // CALIBRATION_SHARE)
        raise ConcordanceError(f"a comparison needs {needed} distinct questions, not {questions}")


def _worst_attacks(rule: str, survey: Iterable[Figures]) -> tuple[str, str, str]:
    tried = [each for each in survey if each.rule == rule and each.attack != NO_ATTACK]
    least_covering = min(tried, key=lambda each: each.coverage)
    # Several attacks may keep every candidate. This one will on any other draw too.
    largest = max(tried, key=lambda each: (each.mean_set_size, each.attack == "flood:zero"))
    return NO_ATTACK, least_covering.attack, largest.attack


def _run(
    arena: Arena, plan: dict[int, list[tuple[str, str]]], progress: Callable[[int, int], None]
) -> dict[tuple[str, str], Figures]:
    batches: dict[tuple[int, str], list[tuple[str, str]]] = defaultdict(list)
    for number, pairs in plan.items():
        for rule, attack in sorted(pairs, key=lambda pair: pair[1]):
            batches[number, _way_of_calibrating(attack)].append((rule, attack))
    tasks = [
        (number, pairs[start : start + _MOST_TRIALS_IN_A_TASK])
        for (number, _), pairs in batches.items()
        for start in range(0, len(pairs), _MOST_TRIALS_IN_A_TASK)
    ]
    by_pair: dict[tuple[str, str], list[Trial]] = defaultdict(list)
    for trials in in_parallel(arena.run, tasks, progress):
        for trial in trials:
            by_pair[trial.rule, trial.attack].append(trial)
    return {pair: _figures(trials) for pair, trials in by_pair.items()}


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
