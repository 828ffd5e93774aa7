"""Seeded clinical-like workloads. The words are medical; the links between them are invented."""
