"""A node's own record of what it was asked and what it sent.

`recorder` encodes `entries` on the event loop, and once a second its thread appends them to
`files`. `reading` gives them back as lines, with names for the numbers.
"""
