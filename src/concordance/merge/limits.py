"""The sizes that the rule serves."""

from concordance.merge import _kernel
from concordance.merge.errors import OverBudget, RuleError

MAX_NODES = 1024
MAX_QUESTIONS = 65_535  # the kernel counts questions in 16 bits
MAX_SCORES = 26_000_000  # nodes times questions; a build needs about 30 bytes for each
MAX_TABLE_BYTES = 1_200_000_000  # a hub holds two tables while it changes epoch


def table_entries(nodes: int, budget: int) -> int | None:
    """Returns how many cutoffs the table holds, or None if it doesn't fit."""
    size = _kernel.measure(nodes, budget)
    return size[0] if size and size[1] <= MAX_TABLE_BYTES else None


def default_budget(nodes: int) -> int:
    """A fifth of the nodes, rounded down."""
    return nodes // 5


def slack_of(budget: int) -> int:
    """How many missing nodes are an ordinary day: 3/8 of the budget, with a half rounded up."""
    return (3 * budget + 4) // 8


def check_missing(missing: int, budget: int) -> None:
    """Raises `OverBudget` if more nodes are missing than the budget."""
    if missing > budget:
        raise OverBudget(f"{missing} nodes are missing, and the budget is {budget}")


def check_size(nodes: int, budget: int, questions: int = 0) -> None:
    """Refuses a size that the rule can't serve, before any memory is spent on it."""
    if budget < 0:
        raise RuleError(f"the budget can't be negative, and is {budget}")
    if nodes <= 3 * budget:
        raise RuleError(f"a budget of {budget} needs at least {3 * budget + 1} nodes, not {nodes}")
    if nodes > MAX_NODES:
        raise RuleError(f"{nodes} nodes are over the limit of {MAX_NODES}")
    if questions > MAX_QUESTIONS:
        raise RuleError(f"{questions} calibration questions are over the limit of {MAX_QUESTIONS}")
    if nodes * questions > MAX_SCORES:
        raise RuleError(
            f"{nodes} nodes can calibrate on at most {MAX_SCORES // nodes} questions, "
            f"not {questions}"
        )
