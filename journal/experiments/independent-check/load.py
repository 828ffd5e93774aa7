"""Ask 300 questions a second, open loop, and record every call. Stops when stdin closes."""

import asyncio
import json
import random
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from concordance import AsyncClient, Client

RATE_PER_S = 300
TRACE_EVERY = 10
WAYS = ["async"] * 3 + ["sync"] + ["plain"] * 3 + ["min_epoch"] * 2


class Load:
    def __init__(self, folder, out):
        path = folder / "cluster/client.toml"
        self.profile = tomllib.loads(path.read_text())
        self.library, self.blocking = AsyncClient.from_profile(path), Client.from_profile(path)
        self.threads = ThreadPoolExecutor(400)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=30)
        )
        self.out, self.highest = out, 0

    async def by_http(self, call, body):
        if call["way"] == "min_epoch":
            body["min_epoch"] = call["min_epoch"] = self.highest
        token = self.profile["admin_token" if body["trace"] else "token"]
        async with self.session.post(
            self.profile["hubs"][int(call["hub"][-1])] + "/v1/answers",
            json=body,
            headers={"Authorization": f"Bearer {token}"},
        ) as reply:
            call["status"] = reply.status
            call["answer" if reply.status == 200 else "problem"] = json.loads(await reply.read())

    async def by_library(self, call, body):
        if call["way"] == "async":
            answer = await self.library.ask(**body)
        else:
            loop = asyncio.get_running_loop()
            answer = await loop.run_in_executor(self.threads, lambda: self.blocking.ask(**body))
        call["answer"] = msgspec.to_builtins(answer)

    async def ask(self, call, body):
        call["sent"] = time.monotonic()
        try:
            await (self.by_http if "hub" in call else self.by_library)(call, body)
        except Exception as error:  # Whatever a caller would see is part of the record.
            call["error"] = [kind.__name__ for kind in type(error).__mro__[:-3]]
            call["detail"] = str(error)[:200]
        call["done"] = time.monotonic()
        if "answer" in call:
            self.highest = max(self.highest, call["answer"]["epoch"])
        self.out.write(msgspec.json.encode(call) + b"\n")


async def offer(folder, seed, questions, out):
    load, dice, pending = Load(folder, out), random.Random(seed), set()
    stop = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    due, count = time.monotonic(), 0
    while not stop.done():
        due += dice.expovariate(RATE_PER_S)
        if due > time.monotonic():
            await asyncio.sleep(due - time.monotonic())
        index = count % len(questions)
        count += 1
        call = {"index": index, "due": due, "way": dice.choice(WAYS)}
        if call["way"] in ("plain", "min_epoch"):
            call["hub"] = f"hub-{dice.randrange(3)}"
        candidates = questions[index]["candidates"]
        body = {
            "question": questions[index]["question"],
            "candidates": dice.sample(candidates, len(candidates)),
            "trace": index % TRACE_EVERY == 0,
        }
        task = asyncio.create_task(load.ask(call, body))
        pending.add(task)
        task.add_done_callback(pending.discard)
    await asyncio.gather(*pending)
    await load.session.close()


if __name__ == "__main__":
    run = Path(sys.argv[1])
    lines = (run / "workload/heldout.jsonl").read_text().splitlines()
    with (run / "calls.jsonl").open("wb") as calls:
        uvloop.run(offer(run, int(sys.argv[2]), [json.loads(line) for line in lines], calls))
