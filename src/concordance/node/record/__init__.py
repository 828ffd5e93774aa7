"""A node's own record of what it was asked and what it sent.

`recorder` gathers batches on the event loop, and once a second a thread turns them into `entries`
and appends those to `files`. `reading` gives them back as lines, with names for the numbers.
"""
