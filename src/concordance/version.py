"""The version of this release, and of the first."""

__version__ = "0.8.0"
FIRST_VERSION = "0.1.0"  # what it stored still opens, but its hubs and nodes can't link to these
