"""Keeping sets small: the choice of power, and of the nodes to mute."""
