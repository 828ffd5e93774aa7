"""The `concordance` command."""
