"""Scripted liars: simulated hospitals that send false scores, offline or to a test cluster."""
