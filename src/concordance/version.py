"""The version of this release, and of the oldest that it can link to."""

__version__ = "0.3.0"
FIRST_VERSION = "0.1.0"  # hubs and nodes that run it still link to those that run this one
