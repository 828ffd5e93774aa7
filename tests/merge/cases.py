"""Seeded calibrations of several awkward kinds."""

KINDS = ("uniform", "ties", "sparse", "extremes", "realistic", "copies", "crowded")


def support_of(kind, dice, nodes, columns):
    shape = (nodes, columns)
    match kind:
        case "uniform":
            return dice.integers(0, 1025, shape)
        case "ties":
            return dice.integers(0, 3, shape)
        case "sparse":
            return dice.integers(0, 1025, shape) * (dice.random(shape) < 0.4)
        case "extremes":
            return 1024 * (dice.random(shape) < dice.random(columns))
        case "realistic":
            strength = dice.uniform(0.3, 1, (nodes, 1)) * dice.beta(2, 1, columns)
            return (1024 * strength * dice.beta(0.6, 0.8, shape)).astype(int)
        case "crowded":
            levels = dice.normal(4, 3, columns) + dice.normal(2, 2, shape)
            return 256 * levels.clip(0, 4).astype(int)
        case "copies":
            return dice.integers(0, 1025, (3, columns))[dice.integers(0, 3, nodes)]


def some_nodes(dice, nodes, most):
    return dice.permutation(nodes)[: dice.integers(0, most + 1)].tolist()
