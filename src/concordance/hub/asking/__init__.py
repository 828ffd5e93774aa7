"""Asking the nodes a question, and turning their replies into a set or a refusal."""
