"""Usage: load.py FOLDER SEED MODE. Ask questions, open loop, and record every call.

It also tries the tokens that the run revokes, most often the one last named on stdin, and questions
that identify a patient or that no cases stand for. It stops when stdin closes.
"""

import asyncio
import contextlib
import json
import os
import random
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import uvloop
import workload

from concordance import AsyncClient, Client

RATE_PER_S = int(os.environ.get("RATE", 300))
TOKEN_TRIES_PER_S = 30
SLIPS_PER_S = 3
UNPROVEN_PER_S = 3
UNPROVEN = {
    "short": {"question": "fever and cough"},
    "findings": {"findings": [{"text": f"pain in joint {n}"} for n in range(12)]},
    "unread": {"question": "Fever. " + "Kein Husten und keine Schmerzen im Bauch oder Kopf. " * 3},
}
SLIPS = {
    "name": "Mrs Okafor",
    "birth date": "born on 3 April 1961",
    "record number": "MRN 4417702",
    "national id": "SSN 999945397",
    "phone number": "Tel: 020 7946 0958",
    "email address": "ada@example.org",
    "street address": "12 Mill Road",
}
TRACE_EVERY = 10
RARE_SHARE = 0.1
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
        self.tokens = json.loads((folder / "tokens.json").read_text())
        self.newest = next(iter(self.tokens))

    def request(self, hub, path, token, body=None):
        url = self.profile["hubs"][int(hub[-1])] + path
        headers = {"Authorization": f"Bearer {token}"}
        return self.session.request("POST" if body else "GET", url, json=body, headers=headers)

    def follow_stdin(self):
        for line in sys.stdin:
            self.newest = line.strip()

    async def try_token(self, call, body):
        call["sent"], call["status"] = time.monotonic(), 0
        path, token = "/v1/answers" if body else "/v1/tokens", self.tokens[call["token"]]
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.request(call["hub"], path, token, body) as reply:
                call["status"] = reply.status
                if reply.status in (409, 429):
                    call["reply"] = await reply.text()
        call["done"] = time.monotonic()
        self.out.write(msgspec.json.encode(call) + b"\n")

    async def slip(self, hub, asked, dice):
        """Ask with an identifier, in the question or in its list."""
        call = {"slip": dice.choice(list(SLIPS)), "hub": hub, "status": 0, "reply": ""}
        body = {key: asked[key] for key in ("question", "candidates")}
        if dice.random() < 0.25:
            body["candidates"] = [*body["candidates"][1:], SLIPS[call["slip"]]]
        else:
            body["question"] += f" {SLIPS[call['slip']]}."
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.request(hub, "/v1/answers", self.profile["token"], body) as reply:
                call["reply"], call["status"] = await reply.text(), reply.status
        self.out.write(msgspec.json.encode(call) + b"\n")

    async def ask_unproven(self, call, candidates):
        body = UNPROVEN[call["unproven"]] | {"accept_unproven": call["accepts"]}
        body["candidates"] = candidates
        call |= {"sent": time.monotonic(), "status": 0, "reply": {}}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.request(
                call["hub"], "/v1/answers", self.profile["token"], body
            ) as reply:
                call["reply"], call["status"] = json.loads(await reply.read()), reply.status
        call["done"] = time.monotonic()
        self.out.write(msgspec.json.encode(call) + b"\n")

    async def fetch_entry(self, call):
        """Copy the audit entry now, so that it outlives the disk of the hub that answered."""
        name, token = call["answer"]["answer_id"], self.profile["admin_token"]
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.request(name[:5], f"/v1/answers/{name}", token) as reply:
                if reply.status == 200:
                    call["entry"] = json.loads(await reply.read())

    async def by_http(self, call, body):
        if call["way"] == "min_epoch":
            body["min_epoch"] = call["min_epoch"] = self.highest
        token = self.profile["admin_token" if body["trace"] else "token"]
        async with self.request(call["hub"], "/v1/answers", token, body) as reply:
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
            if body["trace"] and call["index"] % (4 * TRACE_EVERY) == 0:
                await self.fetch_entry(call)
        self.out.write(msgspec.json.encode(call) + b"\n")


async def offer(folder, seed, mode, out):
    load, dice, pending = Load(folder, out), random.Random(seed), set()
    questions = workload.read(folder / "workload/heldout.jsonl")
    stop = asyncio.ensure_future(asyncio.to_thread(load.follow_stdin))
    due, count = time.monotonic(), 0
    ordinary = len(questions) if mode == "general" else workload.ORDINARY
    rates = {"question": RATE_PER_S, "token": TOKEN_TRIES_PER_S, "slip": SLIPS_PER_S}
    rates["unproven"] = UNPROVEN_PER_S * ("upgrade" not in mode and mode != "general")
    while not stop.done():
        due += dice.expovariate(sum(rates.values()))
        if due > time.monotonic():
            await asyncio.sleep(due - time.monotonic())
        hub = f"hub-{dice.randrange(len(load.profile['hubs']))}"
        [kind] = dice.choices(list(rates), list(rates.values()))
        if kind == "slip":
            work = load.slip(hub, dice.choice(questions), random.Random(dice.random()))
        elif kind == "unproven":
            call = {kind: dice.choice(list(UNPROVEN)), "hub": hub, "accepts": dice.random() < 0.5}
            work = load.ask_unproven(call, dice.choice(questions)["candidates"])
        elif kind == "token":
            token = dice.choice([load.newest, dice.choice(list(load.tokens))])
            body = dice.choice([None, {k: questions[0][k] for k in ("question", "candidates")}])
            work = load.try_token({"token": token, "hub": hub, "admin": body is None}, body)
        else:
            if "open" in mode and dice.random() < RARE_SHARE:
                index = dice.randrange(workload.ORDINARY, len(questions))
            else:
                index, count = count % ordinary, count + 1
            call = {"index": index, "due": due, "way": dice.choice(WAYS)}
            call["listed"] = "lists" in mode or ("open" in mode and dice.random() < 0.25)
            if call["way"] in ("plain", "min_epoch"):
                call["hub"] = hub
            body = {"question": questions[index]["question"], "trace": index % TRACE_EVERY == 0}
            if call["way"] == "plain":
                body["details"] = call["details"] = True
            if call["listed"]:
                candidates = questions[index]["candidates"]
                body["candidates"] = dice.sample(candidates, len(candidates))
            work = load.ask(call, body)
        task = asyncio.create_task(work)
        pending.add(task)
        task.add_done_callback(pending.discard)
    await asyncio.gather(*pending)
    await load.session.close()


if __name__ == "__main__":
    run = Path(sys.argv[1])
    with (run / "calls.jsonl").open("ab") as calls:
        uvloop.run(offer(run, int(sys.argv[2]), sys.argv[3], calls))
