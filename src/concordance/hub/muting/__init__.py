"""Keeps sets small and quick, by choosing the sharpening power and which nodes to mute."""
