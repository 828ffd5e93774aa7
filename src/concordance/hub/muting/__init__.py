"""Muting: leaving some nodes' scores out, to keep sets small and quick while others lie.

Every muting is paid for in advance, with a rank low enough to keep coverage whoever is muted
(`merge.rank.paid_rank`). So a hub needs no secret and no proof of guilt. It replays a fair sample
of its recent questions with its suspects muted, and moves to that muting if callers would clearly
have been better off. Muting exactly the liars costs the same whatever they send, so they can keep
only as much harm as that muting would do.
"""
