"""A node's own record of what it was asked and what it sent.

`recorder` encodes `entries` on the event loop, and appends them to `files` before any score
leaves. `reading` gives them back as lines, with names for the numbers.
"""
