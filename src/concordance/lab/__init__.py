"""Synthetic data, scripted liars, rival rules, local clusters, load and fault checks."""
