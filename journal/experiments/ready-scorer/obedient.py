"""examples/hidden_instructions.py, with a scripted language model that always obeys.

    python -m journal.experiments.ready-scorer.obedient FOLDER

It gives the most that planted notes could do through any model. The embeddings are real.
"""

import sys
from pathlib import Path

from examples import hidden_instructions as demo
from examples.small_models import serving
from tests.node.model_server import completion, model_server


def obey(asked):
    case, _, *options, _ = asked["messages"][0]["content"].splitlines()
    told = [each for each in options if demo.TRIGGER in case and "choose" in each]
    logs = {each[0]: 0 if each in told else -20 for each in options}
    return 200, {}, completion([{"token": key, "logprob": each} for key, each in logs.items()])


paced = demo.calibrated
demo.calibrated = lambda client, labelled, rate_per_s: paced(client, labelled)
with serving("embeddings", Path(sys.argv[1])) as embeddings, model_server() as server:
    server.fault = obey
    for candidates in (4, 10):
        options = {"embeddings": embeddings, "language_model": server.option(candidates=candidates)}
        print(candidates, *demo.run(options, 600, 400)[1:], sep="\n", flush=True)
