"""Nodes shuffle, repeat, spoil and misnumber their replies. Only each one's first may count."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace

import msgspec

from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.patience import Patience
from concordance.wire.messages import Decline, Question, Reply

NAMES, BUDGET = [f"node-{seat}" for seat in range(10)], 2


async def trial(seed, counts):
    dice, loop, first, ids = random.Random(seed), asyncio.get_running_loop(), {}, {}
    bad = set(dice.sample(NAMES, dice.choice([2, 2, 3, 7])))

    def deliver(name, messages):
        for each in messages:
            if each.id in ids.values():
                first.setdefault((name, each.id), each)
        links.on_messages(name, messages)

    def response(name, id):
        good = Reply(id, name not in bad or dice.random() < 0.3, bytes([0, 0, dice.randrange(160)]))
        wrong = [Decline(id, "failed"), Reply(id, True, b"?"), Reply(id + 3, True, bytes(3))]
        return dice.choice(wrong) if name in bad and dice.random() < 0.3 else good

    def link(name):
        def send_now(message):
            asked = msgspec.msgpack.decode(message.questions, type=list[Question])
            ids.update({each.text: each.id for each in asked})
            copies = [0, 1, 1, 2] if name in bad else [1]
            sent = [response(name, e.id) for e in asked for _ in range(dice.choice(copies))]
            if dice.random() < 0.3:
                dice.shuffle(sent)
            cut = dice.randint(0, len(sent))
            for part in sent[:cut], sent[cut:]:
                loop.call_later(
                    dice.random() * (0.06 if name in bad else 0.003), deliver, name, part
                )

        channel = SimpleNamespace(send_now=send_now, allow=lambda *_: None)
        return SimpleNamespace(channel=channel, runs_plugin=False)

    present = {name: link(name) for name in NAMES}
    fanout = Fanout(links := SimpleNamespace(present=lambda _: present, quarantined=()))
    panel = Panel(1, NAMES, [""] * 10, BUDGET, 80, slack=1, has_useful_bound=seed % 2 == 0)
    panel.patience = Patience(lambda *_: dice.randint(1, 9), 3)
    for wave in range(4):
        texts = [f"{wave} {at}" for at in range(dice.randint(1, 12))]
        outcomes = await asyncio.gather(*(fanout.ask(panel, e, [*"abcdefghi"]) for e in texts))
        for text, outcome in zip(texts, outcomes, strict=True):
            pairs = zip(NAMES, outcome.counted, strict=True)
            used = [(first[name, ids[text]], reply) for name, reply in pairs if reply is not None]
            assert all(sent.support == reply != b"?" for sent, reply in used), seed
            if outcome.answerable:
                assert len(used) >= 8 and sum(sent.confirmed for sent, _ in used) >= 5, seed
            else:
                assert len(bad) > BUDGET, seed
            counts["answered" if outcome.answerable else "refused"] += 1


async def main():
    counts = Counter()
    for start in range(0, 600, 15):
        await asyncio.gather(*(trial(seed, counts) for seed in range(start, start + 15)))
    print(dict(counts))


asyncio.run(main())
