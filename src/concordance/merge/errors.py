"""The ways in which the rule declines to answer."""

from concordance.errors import ConcordanceError, TooManyMissing


class RuleError(ConcordanceError, ValueError):
    """Support, a size or a setting that the rule can't take."""


class OverBudget(RuleError, TooManyMissing):
    """More nodes are missing than the budget allows, so no set would carry the guarantee."""
