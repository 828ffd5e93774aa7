"""An OpenID Connect provider on loopback: Authlib's server, as oidc-provider-mock sets it up."""

import json
import threading
from contextlib import contextmanager
from unittest.mock import patch
from urllib.parse import parse_qsl, urlencode, urlsplit
from urllib.request import urlopen
from uuid import uuid4

import flask
import oidc_provider_mock
from authlib.oauth2.rfc6749 import AuthorizationCodeGrant
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from werkzeug.serving import make_server


@contextmanager
def serving(app, tls=None):
    server = make_server("127.0.0.1", 0, app, threaded=True, ssl_context=tls)
    threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
    try:
        yield f"http{'s' if tls else ''}://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


@contextmanager
def provider():
    """Gives its URL. The hooks add what a page needs: a client with no secret, PKCE and CORS."""
    app, challenges = oidc_provider_mock.app(require_nonce=True), []

    @app.before_request
    def check_pkce():
        asked = flask.request
        if asked.endpoint.endswith("authorize"):
            challenges.append(asked.args.get("code_challenge"))
        elif asked.endpoint.endswith("issue_token") and challenges[-1]:
            is_right = create_s256_code_challenge(asked.form["code_verifier"]) == challenges[-1]
            return None if is_right else ({"error": "invalid_grant"}, 400)
        return None

    @app.after_request
    def allow_pages(response):
        response.headers["Access-Control-Allow-Origin"] = "*"
        return response

    methods = patch.object(AuthorizationCodeGrant, "TOKEN_ENDPOINT_AUTH_METHODS", ["none"])
    with methods, patch.dict("os.environ", AUTHLIB_INSECURE_TRANSPORT="1"), serving(app) as url:
        yield url


def sign_on(url, person, client_id="concordance"):
    """The person's ID token, by the authorization code flow."""
    client = {"client_id": client_id, "redirect_uri": f"{url}/"}
    query = urlencode({**client, "response_type": "code", "scope": "openid", "nonce": uuid4()})
    with urlopen(f"{url}/oauth2/authorize?{query}", urlencode({"sub": person}).encode()) as back:
        code = dict(parse_qsl(urlsplit(back.url).query))["code"]
    form = urlencode({**client, "grant_type": "authorization_code", "code": code})
    with urlopen(f"{url}/oauth2/token", form.encode()) as reply:
        return json.load(reply)["id_token"]
