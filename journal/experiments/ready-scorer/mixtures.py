"""Blends in which a model that doesn't know the names does less harm. It runs as blends.py does."""

import sys
from pathlib import Path

import numpy as np
from blends import gathered, sizes


def normal(logs):
    logs = logs - logs.max(axis=2, keepdims=True)
    return logs - np.log(np.exp(logs).sum(axis=2, keepdims=True))


def blends(data):
    name, found, _, joined = np.moveaxis(data["parts"][:32], 2, 0)
    words, known = normal(data["logs"][:32]), found.any(axis=2)[:, None]
    like, named = (data["whole"] @ each.swapaxes(1, 2) for each in (joined, name))
    mean = (like * known).sum(axis=2, keepdims=True) / (known.sum(axis=2, keepdims=True) + 0.01)
    for power in (1, 0.5):
        yield f"search to the power {power}", power * words
        yield "  times the model", power * words + 20 * like
        yield "  times a tenth of the model", power * words + 2 * like
        yield "  times what notes add to the name", power * words + 5 * (like - named)
        yield "  times the model, if known", power * words + 5 * known * (like - mean.astype("f4"))
    yield "search plus model", np.logaddexp(words, normal(20 * like))
    yield "search plus product", np.logaddexp(words, normal(words / 2 + 20 * like))
    above = np.maximum(like - np.quantile(like, 0.9, axis=2, keepdims=True), 0)
    yield "times the model's best tenth", words + 20 * above
    said = data["asked"][:, 0] @ joined.swapaxes(1, 2)
    for sharpness in (10, 20, 30):
        for share in (0.5, 0.2, 0.05, 0.01):
            model = normal(sharpness * said) + float(np.log(share / (1 - share)))
            yield (
                f"nothing denied, sharpness {sharpness}, share {share}",
                np.logaddexp(words, model),
            )


if __name__ == "__main__":
    data = gathered(Path(sys.argv[1]), int(sys.argv[2]))
    for label, logs in blends(data):
        print(label, sizes(data, logs), sep=" | ", flush=True)
