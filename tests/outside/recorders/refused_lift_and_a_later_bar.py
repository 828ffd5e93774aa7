"""An acknowledged bar must not be undone by an earlier lift that was refused.

hub-2 is cut off from the other replicas while it takes bars and lifts, and refuses some with
`not_saved`. After that refusal, each clinician is barred at hub-0, which acknowledges it with no
remark. The links then heal. docs/guarantees.md says that no hub acts without an acknowledged order.
Exits with 1 if a barred clinician gets an answer.
"""

import contextlib
import http.server
import json
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.error
import urllib.request
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jwt
from cryptography.hazmat.primitives.asymmetric import ec

KEY = ec.generate_private_key(ec.SECP256R1())


def run(*words, check=True):
    command = [sys.executable, "-m", "concordance", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if check and done.returncode:
        print(done.stdout, done.stderr)
        sys.exit(2)
    return done.stdout


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def pump(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay(listener, port):
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            if not cut:
                links.extend([near, far := socket.create_connection(("127.0.0.1", port))])
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
                continue
        near.close()


def call(hub, path, body=None, method=None, token=None):
    headers = {"Authorization": f"Bearer {token or profile['admin_token']}"}
    request = urllib.request.Request(
        profile["hubs"][hub] + path, body and json.dumps(body).encode(), headers, method=method
    )
    try:
        with urllib.request.urlopen(request, timeout=30) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)


def cut_off_during(work, items, delay_s):
    """Run `work` on each item at once, and cut hub-2 off from the others just after a lift."""
    global cut
    with ThreadPoolExecutor(len(items)) as threads:
        results = threads.map(work, items)
        time.sleep(0.5)
        lifting.clear()
        lifting.wait(30)
        time.sleep(delay_s)
        cut = True
        for link in links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        return list(results)


def heal():
    global cut
    cut = False
    for _ in range(100):
        time.sleep(0.2)
        if all(
            each["connected"]
            for each in call(2, "/v1/status")[1].get("replicas", [{"connected": False}])
        ):
            break
    time.sleep(2)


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


def bar_and_lift_until_refused(person):
    for method in ["PUT", "DELETE"] * 5000:
        status, reply = call(2, "/v1/order-revisions", method="POST")
        if status != 200:
            return "no revision"
        path = f"/v1/issuers/north/bars?person={person}&revision={reply['revision']}"
        if method == "DELETE":
            lifting.set()
        status, reply = call(2, path, method=method)
        if status != 200:
            return f"{method}: {reply['detail'].rpartition('; ')[2]}"
    return None


def gets_an_answer(person):
    claims = {
        "iss": url,
        "aud": "hub",
        "sub": person,
        "iat": int(time.time()),
        "exp": int(time.time()) + 600,
    }
    token = jwt.encode(claims, KEY, "ES256", {"kid": "k"})
    return call(0, "/v1/answers", {"question": cases[0]["question"]}, token=token)[0] == 200


warnings.simplefilter("ignore")
lifting = threading.Event()
provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
threading.Thread(target=provider.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{provider.server_port}"
with tempfile.TemporaryDirectory() as folder:
    workload, cluster, links, cut = Path(folder, "workload"), Path(folder, "cluster"), [], False
    run("synth", workload, "--hospitals", 5, "--documents", 600)
    as_operator, cases = ["--profile", cluster / "client.toml"], read(workload / "heldout.jsonl")
    try:
        run("cluster", "up", cluster, "--workload", workload, "--min-patients", 5)
        profile = tomllib.loads((cluster / "client.toml").read_text())
        address = tomllib.loads((cluster / "kits/hub-2/hub.toml").read_text())["link_listen"]
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(
            target=relay, args=(listener, int(address.split(":")[1])), daemon=True
        ).start()
        for hub in ("hub-0", "hub-1"):  # These two dial hub-2, and now do so through the relay.
            config = cluster / "kits" / hub / "hub.toml"
            config.write_text(
                config.read_text().replace(address, f"127.0.0.1:{listener.getsockname()[1]}")
            )
        run("cluster", "restart", cluster, "hub-0", "hub-1")
        run(
            "calibrate",
            workload / "calibration.jsonl",
            "--catalogue",
            workload / "catalogue.jsonl",
            "--force",
            *as_operator,
        )
        run(
            "issuer",
            "add",
            "north",
            url,
            "--audience",
            "hub",
            "--keys-url",
            f"{url}/keys",
            *as_operator,
        )
        undone, total, refused_lifts = 0, 0, 0
        for attempt in range(6):
            people = [f"p{attempt}-{number}" for number in range(12)]
            refusals = cut_off_during(bar_and_lift_until_refused, people, 0.002 * attempt)
            refused_lifts += sum(str(said).startswith("DELETE") for said in refusals)
            replies = {
                person: call(0, f"/v1/issuers/north/bars?person={person}", method="PUT")
                for person in people
            }
            barred = [
                person
                for person, (status, reply) in replies.items()
                if status == 200 and not reply.get("remark")
            ]
            before = sum(map(gets_an_answer, barred))
            heal()
            after = sum(map(gets_an_answer, barred))
            undone, total = undone + after, total + len(barred)
            print(f"refusals said { {said: refusals.count(said) for said in refusals} }")
            print(
                f"    of {len(barred)} barred, {before} got an answer before the links healed, "
                f"and {after} after"
            )
    finally:
        run("cluster", "down", cluster, check=False)
print(f"acknowledged bars undone: {undone} of {total}, after {refused_lifts} refused lifts")
sys.exit(int(undone > 0 or not total or not refused_lifts))
