"""The ways in which the rule declines to answer."""

from concordance.errors import ConcordanceError


class RuleError(ConcordanceError, ValueError):
    """Support, a size or a setting that the rule can't take."""
