"""Measuring coverage and set size on labelled questions, through a running cluster."""
