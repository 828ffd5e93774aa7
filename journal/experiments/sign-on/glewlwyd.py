"""Signs on at Debian's Glewlwyd, with PKCE required, and asks a cluster with its tokens.

    python -m journal.experiments.sign-on.glewlwyd ROOT

ROOT is `/` if the package is installed, or the folder that it was unpacked into.
"""

import gzip
import json
import secrets
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
from http.cookiejar import CookieJar
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import parse_qsl, urlencode, urlsplit
from urllib.request import HTTPCookieProcessor, HTTPRedirectHandler, Request, build_opener

import jwt
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from concordance import Client, ConcordanceError
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import Issuer
from tests.clusters import calibrate, eventually


class Stay(HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


root, folder = Path(sys.argv[1]), Path(tempfile.mkdtemp())
with socket.create_server(("127.0.0.1", 0)) as spare:
    port = spare.getsockname()[1]
base = f"http://127.0.0.1:{port}"
url, back = f"{base}/api/oidc", f"{base}/?issuer=north"
browser = build_opener(HTTPCookieProcessor(CookieJar()), Stay)


def api(method, path, body):
    headers = {"Content-Type": "application/json"}
    browser.open(Request(f"{base}/api/{path}", json.dumps(body).encode(), headers, method=method))


def plugin(algorithm, key):
    jwk = jwt.get_algorithm_by_name(algorithm).to_jwk(key, True) | {"kid": algorithm}
    jwk.pop("key_ops", None)
    parameters = {
        "iss": url,
        "jwks-private": json.dumps({"keys": [jwk | {"alg": algorithm}]}),
        "default-kid": algorithm,
        "jwks-show": True,
        "auth-type-code-enabled": True,
        "pkce-allowed": True,
        "pkce-required": True,
        "subject-type": "public",
        "allowed-scope": ["openid"],
        **{f"{each}-duration": 600 for each in ("access-token", "refresh-token", "code")},
    }
    return {"module": "oidc", "name": "oidc", "display_name": "oidc", "parameters": parameters}


def tokens():
    verifier, client = secrets.token_urlsafe(32), {"client_id": "page", "redirect_uri": back}
    query = client | {"response_type": "code", "scope": "openid", "state": "s", "nonce": "n"}
    query |= {"code_challenge": create_s256_code_challenge(verifier)}
    try:
        browser.open(f"{url}/auth?{urlencode(query)}&code_challenge_method=S256&g_continue")
    except HTTPError as moved:
        print(
            "sent back with",
            list(reply := dict(parse_qsl(urlsplit(moved.headers["Location"]).query))),
        )
    form = client | {"grant_type": "authorization_code", "code": reply["code"]}
    form |= {"code_verifier": verifier}
    return json.load(browser.open(f"{url}/token", urlencode(form).encode()))


def outcome(client, token):
    try:
        answer = client.ask("fever", ["gout", "asthma"], token=token)
    except ConcordanceError as error:
        return f"refused: {error}"
    return eventually(lambda: client.audit_summary(answer.answer_id)).caller


schema = root / "usr/share/doc/glewlwyd/database/init.sqlite3.sql.gz"
sqlite3.connect(folder / "db").executescript(gzip.decompress(schema.read_bytes()).decode())
modules = {"user": "user", "client": "client", "user_auth_scheme": "scheme", "plugin": "plugin"}
(folder / "conf").write_text(
    f'port={port}\nbind_address="127.0.0.1"\nexternal_url="{base}"\napi_prefix="api"\n'
    'login_url="login.html"\nlog_mode="console"\nlog_level="WARNING"\ncookie_secure=0\n'
    f'hash_algorithm="SHA512"\ndatabase={{type="sqlite3"\npath="{folder}/db"}}\n'
    + "".join(f'{k}_module_path="{root}/usr/lib/glewlwyd/{v}"\n' for k, v in modules.items())
)
server = subprocess.Popen([root / "usr/bin/glewlwyd", "-c", folder / "conf"])
try:
    time.sleep(2)
    api("POST", "auth/", {"username": "admin", "password": "password"})  # a new database's
    api("POST", "mod/plugin/", plugin("RS256", rsa.generate_private_key(65537, 2048)))
    page = {"client_id": "page", "confidential": False, "enabled": True, "scope": []}
    api("POST", "client/", page | {"redirect_uri": [back], "authorization_type": ["code"]})
    api("PUT", "user/admin", {"scope": ["g_admin", "g_profile", "openid"], "enabled": True})
    api("PUT", "auth/grant/page", {"scope": "openid"})
    first = tokens()
    write_workload(folder / "workload", hospitals=7, documents=300, seed=0, plain=True)
    recipe = Recipe(folder / "workload", budget=2, deadline_ms=2000)
    with Cluster.create(folder / "cluster", recipe) as cluster:
        cluster.up()
        calibrate(cluster)
        with Client.from_profile(cluster.profile) as client:
            print(client.add_issuer("north", Issuer(url, "page")).message)
            print("ID token:", outcome(client, first["id_token"]))
            print("access token, for another audience:", outcome(client, first["access_token"]))
            api("PUT", "mod/plugin/oidc", plugin("ES256", ec.generate_private_key(ec.SECP256R1())))
            api("PUT", "mod/plugin/oidc/reset", {})
            second = tokens()["id_token"]
            print("after rotation, new:", *(outcome(client, second) for _ in cluster.hubs))
            print("after rotation, old:", outcome(client, first["id_token"]))
finally:
    server.terminate()
