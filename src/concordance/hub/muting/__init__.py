"""Keeping sets small while nodes lie or are missing: the ramp, and leaving some nodes out.

Every ramp and muting is paid for in advance, with a rank low enough to keep coverage whatever
is chosen (`merge.rank.paid_rank`). So a hub needs no secret and no proof of guilt, and a mistake
costs only size.
"""
