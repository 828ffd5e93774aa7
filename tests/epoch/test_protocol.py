"""Histories of the bare protocol that are too long for the explorer to reach."""

import pytest

from concordance.epoch.protocol import Replica
from concordance.epoch.state import Entry, State
from tests.epoch.explorer import activation_of

RECORD = Entry(1, b"record")


class Replicas(dict):
    def __init__(self, names):
        self.names, self.starts = list(names), 0
        for name in names:
            self.wipe(name)
        for name in names:
            self.ask(name, names)

    def wipe(self, name):
        self.starts += 1
        self[name] = Replica(name, self.names, f"run {self.starts}", State())

    def ask(self, asker, others):
        for other in others:
            ask = self[asker].ask()
            self[other].receive(asker, ask)
            self[asker].receive(other, self[other].reply(ask, has_record=True))

    def save(self, proposer, voters):
        self[proposer].reserve()
        self.ask(proposer, voters)
        self[proposer].write(RECORD)
        self.ask(proposer, voters)
        assert self[proposer].saved == RECORD


def test_p3_a_slow_recovery_is_not_overtaken_by_two_quick_losses():
    """C hears A and B each while it is empty, though never more than two of five are lost."""
    hubs = Replicas("ABCDE")
    hubs.save("A", "ABC")
    hubs.wipe("C")
    hubs.wipe("A")
    hubs.ask("C", "ADE")
    hubs.ask("A", "CDEB")
    while not hubs["A"].voting:
        hubs.ask("A", sorted(hubs["A"].unheard))
    hubs.wipe("B")
    hubs.ask("C", "B")
    assert hubs["C"].state.written == RECORD


def test_a_record_needs_its_number_reserved_and_an_activation_needs_its_record_saved():
    hubs = Replicas("ABC")
    hubs["A"].reserve()
    hubs.ask("A", "A")
    with pytest.raises(ValueError, match="not reserved"):
        hubs["A"].write(RECORD)
    hubs.ask("A", "B")
    hubs["A"].write(RECORD)
    hubs.ask("A", "A")
    with pytest.raises(ValueError, match="not known to be saved"):
        hubs["A"].activate(activation_of(RECORD))


def test_p3_a_replica_without_the_contents_does_not_vote_a_record_saved():
    hubs = Replicas("ABC")
    hubs["A"].reserve()
    hubs.ask("A", "AB")
    hubs["A"].write(RECORD)
    hubs.ask("A", "A")
    hubs["B"].receive("A", hubs["A"].ask())
    hubs["A"].receive("B", hubs["B"].reply(hubs["A"].ask(), has_record=False))
    assert hubs["A"].saved == Entry()
