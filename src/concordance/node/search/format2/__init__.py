"""Serves the snapshots of format 2, with the scores and fingerprints that version 0.1.0 gave."""
