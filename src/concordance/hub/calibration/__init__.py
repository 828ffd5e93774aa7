"""Calibration: from labelled questions, through the live path, to a saved epoch."""
