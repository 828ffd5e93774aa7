"""What a `Rig` uses here, in place of its relays and its preloaded library."""

from collections import Counter

from tests.simulation.machine.scheduler import world


class Network:
    def __init__(self, cluster, stack):
        stack.callback(world.cuts.clear)

    def cut(self, cuts):
        world.cuts += Counter(cuts)

    def heal(self, cuts):
        world.cuts -= Counter(cuts)


class Clocks:
    def __init__(self, cluster):
        pass

    def shift(self, name, shift_s):
        world.host(name).shift_s = shift_s
