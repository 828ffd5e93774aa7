"""Runs the majority protocol of `epoch/` on a real disk, network and clock."""
