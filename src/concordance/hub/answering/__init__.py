"""Turning a question into a set, recording it, and watching that sets stay sound."""
