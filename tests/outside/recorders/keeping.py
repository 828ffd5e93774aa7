"""Usage: keeping.py SEED [HOSPITALS [RATE [RECORD_FOLDER]]]

Three replicas and two answering-only hubs, with liars and stalled nodes. Callers ask, confirm,
correct, erase, send late copies, and try revoked tokens and barred clinicians, while hubs are
killed, stopped, paused, cut off, wiped and rolled back. It then checks the record, and exits with 1
if a promise was broken.
"""

import asyncio
import bisect
import http.server
import json
import random
import signal
import string
import sys
import threading
import time
import traceback
import warnings
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import aiohttp
import jwt
import uvloop
from consortium import Consortium, command, now, read
from cryptography.hazmat.primitives.asymmetric import ec

SEED, HOSPITALS, RATE = map(int, sys.argv[1:4] + ["0", "40", "300"][len(sys.argv[1:4]) :])
OUT = Path(sys.argv[4]) if len(sys.argv) > 4 else None
BUDGET, CASES = HOSPITALS // 5, 800
EDITS_PER_S, TRIES_PER_S = 15, 40
KILL_LOSS_S = 1  # The documents give every replica a summary about 0.1 s after its answer.
warnings.filterwarnings("ignore", module="__main__")
KEY = ec.generate_private_key(ec.SECP256R1())


class Provider(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        key = jwt.algorithms.ECAlgorithm.to_jwk(KEY.public_key(), as_dict=True)
        data = json.dumps({"keys": [{**key, "kid": "k", "alg": "ES256"}]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass


class Load:
    """Open-loop plain HTTP to every hub, with no retry and no `min_epoch`."""

    def __init__(self, rig):
        self.rig, self.dice, self.running, self.editing = rig, random.Random(SEED), True, True
        self.questions = read(rig.workload / "heldout.jsonl")
        self.names = [each["text"] for each in read(rig.workload / "catalogue.jsonl")]
        self.asks, self.edits, self.tries, self.sampled, self.edited = [], [], [], [], []
        self.written, self.copies = [], []
        self.tokens, self.recent, self.busy, self.answered = {}, [], set(), []

    async def send(self, call, method, path, token, body=None):
        url, headers = self.rig.urls[call["hub"]] + path, {"Authorization": f"Bearer {token}"}
        call["sent"], call["status"], reply = now(), 0, {}
        try:
            for _ in range(2):
                options = {"json": body, "headers": headers, "allow_redirects": False}
                async with self.session.request(method, url, **options) as response:
                    reply, call["status"] = json.loads(await response.read()), response.status
                    if response.status != 307:
                        break
                    url = call["via"] = response.headers["Location"]
        except (aiohttp.ClientError, TimeoutError) as error:
            call["status"], reply = 0, {"code": type(error).__name__}
        call["done"] = now()
        if call["status"] != 200:
            call["code"], call["detail"] = reply.get("code"), reply.get("detail", "")[:160]
        return reply

    async def ask(self, hub, index):
        asked = self.questions[index % len(self.questions)]
        mark = "zq" + "".join(self.dice.choices(string.ascii_lowercase, k=10))
        call = {"hub": hub, "index": index % len(self.questions), "mark": mark}
        body = {"question": f"{asked['question']} {mark}"}
        reply = await self.send(call, "POST", "/v1/answers", self.rig.profile["token"], body)
        if call["status"] == 200:
            keys = ("answer_id", "epoch", "sampled", "missing", "muted", "liars_tolerated")
            call |= {key: reply[key] for key in keys}
            call["set"] = [each["text"] for each in reply["answers"]]
            call["covered"] = asked["answer"] in call["set"]
            self.answered.append(call)
            if call["sampled"]:
                self.sampled.append(call)
        self.asks.append(call)

    async def edit(self, hub):
        """One answer has one edit in flight at most, so its edits have a definite order."""
        pools = [self.sampled[:-20], self.edited[-40:], self.answered[-2000:-300]]
        [pool] = self.dice.choices(pools, [4, 5, 1])
        if not pool or (answer := self.dice.choice(pool))["answer_id"] in self.busy:
            return
        self.busy.add(name := answer["answer_id"])
        call, token = {"hub": hub, "answer_id": name}, self.rig.profile["token"]
        if answer.get("edited") and self.dice.random() < 0.25:
            call["diagnosis"] = None
            reply = await self.send(call, "DELETE", f"/v1/confirmations/{name}", token)
        else:
            asked = self.questions[answer["index"]]
            call["diagnosis"] = (
                self.dice.choice(self.names) if answer.get("edited") else asked["answer"]
            )
            body = {"answer_id": name, "question": f"{asked['question']} {answer['mark']}"}
            body["answer"] = call["diagnosis"]
            path, reply = "/v1/confirmations", {}
            if answer.get("edited") or self.dice.random() < 0.5:  # a first one needs no revision
                reply = await self.send(call, "POST", "/v1/confirmation-revisions", token)
                path += (
                    f"?revision={reply.get('revision')}&request=edit-{self.dice.getrandbits(64)}"
                )
            if not reply.get("code"):
                reply = await self.send(call, "POST", path, token, body)
                if call["status"] != 429:  # A copy of that would be a new write, and no late one.
                    self.written.append((path, body))
            if call["status"] == 200:
                truth = [call["diagnosis"] in answer["set"], answer["sampled"]]
                call["true_reply"] = [reply["covered"], reply["sampled"]] == truth
        call["remark"] = reply.get("remark")
        if not answer.get("edited"):
            answer["edited"] = True
            self.edited.append(answer)
        self.edits.append(call)
        self.busy.discard(name)
        if self.written and self.dice.random() < 0.3:
            await self.send_late_copy(*self.dice.choice(self.written[-60:]))

    async def send_late_copy(self, path, body):
        """It is no edit, so the checks fail if it ever replaces a later one."""
        call = {"hub": self.dice.choice(list(self.rig.urls))}
        await self.send(call, "POST", path, self.rig.profile["token"], body)
        self.copies.append(call)

    async def try_token(self, hub):
        name = self.dice.choice(self.dice.choice([self.recent[-2:], list(self.tokens)]) or ["t0"])
        call = {"hub": hub, "name": name, "admin": "/" not in name and self.dice.random() < 0.5}
        if call["admin"]:
            await self.send(call, "GET", "/v1/tokens", self.tokens[name])
        else:
            body = {"question": self.questions[0]["question"]}
            await self.send(call, "POST", "/v1/answers", self.tokens[name], body)
        self.tries.append(call)

    async def offer(self):
        timeout, connector = aiohttp.ClientTimeout(total=40), aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(timeout=timeout, connector=connector) as self.session:
            due, count, pending, rates = now(), 0, set(), [RATE, EDITS_PER_S, TRIES_PER_S]
            while self.running:
                due += self.dice.expovariate(sum(rates))
                await asyncio.sleep(max(0, due - now()))
                hub, [kind] = self.dice.choice(list(self.rig.urls)), self.dice.choices("aet", rates)
                if kind == "e" and not self.editing:
                    continue
                count += kind == "a"
                work = {"a": partial(self.ask, index=count), "e": self.edit, "t": self.try_token}
                task = asyncio.create_task(work[kind](hub))
                pending.add(task)
                task.add_done_callback(pending.discard)
            await asyncio.gather(*pending)


class Episodes:
    def __init__(self, rig, load):
        self.rig, self.load, self.muted = rig, load, False
        self.unrevoked = [name for name in load.tokens if "/" not in name]
        self.unbarred = [name for name in load.tokens if "/" in name]

    def roles(self):
        return self.rig.dice.sample(self.rig.replicas, 3)

    def expect(self, what, got, want, said=None):
        self.rig.note("expect", what=what, got=got, want=want, said=said)

    def distrust(self, hub):
        """Revoke a token, and bar a clinician."""
        token, person = self.unrevoked.pop(), self.unbarred.pop()
        self.load.recent += [token, person]
        for name, path, method in [
            (token, f"/v1/tokens/{token}", "DELETE"),
            (person, f"/v1/issuers/north/bars?person={person[6:]}", "PUT"),
        ]:
            sent = now()
            status, reply = self.rig.call(hub, path, method=method)
            done = status == 200 and not reply.get("remark")
            self.rig.note("order", name=name, sent=sent, acknowledged=done, reply=reply)

    def new_epoch(self, hub):
        """The quickest way to one is to mute or unmute a liar."""
        path, method = f"/v1/mutes/{self.rig.liars[0]}", "DELETE" if self.muted else "PUT"
        revision = self.rig.call(hub, "/v1/order-revisions", method="POST")[1].get("revision")
        path += f"?revision={revision}"
        status, reply = self.rig.call(hub, path, method=method, timeout_s=90)
        self.muted ^= status == 200
        self.expect("a muting makes an epoch", status, 200, reply)
        if status == 200 and not reply.get("remark"):
            self.rig.note("epoch", number=self.rig.call(hub, "/v1/status")[1]["epoch"]["number"])

    def calm(self):
        time.sleep(6)
        rig, answer = self.rig, self.load.sampled[-1]
        self.load.busy.add(answer["answer_id"])  # so that its owner has not erased it
        for hub in rig.hubs:
            rig.copy_disk(hub, "old")
        command("hub", "backup", rig.processes["hub-0"]["config"], rig.folder / "old.zip")
        text = f"{self.load.questions[answer['index']]['question']} {answer['mark']}"
        body = {"answer_id": answer["answer_id"], "question": text, "answer": self.load.names[0]}
        stranger, path = rig.issue("stranger"), f"/v1/confirmations/{answer['answer_id']}"
        for what, (status, reply), want in [
            (
                "another token confirms",
                rig.call("hub-1", "/v1/confirmations", body, token=stranger),
                True,
            ),
            ("another token erases", rig.call("hub-1", path, None, "DELETE", stranger), True),
            (
                "another text",
                rig.call("hub-1", "/v1/confirmations", body | {"question": "x"}),
                True,
            ),
            (
                "a clinician as admin",
                rig.call("hub-1", "/v1/tokens", token=self.load.tokens["north/p0"]),
                True,
            ),
        ]:
            self.expect(what, status in (403, 404, 409, 422), want, reply)
        status, reply = rig.call(rig.answering[0], "/v1/tokens", {"name": "redirected"})
        self.expect("a change at an answering-only hub", status, 307, reply)
        brief, slow = rig.issue("brief", expires_in_s=2), rig.issue("slow", rate_per_s=1)
        codes = [rig.call("hub-1", "/v1/status", token=slow)[0] for _ in range(6)]
        self.expect("a token over its rate", 429 in codes, True, codes)
        time.sleep(2.5)
        codes = [rig.call(hub, "/v1/status", token=brief)[0] for hub in rig.hubs]
        self.expect("an expired token", codes, [401] * len(codes))

    def replica_wiped_then_rolled_back(self):
        for hub, copy in zip(self.roles(), (None, "old"), strict=False):
            self.distrust(hub)
            self.rig.kill([hub])
            self.rig.lose_disk(hub, copy)
            time.sleep(1.5)
            self.rig.isolate(hub)
            self.rig.start([hub])
            time.sleep(4)
            self.rig.heal()
            self.rig.settle()

    def replica_cut_off_from_hubs(self):
        for mode in ("reset", "hold"):
            alone, told, _ = self.roles()
            self.rig.isolate(alone, mode=mode)
            self.distrust(told)
            time.sleep(5)
            self.rig.heal()
            time.sleep(2)

    def rolled_back_beside_a_lagging_replica(self):
        lagging, told, dead = self.roles()
        self.rig.copy_disk(told, "recent")
        self.rig.isolate(lagging)
        self.distrust(told)
        time.sleep(3)
        self.rig.kill([told, dead])
        self.rig.lose_disk(told, "recent")
        self.rig.heal()
        self.rig.start([told])
        time.sleep(6)
        self.rig.start([dead])

    def answering_hub_paused(self):
        """Across an epoch, and then across a revocation. It wakes cut off from the replicas."""
        for hub, change in zip(self.rig.answering, (self.new_epoch, self.distrust), strict=True):
            self.rig.pause([hub])
            self.rig.isolate(hub)
            change(self.roles()[0])
            time.sleep(0.5)
            self.rig.resume([hub])
            time.sleep(3)
            self.rig.heal()
            self.rig.settle()

    def answering_hub_keeps_restarted_nodes(self):
        """It misses a change. Then every node restarts, and reaches only that hub."""
        rig = self.rig
        for hub, change in zip(rig.answering, (self.distrust, self.new_epoch), strict=True):
            rig.isolate(hub, rig.nodes)
            change(self.roles()[0])
            time.sleep(1)
            rig.kill(rig.nodes)
            rig.link("reset", rig.nodes, [each for each in rig.hubs if each != hub])
            rig.link("open", rig.nodes, [hub])
            rig.start(rig.nodes)
            time.sleep(10)
            rig.heal()
            rig.settle()

    def answering_hubs_rolled_back(self):
        """One loses only a revocation. The other goes back across epochs too."""
        first, second = self.rig.answering
        self.rig.copy_disk(first, "recent")
        self.distrust(self.roles()[0])
        self.rig.kill([first, second])
        self.rig.lose_disk(first, "recent")
        self.rig.lose_disk(second, "old")
        for hub in (first, second):
            self.rig.isolate(hub)
        self.rig.start([first, second])
        time.sleep(10)
        self.rig.heal()

    def answering_hub_alone_with_a_stale_replica(self):
        rig, hub = self.rig, self.rig.answering[0]
        stale, told, third = self.roles()
        rig.link("reset", [told, third, rig.answering[1]], [stale])
        rig.link("reset", [stale, hub], [told, third])
        self.distrust(told)
        time.sleep(4)
        rig.heal()

    def orderly_stops_and_lost_disks(self):
        for hub in (self.roles()[0], self.rig.answering[0]):
            self.rig.kill([hub], signal.SIGTERM)
            self.rig.lose_disk(hub)
            self.rig.start([hub])
            self.rig.settle()

    def two_replicas_then_every_hub_killed(self):
        first, second, last = self.roles()
        self.rig.kill([first, second])
        since = now()
        time.sleep(4)
        self.rig.note("no majority", since=since)
        self.rig.kill([last, *self.rig.answering])
        self.rig.start(self.rig.hubs)

    def an_old_backup_restored(self):
        hub = self.roles()[0]
        self.rig.kill([hub])
        self.rig.lose_disk(hub)
        command("hub", "restore", self.rig.processes[hub]["config"], self.rig.folder / "old.zip")
        self.rig.isolate(hub)
        self.rig.start([hub])
        time.sleep(4)
        self.rig.heal()

    def racing_calibrations(self):
        """Each adds cases of its own, and one changes a setting. An operator mutes meanwhile."""
        rig, (first, second, third) = self.rig, self.roles()
        cases = read(rig.workload / "calibration.jsonl")[CASES : CASES + 40]
        cases = [{key: each[key] for key in ("question", "answer")} for each in cases]
        threads = [
            threading.Thread(target=rig.calibrate, args=(hub,), kwargs={"add": True, **more})
            for hub, more in [
                (first, {"questions": cases[:20], "deadline_ms": 420}),
                (second, {"questions": cases[20:]}),
            ]
        ]
        for thread in threads:
            thread.start()
        time.sleep(1)
        self.expect("a second calibration", rig.call(first, "/v1/calibrations", {})[0], 409)
        status, reply = rig.call(third, f"/v1/mutes/{rig.liars[-1]}", method="PUT", timeout_s=90)
        for thread in threads:
            thread.join()
        rig.settle()
        reports = [each["report"] for each in rig.events if each["kind"] == "calibration"][-2:]
        outcomes = [each.get("outcome") for each in reports]
        self.expect("racing calibrations", outcomes, ["acknowledged"] * 2, reports)
        epoch = rig.call(third, "/v1/status")[1]["epoch"]
        stored = {
            e["case"]["question"] for e in rig.call(third, f"/v1/epochs/{epoch['number']}/cases")[1]
        }
        self.expect("added cases that are kept", sum(e["question"] in stored for e in cases), 40)
        self.expect("a racing setting", epoch["deadline_ms"], 420)
        self.expect("a racing muting", rig.liars[-1] in epoch["muted"], status == 200, reply)

    def an_answering_hub_removed(self):
        """While it is cut off from the replicas, so that only the nodes can stop it."""
        rig, hub = self.rig, self.rig.answering[1]
        rig.isolate(hub)
        done = rig.operate("hub", "remove", rig.cluster, hub, "--force")
        self.expect("hub remove", done.returncode, 0, done.stdout + done.stderr)
        rig.note("removed", name=hub)
        time.sleep(2)
        rig.heal()
        time.sleep(2)
        rig.hubs.remove(hub)

    def the_issuer_removed(self):
        sent, (stale, told, _) = now(), self.roles()
        self.rig.isolate(stale)
        status, reply = self.rig.call(told, "/v1/issuers/north", method="DELETE")
        for name in self.unbarred:
            done = status == 200 and not reply.get("remark")
            self.rig.note("order", name=name, sent=sent, acknowledged=done, reply=reply)
        self.load.recent += self.unbarred[:2]
        time.sleep(3)
        self.rig.heal()

    def play(self):
        began = now()
        for name in [
            name for name in vars(Episodes) if name not in NOT_EPISODES and name[0] != "_"
        ]:
            print(f"{now() - began:4.0f} s  {name}", flush=True)
            self.rig.note("episode", name=name)
            getattr(self, name)()
            self.rig.settle()
            time.sleep(1)


NOT_EPISODES = ("roles", "expect", "distrust", "new_epoch", "play")


def summaries(rig, hub):
    found, since = {}, 0
    while since is not None:
        status, page = rig.call(hub, f"/v1/audit?since_ms={since}")
        if status != 200:
            raise RuntimeError(page)
        for each in page["answers"]:
            texts = [kept["text"] for kept in each["answers"]]
            diagnosis = each["diagnosis"] and each["diagnosis"]["text"]
            found[each["answer_id"]] = [
                each["epoch"],
                texts,
                each["sampled"],
                diagnosis,
                each["caller"],
            ]
        since = page["next_ms"]
    return found


def marks_on_disk(paths, marks):
    found = defaultdict(set)
    for path in paths:
        data, at = path.read_bytes() if path.is_file() else b"", -1
        while (at := data.find(b"zq", at + 1)) >= 0:
            if (mark := data[at : at + 12].decode("latin-1")) in marks:
                found[mark].add(path.name)
    return {mark: sorted(names) for mark, names in found.items()}


def record():
    synth = ["--hospitals", HOSPITALS, "--documents", 3000, "--heldout", 20_000]
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with Consortium(synth, ["--answering-hubs", 2], SEED, True, OUT and OUT / "logs") as rig:
        rig.settle(calibrated=False)
        load, url = Load(rig), f"http://127.0.0.1:{server.server_port}"
        issuer = {
            "url": url,
            "audience": "hub",
            "keys_url": f"{url}/keys",
            "clinician_rate_per_s": 100,
        }
        assert rig.call("hub-0", "/v1/issuers/north", issuer, "PUT")[0] == 200
        for number in range(14):
            claims = {"iss": url, "aud": "hub", "sub": f"p{number}", "iat": int(time.time())}
            claims["exp"] = claims["iat"] + 7200
            load.tokens[f"north/p{number}"] = jwt.encode(claims, KEY, "ES256", {"kid": "k"})
            load.tokens[f"t{number}"] = rig.issue(f"t{number}", role="admin")
        rig.lie("hide", rig.dice.sample(rig.nodes, BUDGET))
        report = rig.calibrate("hub-0", CASES, is_open=True, force=True)
        assert report.get("outcome") == "acknowledged", report
        rig.settle()
        if HOSPITALS >= 10:
            rig.keep_stalling()
        thread = threading.Thread(target=lambda: uvloop.run(load.offer()))
        thread.start()
        try:
            Episodes(rig, load).play()
        except Exception:
            rig.note("expect", what="the episodes end", got=traceback.format_exc(), want=None)
        finally:
            load.running = False
            thread.join()
        time.sleep(3)
        marks = {call["mark"] for call in load.asks}
        logs = list((rig.cluster / "logs").iterdir())
        tokens = [*load.tokens.values(), rig.profile["token"], rig.profile["admin_token"]]
        return {
            "asks": load.asks, "edits": load.edits, "tries": load.tries, "events": rig.events[:],
            "copies": load.copies,
            "liars": rig.liars, "answers": [each["answer"] for each in load.questions],
            "summaries": {hub: summaries(rig, hub) for hub in rig.replicas},
            "coverage": {h: rig.call(h, "/v1/status")[1].get("live_coverage") for h in rig.hubs},
            "disks": {hub: marks_on_disk(rig.data(hub).rglob("*"), marks) for hub in rig.hubs},
            "logs": marks_on_disk(logs, marks),
            "tokens in logs": [p.name for p in logs if any(t in p.read_text() for t in tokens)],
            "tracebacks": [p.name for p in logs if "Traceback" in p.read_text()],
        }  # fmt: skip


def check(history):
    """Yields each check's name, what it looked at, and its violations."""
    events = defaultdict(list)
    for event in history["events"]:
        events[event["kind"]].append(event)
    answers = {call["answer_id"]: call for call in history["asks"] if call["status"] == 200}
    codes = Counter((call["status"], call.get("code")) for call in history["asks"])
    odd = [c for c in codes if c[0] not in (0, 200, 503) and c != (409, "too_many_missing")]
    yield "R4 errors are explicit", dict(codes), odd

    first = {call["index"]: call for call in answers.values() if call["liars_tolerated"] >= BUDGET}
    share = sum(call["covered"] for call in first.values()) / len(first)
    yield "B1 coverage", f"{share:.2%} of {len(first)}", [share] * (share < 0.95)
    yield "B2 refusal", len(answers), [c for c in answers.values() if len(c["missing"]) > BUDGET]

    seen = [(call["done"], call["epoch"]) for call in answers.values()]
    seen = sorted(seen + [(event["at"], event["number"]) for event in events["epoch"]])
    times, highest = [each[0] for each in seen], [0]
    for _, epoch in seen:
        highest.append(max(highest[-1], epoch))
    old = [c for c in answers.values() if c["epoch"] < highest[bisect.bisect(times, c["sent"])]]
    yield "O1 H1 order", f"epochs {sorted(set(highest[1:]))}", old

    ended = {event["name"]: event["at"] for event in events["order"] if event["acknowledged"]}
    begun = {event["name"]: event["sent"] for event in events["order"]}
    late = [call for call in history["tries"] if call["sent"] > ended.get(call["name"], 1e99)]
    by_hub = Counter(call["hub"] for call in late)
    yield "T1 T7 H1 the revoked stay out", dict(by_hub), [c for c in late if c["status"] == 200]
    early = [call for call in history["tries"] if call["done"] < begun.get(call["name"], 1e99)]
    yield "T5 401 only when known", len(early), [c for c in early if c["status"] in (401, 403)]
    yield (
        "orders are acknowledged",
        len(begun),
        [e for e in events["order"] if not e["acknowledged"]],
    )
    for event in events["removed"]:
        after = [
            c for c in history["asks"] if c["hub"] == event["name"] and c["sent"] > event["at"]
        ]
        yield "H4 a removed hub is silent", len(after), [c for c in after if c["status"] == 200]

    def excused(call):
        """Its hub was killed just after, with another, and both lost their disks."""
        for kill in events["SIGKILL"]:
            until = min((e["at"] for e in events["start"] if e["at"] > kill["at"]), default=0)
            wiped = {e["name"] for e in events["disk"] if kill["at"] < e["at"] < until}
            before_s = kill["at"] - call["done"]
            if call["hub"] in wiped and len(wiped) > 1 and -0.5 < before_s < KILL_LOSS_S:
                return "two disks", before_s
        return None, 0

    for hub, held in history["summaries"].items():
        lost = [(call, *excused(call)) for name, call in answers.items() if name not in held]
        wrong = [
            (call, held[name]) for name, call in answers.items()
            if name in held and held[name][:3] != [call["epoch"], call["set"], call["sampled"]]
        ]  # fmt: skip
        longest = max([each[2] for each in lost], default=0)
        said = f"{len(held)} held; lost {dict(Counter(e[1] for e in lost))}"
        said += f", up to {longest:.2f} s before a kill"
        yield f"U1 U2 H3 summaries at {hub}", said, [e[0] for e in lost if not e[1]] + wrong

    risked = []
    for kill in events["SIGKILL"]:
        for hub in kill["names"]:
            starts = [
                e["at"] for e in events["start"] if hub in e["names"] and e["at"] > kill["at"]
            ]
            wipes = [e["at"] for e in events["disk"] if e["name"] == hub and e["at"] > kill["at"]]
            if starts and starts[0] < min(wipes, default=float("inf")):
                risked += [
                    name
                    for name, call in answers.items()
                    if call["hub"] == hub and -0.5 < kill["at"] - call["done"] < KILL_LOSS_S
                ]
    gone = [name for name in risked if name not in history["summaries"]["hub-0"]]
    yield "U1 a killed hub whose disk survives loses no summary", len(risked), gone

    edits, again, wrong, kept, absent = defaultdict(list), [], [], [], []
    for call in sorted(history["edits"], key=lambda call: call["sent"]):
        edits[call["answer_id"]].append(call)
    for name, calls in edits.items():
        possible, erased = {None}, False
        for call in calls:
            if erased and call["diagnosis"] and call["status"] == 200:
                again.append(calls)
            elif call["status"] == 200:
                doubtful = (
                    {None}
                    if any(c["diagnosis"] is None and c["status"] != 200 for c in calls)
                    else set()
                )
                possible, erased = (
                    {call["diagnosis"]} | doubtful,
                    erased or call["diagnosis"] is None,
                )
            elif call["status"] in (0, 500, 503) and not erased:
                possible.add(call["diagnosis"])
        final = {hub: held[name][3] for hub, held in history["summaries"].items() if name in held}
        if not set(final.values()) <= possible or len(set(final.values())) > 1:
            wrong.append((final, calls))
        mark = answers[name]["mark"]
        places = {hub: found[mark] for hub, found in history["disks"].items() if mark in found}
        if erased and places:
            kept.append((name, places))
        if answers[name]["sampled"] and any(final.values()) and not places:
            absent.append(name)
    outcomes = Counter((bool(c["diagnosis"]), c["status"], c.get("code")) for c in history["edits"])
    yield (
        "F1 confirmations last",
        f"{len(edits)} answers; (confirms, status, code): {dict(outcomes)}",
        wrong,
    )
    copies = Counter((c["status"], c.get("code")) for c in history["copies"])
    yield "late copies are refused or harmless", dict(copies), [c for c in copies if c[0] == 500]
    yield "F3 erasures are final", outcomes[False, 200, None], again
    yield "F4 erased text is gone", f"{len(absent)} kept texts could not be found", kept
    allowed = {answers[name]["mark"] for name in edits if answers[name]["sampled"]}
    stray = {
        (hub, mark)
        for hub, found in history["disks"].items()
        for mark in found
        if mark not in allowed
    }
    leaks = [*stray, *history["logs"], *history["tokens in logs"]]
    yield "F6 V2 U5 no other text is kept", sum(map(len, history["disks"].values())), leaks
    yield (
        "F7 replies are true",
        history["coverage"],
        [c for c in history["edits"] if c.get("true_reply") is False],
    )
    alone = [
        c
        for e in events["no majority"]
        for c in history["edits"]
        if e["since"] < c["sent"] and c["done"] < e["at"]
    ]
    yield (
        "F1 none is acknowledged with no majority",
        len(alone),
        [c for c in alone if c["status"] == 200],
    )
    denied = [
        c
        for c in history["edits"]
        if c["status"] == 404 and c["diagnosis"] and c["answer_id"] in history["summaries"]["hub-0"]
    ]
    yield "F2 no 404 for an answer whose summary is kept", len(history["edits"]), denied

    slowest = max(event["at"] - event["since"] for event in events["settle"])
    yield (
        "G3 K5 recovery",
        f"slowest {slowest:.1f} s",
        [e for e in events["settle"] if not e["settled"]],
    )
    yield "nothing dies by itself", history["tracebacks"], events["died"]
    yield (
        "documented outcomes",
        len(events["expect"]),
        [e for e in events["expect"] if e["got"] != e["want"]],
    )


if __name__ == "__main__":
    if OUT and (OUT / "history.json").exists():
        history = json.loads((OUT / "history.json").read_text())
    else:
        history = record()
        if OUT:
            (OUT / "history.json").write_text(json.dumps(history))
    failed = 0
    for name, looked_at, violations in check(history):
        failed += bool(violations)
        print(
            f"{'FAIL' if violations else 'pass'} {name}: {len(violations)} violations. {looked_at}"
        )
        for violation in violations[:3]:
            print("    ", str(violation)[:1200])
    print(f"{failed} checks failed, on {len(history['asks'])} questions")
    sys.exit(bool(failed))
