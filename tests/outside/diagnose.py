"""Usage: diagnose.py RUN. For a record that record.py made: when the sender
ran late, which calls timed out, how long before a kill each summary that was lost was made, and
coverage by group.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import msgspec


class Kept(msgspec.Struct):
    text: str


class Answer(msgspec.Struct):
    answer_id: str
    epoch: int
    answers: list[Kept]


class Call(msgspec.Struct):
    index: int = -1
    due: float = 0
    sent: float = 0
    done: float = 0
    hub: str = ""
    listed: bool = False
    error: list[str] = []
    answer: Answer | None = None


run = Path(sys.argv[1])
events = msgspec.json.decode((run / "events.json").read_bytes())
heldout = [json.loads(line) for line in (run / "workload/heldout.jsonl").read_text().splitlines()]
episodes = [(event["at"], event["name"]) for event in events if event["kind"] == "episode"]
pauses = [
    e for e in events if e["kind"] == "fault" and e["cause"] == "paused" and "hub" in e["name"]
]
kills = [
    (e["at"], e["names"]) for e in events if e["kind"] == "signal" and e["signal"] == "SIGKILL"
]
held = {each["answer_id"] for e in events if e["kind"] == "summaries" for each in e["found"]}
lies = [(e["at"], e["lie"]) for e in events if e["kind"] == "phase"]
lags, timeouts, lost, groups = Counter(), Counter(), defaultdict(list), defaultdict(dict)
for line in (run / "calls.jsonl").open("rb"):
    if (call := msgspec.json.decode(line, type=Call)).index < 0:
        continue
    episode = max([(0, "start")] + [each for each in episodes if each[0] <= call.sent])[1]
    lags[episode] = max(lags[episode], round(call.sent - call.due, 1))
    if "TimeoutError" in call.error:
        paused = [
            p["at"] - p["since"]
            for p in pauses
            if p["name"] == call.hub and p["since"] - 1 < call.sent < p["at"]
        ]
        timeouts[episode, f"its hub was paused for {max(paused, default=0):.0f} s"] += 1
    if answer := call.answer:
        if answer.answer_id not in held:
            made = int(answer.answer_id.split("-")[2], 16) / 1000 - events[0]["clock_s"]
            lost[episode].append(
                min(at for at, names in kills if answer.answer_id[:5] in names and at > made - 0.2)
                - made
            )
        if call.index < 6000:
            asked, lie = heldout[call.index], max(each for each in lies if each[0] <= call.sent)[1]
            covered = asked["answer"] in [each.text for each in answer.answers]
            groups[lie, asked["group"]].setdefault(call.index, covered)
print("the sender's longest lag, s:", {name: lag for name, lag in lags.items() if lag > 0.5})
print("timeouts:", dict(timeouts))
print(
    "lost summaries, and the longest before a kill, s:",
    {k: (len(v), round(max(v), 2)) for k, v in lost.items()},
)
print(
    "coverage:",
    {k: f"{sum(v.values()) / len(v):.1%} of {len(v)}" for k, v in sorted(groups.items())},
)
