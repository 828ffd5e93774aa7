"""Usage: reporting.py [SEED]

Lists of several lengths, `evaluate`'s verdicts, what hubs log, and a peer of another protocol, on
10 hospitals. Two of them are honest at calibration, and then back nothing.
"""

import json
import sys
import time

from consortium import FAILED, Consortium, expect, now, read

LENGTHS = 4, 15, 40
LATER_RELEASE = """
import runpy, concordance.version, concordance.wire.messages
concordance.version.__version__, concordance.wire.messages.PROTOCOL = "9.9.9", 2
runpy.run_module("concordance", run_name="__main__")
"""


def cut(rig, case, length):
    wrong = [each for each in case["candidates"] if each != case["answer"]]
    return case | {"candidates": sorted([case["answer"], *rig.dice.sample(wrong, length - 1)])}


def ask(rig, case):
    body = {key: case[key] for key in ("question", "candidates")}
    return rig.call(rig.dice.choice(rig.hubs), "/v1/answers", body)


def covers(rig, case):
    return case["answer"] in [each["text"] for each in ask(rig, case)[1]["answers"]]


def lengths(rig):
    """The 100 lists of 50 are too few to support that length."""
    labelled = read(rig.workload / "calibration.jsonl")
    cases = [cut(rig, case, LENGTHS[n % 3]) for n, case in enumerate(labelled[100:])]
    report = rig.calibrate("hub-0", questions=labelled[:100] + cases, force=True)
    assert report.get("outcome") == "acknowledged" and rig.settle(), report
    for length in (2, 4, 5, 15, 16, 40):
        found = [covers(rig, cut(rig, case, length)) for case in rig.heldout[:500]]
        expect(f"C4 lists of {length}", sum(found) >= 0.95 * len(found), f"{sum(found)} of 500")
    for length in (41, 44):
        cases = [cut(rig, case, length) for case in rig.heldout[:100]]
        sets = [{e["text"] for e in ask(rig, case)[1].get("answers", ())} for case in cases]
        pairs = zip(cases, sets, strict=True)
        found = [e["answer"] in kept and kept.issuperset(e["candidates"][40:]) for e, kept in pairs]
        expect(f"C4 C20 a list of {length} keeps its end", sum(found) >= 95, f"{sum(found)} of 100")
    for length in (45, 50):
        got = ask(rig, cut(rig, rig.heldout[0], length))
        expect(f"C4 a list of {length} is refused", got[1].get("code") == "not_proven", got)


def evaluating(rig):
    """One group's labels are wrong a third of the time, so it must be under 95%."""
    cases = [cut(rig, case, 40) | {"group": "sound"} for case in rig.heldout[500:1400]]
    for number, case in enumerate(cases[:90]):
        case["group"] = "mislabelled"
        case["answer"] = case["answer"] if number % 3 else rig.dice.choice(case["candidates"])
    (path := rig.folder / "evaluated.jsonl").write_text("\n".join(map(json.dumps, cases)))
    for group in json.loads(rig.operate("evaluate", path, "--json").stdout)["groups"]:
        found = [covers(rig, case) for case in cases if case["group"] == group["name"]]
        share, is_under = sum(found) / len(found), group["name"] == "mislabelled"
        agrees = abs(group["coverage"] - share) < 0.012
        said = share, group["coverage"], group["verdict"]
        expect(f"C9 {group['name']}", agrees and (group["verdict"] == "fails") == is_under, said)
    done = rig.operate("evaluate", path)
    said = " ".join((done.stdout + done.stderr).split())
    is_told = "mislabelled is clearly under 95%" in said and "over all questions" in said
    expect("C9 it says so in words", is_told, said[-300:])


def new_lines(rig, work):
    before = {hub: len(rig.log(hub)) for hub in rig.hubs}
    result = work()
    time.sleep(0.3)
    return result, {hub: rig.log(hub)[before[hub] :] for hub in rig.hubs}


def logging(rig):
    tokens = {"revoked": rig.issue("gone"), "expired": rig.issue("brief", expires_in_s=1)}
    tokens |= {"unknown": "no-such-token-1234", "ask": rig.profile["token"]}
    rig.call("hub-0", "/v1/tokens/gone", method="DELETE")
    time.sleep(2)
    for kind, token in tokens.items():
        path = f"/v1/answers/{token}?token={token}"
        got, lines = new_lines(rig, lambda p=path, t=token: rig.call("hub-1", p, token=t))
        is_logged = got[0] in (401, 403) and "refused a token from 127.0.0.1" in lines["hub-1"]
        expect(f"U5 the {kind} token's refusal", is_logged, lines["hub-1"])
    epoch = rig.call("hub-1", "/v1/status")[1]["epoch"]["number"]
    paths = [f"/v1/epochs/{epoch}{part}" for part in ("", "/questions", "/cases")]
    for path in [*paths, "/v1/audit", "/v1/tokens"]:
        lines = new_lines(rig, lambda path=path: rig.call("hub-2", path))[1]
        expect(f"U5 a download of {path}", f"admin: downloads '{path}'" in lines["hub-2"])
    secrets = [*tokens.values(), rig.profile["admin_token"]]
    expect("U5 no token is in a log", not any(s in rig.log(h) for s in secrets for h in rig.hubs))


def acting_once(rig):
    """With every hub up, then with one paused, and then with one that can't vote."""

    def act(name, allowed):
        for words, mark in [
            (["token", "issue", name], f"the token {name} is issued"),
            (["calibrate", "--force"], "calibrating on"),
        ]:
            done, lines = new_lines(rig, lambda words=words: rig.operate(*words))
            acted = [hub for hub in rig.hubs for _ in range(lines[hub].count(mark))]
            is_once = done.returncode == 0 and len(acted) == 1 and acted[0] in allowed
            expect(f"Y4 `{words[0]}` with {name}", is_once, [acted, done.stderr[-200:]])

    act("all-up", rig.hubs)
    rig.pause(["hub-0"])
    act("one-paused", rig.hubs[1:])
    rig.resume(["hub-0"])
    rig.settle()
    rig.kill(["hub-0"])
    rig.isolate("hub-0")
    rig.start(["hub-0"])
    time.sleep(3)
    act("one-not-voting", rig.hubs[1:])
    rig.heal()
    rig.settle()


def another_protocol(rig):
    ours = rig.call("hub-0", "/v1/status")[1]["version"]
    for role, name in [
        ("node", next(n for n in rig.nodes if n not in rig.liars)),
        ("hub", "hub-2"),
    ]:
        since, earlier = now(), len(rig.log(name))
        rig.run_as([name], "-c", LATER_RELEASE, role, "run")
        while "9.9.9" not in rig.log(name)[earlier:] and now() < since + 20:
            time.sleep(0.2)
        time.sleep(3)
        texts = {"its log": rig.log(name)[earlier:], "a hub's log": rig.log("hub-0")}
        for where, text in (texts | {"`status`": rig.operate("status").stdout}).items():
            lines = [line for line in text.splitlines() if "9.9.9" in line and ours in line]
            lines = [line for line in lines if where == "its log" or name in line]
            expect(f"X3 a {role}: {where} names both versions", lines, lines[:1] or text[-1500:])
        rig.run_as([name], "-m", "concordance", role, "run")
        expect("G3 it links again on this release", rig.settle())


synth = ["--hospitals", 10, "--documents", 1500]
with Consortium(synth, seed=int([*sys.argv, 0][1]), relays=True) as rig:
    rig.heldout = read(rig.workload / "heldout.jsonl")
    rig.enlist_rogues(2)
    for case in (lengths, evaluating, logging, acting_once, another_protocol):
        case(rig)
sys.exit(bool(FAILED))
