"""The root of every error that is meant for a user."""


class ConcordanceError(Exception):
    """A failure with a cause that the user can act on. The message is one clear line."""


class TooManyMissing(ConcordanceError):
    """More nodes are missing than the budget allows, so no set would carry the guarantee."""
