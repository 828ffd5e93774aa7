"""The sizes that the rule serves."""

from math import comb

from concordance.merge.errors import RuleError

MAX_NODES = 1024
MAX_QUESTIONS = 65_535  # the kernel counts questions in 16 bits
MAX_TABLE_BUDGET = 15
MAX_TABLE_CUTOFFS = 470_000_000  # 48 nodes with budget 8, at two bytes a cutoff


def count_cutoffs(nodes: int, budget: int) -> int:
    return sum(comb(nodes, left_out) for left_out in range(budget + 1))


def table_fits(nodes: int, budget: int) -> bool:
    return budget <= MAX_TABLE_BUDGET and count_cutoffs(nodes, budget) <= MAX_TABLE_CUTOFFS


def check_size(nodes: int, budget: int) -> None:
    """Refuses a consortium that the rule can't serve, before any memory is spent on it."""
    if budget < 0:
        raise RuleError(f"the budget can't be negative, and is {budget}")
    if nodes <= 3 * budget:
        raise RuleError(f"a budget of {budget} needs at least {3 * budget + 1} nodes, not {nodes}")
    if nodes > MAX_NODES:
        raise RuleError(f"{nodes} nodes are over the limit of {MAX_NODES}")
    if not table_fits(nodes, budget):
        raise RuleError(
            f"{nodes} nodes with budget {budget} need a table of more than "
            f"{MAX_TABLE_CUTOFFS:,} cutoffs, which is the limit"
        )


def check_questions(questions: int, rank: int) -> None:
    if questions > MAX_QUESTIONS:
        raise RuleError(f"{questions} calibration questions are over the limit of {MAX_QUESTIONS}")
    if not 1 <= rank <= questions:
        raise RuleError(f"the rank must be from 1 to the {questions} questions, not {rank}")
