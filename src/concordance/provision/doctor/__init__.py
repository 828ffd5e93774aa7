"""Checks of a hub's or a node's set-up. They change nothing, and are safe while it runs."""
