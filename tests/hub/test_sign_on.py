"""Which signed tokens count, against a provider whose keys and faults the test controls."""

import asyncio
import logging
import threading
import time
from types import SimpleNamespace

import flask
import jwt
import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from werkzeug.serving import make_ssl_devcert

from concordance.hub.http.access_log import AccessLog
from concordance.hub.ledger.callers import provider as providers
from concordance.hub.ledger.callers import tokens as bucket_users
from concordance.hub.ledger.callers.provider import Provider
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.wire.api import Issuer, account_of
from concordance.wire.messages import Order
from tests.providers import serving

KEYS = {
    "RS256": rsa.generate_private_key(65537, 2048),
    "PS256": rsa.generate_private_key(65537, 2048),
    "ES256": ec.generate_private_key(ec.SECP256R1()),
    "EdDSA": ed25519.Ed25519PrivateKey.generate(),
}


class Site:
    """Publishes the keys named in `published`, and notes each path that is asked for."""

    def __init__(self):
        self.published, self.discovery, self.paths = ["RS256"], {}, []
        self.odd = [{"kty": "oct", "kid": "HS256", "k": "c2VjcmV0"}]
        self.awake = threading.Event()
        self.awake.set()
        self.app = flask.Flask(__name__)
        self.app.route("/<path:path>")(self.serve)

    def serve(self, path):
        self.paths.append(path)
        self.awake.wait()
        if path == "moved":
            return flask.redirect("/keys")
        if path == "large":
            return {"keys": [], "padding": "x" * 300_000}
        if path == "keys":
            keys = [
                jwt.get_algorithm_by_name(name).to_jwk(KEYS[name].public_key(), True)
                | {"kid": name}
                | ({"alg": name} if name == "PS256" else {})
                for name in self.published
            ]
            return {"keys": [*self.odd, *keys]}
        found = dict.fromkeys(("issuer", "authorization_endpoint", "token_endpoint"), self.url)
        return found | {"jwks_uri": f"{self.url}/keys"} | self.discovery

    def token(self, algorithm="RS256", key=None, header=None, **claims):
        usual = {"iss": self.url, "aud": "hubs", "sub": "ann", "exp": time.time() + 600}
        given = {name: value for name, value in (usual | claims).items() if value is not None}
        header = {"kid": algorithm} | (header or {})
        key = key or KEYS.get(algorithm)
        return jwt.encode(given, key and jwt.Key.load(key, algorithm), algorithm, header)


class Hub:
    """The part of a hub that checks tokens."""

    def __init__(self, folder):
        self.orders = StandingOrders(folder)
        self.tokens = Tokens((), self.orders)

    def order(self, values):
        self.orders.merge({key: Order(len(self.orders.log), v) for key, v in values.items()})

    def add(self, url, **settings):
        self.order(self.tokens.sign_on.adding("north", Issuer(url, "hubs", **settings)))

    async def outcome(self, token, role="ask"):
        """The caller's name, or the refusal's code."""
        try:
            try:
                return self.tokens.check(f"Bearer {token}", role).name
            except UnknownToken:
                await self.tokens.learn(f"Bearer {token}")
                return self.tokens.check(f"Bearer {token}", role).name
        except HubRefusal as refusal:
            return refusal.problem.code


@pytest.fixture
def site(monkeypatch):
    monkeypatch.setattr(providers, "_PAUSE_S", 0.01)
    monkeypatch.setattr(providers, "_WAIT_S", 30)
    site = Site()
    with serving(site.app) as site.url:
        yield site
        site.awake.set()


@pytest.fixture
def hub(tmp_path):
    return Hub(tmp_path)


def test_only_a_sound_token_of_the_issuer_counts_and_never_as_an_admin(site, hub):
    site.published = list(KEYS)
    own_key = jwt.algorithms.RSAAlgorithm.to_jwk(KEYS["PS256"].public_key(), True)
    unsound = [
        *(site.token(aud=each) for each in ("other", ["other"], None, 3)),
        *(site.token(iss=each) for each in (f"{site.url}/", f"{site.url}/other", None)),
        *(site.token(exp=each) for each in (time.time() - 2, None, "soon", float("inf"), [])),
        *(site.token(sub=each) for each in (None, "", "a\nb", "a" * 256, " ann", "\ud800")),
        site.token(nbf=time.time() + 600),
        site.token("none", header={"kid": "RS256"}),
        *(site.token("HS256", "secret" * 9, {"kid": each}) for each in ("HS256", "RS256")),
        *(site.token(each, KEYS["PS256"], {"kid": "PS256"}) for each in ("RS256", "PS512")),
        site.token("ES256", header={"kid": "RS256"}),
        site.token(key=KEYS["PS256"], header={"jku": f"{site.url}/elsewhere", "jwk": own_key}),
        site.token()[:-4],
        *("a.b.c", "..", "é.é.é"),
    ]

    async def run():
        hub.add(site.url)
        for algorithm in KEYS:
            assert await hub.outcome(site.token(algorithm)) == "north/ann"
        assert await hub.outcome(site.token(role="admin"), "admin") == "forbidden"
        for number, token in enumerate(unsound):
            assert await hub.outcome(token) == "unauthorized", number

    asyncio.run(run())
    assert set(site.paths) == {".well-known/openid-configuration", "keys"}


@pytest.mark.parametrize(
    "odd",
    [
        None,
        {"kid": "z"},
        {"kty": "RSA", "use": "enc", "crv": None},
        {"kty": "RSA", "n": "AA", "e": "AA"},
        {"kty": "EC", "crv": "P-256", "x": "A" * 43, "y": "A" * 43},
    ],
)
def test_an_odd_entry_in_the_key_set_keeps_no_withdrawn_key_alive(site, hub, odd):
    async def run():
        hub.add(site.url)
        assert await hub.outcome(withdrawn := site.token()) == "north/ann"
        site.published, site.odd = ["ES256"], [odd]
        assert await hub.outcome(site.token("ES256")) == "north/ann"
        assert await hub.outcome(withdrawn) == "unauthorized"

    asyncio.run(run())


def test_keys_that_share_a_name_each_sign_with_their_own_algorithm(site, hub):
    published = [("RS256", KEYS["RS256"]), ("ES256", KEYS["ES256"]), ("RS256", KEYS["PS256"])]
    site.published = []
    site.odd = [
        jwt.get_algorithm_by_name(name).to_jwk(key.public_key(), True) | {"kid": "one", "alg": name}
        for name, key in published
    ]

    async def run():
        hub.add(site.url)
        for name, key in published:
            assert await hub.outcome(site.token(name, key, {"kid": "one"})) == "north/ann"
        for name in ("PS256", "EdDSA"):
            assert await hub.outcome(site.token(name, header={"kid": "one"})) == "unauthorized"

    asyncio.run(run())


def test_no_error_in_a_fetch_ends_the_renewal_of_keys(site):
    provider = Provider("north", Issuer(site.url, "hubs", authority="# Autorité"))
    asyncio.run(provider.fetch())
    assert "can't be fetched" in provider.problem


def test_a_key_outlasts_a_short_outage_of_its_provider_but_no_long_one(site):
    provider = Provider("north", Issuer(site.url, "hubs"))
    asyncio.run(provider.fetch())
    site.discovery = {"jwks_uri": f"{site.url}/moved"}
    for has_keys in True, False:
        provider._fetched_s -= 8 * 60
        asyncio.run(provider.fetch())
        assert provider.problem
        assert bool(provider.keys) == has_keys


def test_an_issuer_may_choose_the_name_and_require_a_group(site, hub):
    async def run():
        hub.add(site.url, name_claim="upn", required={"groups": "doctors"})
        for groups in ("doctors", ["staff", "doctors"]):
            assert await hub.outcome(site.token(upn="a@b", groups=groups)) == "north/a@b"
        for groups in (None, "not-doctors", ["staff"], {"doctors": False}):
            assert await hub.outcome(site.token(upn="a@b", groups=groups)) == "unauthorized"

    asyncio.run(run())


def test_sound_tokens_pass_with_any_listed_algorithm_and_any_form_of_claim(site, hub):
    sound = {"scope": "openid ask", "email_verified": True, "groups": "doctors"}

    async def run():
        hub.add(site.url, required={"scope": "ask", "email_verified": "true", "groups": "doctors"})
        for algorithm in ("RS256", "RS512", "PS256"):
            token = site.token(algorithm, KEYS["RS256"], {"kid": "RS256"}, **sound)
            assert await hub.outcome(token) == "north/ann"
        for wrong in (
            {"scope": "openid task"},
            {"email_verified": False},
            {"email_verified": 1},
            {"groups": "former doctors"},
        ):
            assert await hub.outcome(site.token(**sound | wrong)) == "unauthorized"

    asyncio.run(run())


def test_a_dot_leads_into_a_nested_claim_unless_it_is_part_of_a_name(site, hub):
    sound = {"realm_access": {"roles": ["clinician"]}, "https://north.example/ward": {"id": 7}}

    async def run():
        required = {"realm_access.roles": "clinician", "https://north.example/ward.id": "7"}
        hub.add(site.url, required=required, name_claim="user.login")
        token = site.token(**sound, user={"login": "bob"})
        assert await hub.outcome(token) == "north/bob"
        for wrong in {"roles": ["porter"]}, {"groups": ["clinician"]}, ["clinician"], "clinician":
            token = site.token(**sound | {"realm_access": wrong}, user={"login": "bob"})
            assert await hub.outcome(token) == "unauthorized"

    asyncio.run(run())


def test_a_token_is_verified_once_but_ends_with_its_time_its_key_or_an_order(
    site, hub, monkeypatch
):
    async def run():
        hub.add(site.url, clinician_rate_per_s=1_000)
        ann, bob = site.token(), site.token(sub="Bob")
        assert [await hub.outcome(each) for each in (ann, bob)] == ["north/ann", "north/Bob"]
        with monkeypatch.context() as patched:
            patched.delattr(jwt, "decode")
            assert await hub.outcome(ann) == "north/ann"
            hub.order(hub.tokens.sign_on.barring("north/BOB", "admin"))
            assert [await hub.outcome(each) for each in (ann, bob)] == ["north/ann", "unauthorized"]
            later_s = time.time() + 601
            patched.setattr(time, "time", lambda: later_s)
            assert await hub.outcome(ann) == "unauthorized"
        site.published = ["ES256"]
        assert await hub.outcome(rotated := site.token("ES256")) == "north/ann"
        assert await hub.outcome(ann) == "unauthorized"
        hub.order({"issuer/north": None})
        assert await hub.outcome(rotated) == "unauthorized"

    asyncio.run(run())


def test_a_silent_provider_stops_only_tokens_under_keys_that_the_hub_lacks(site, hub, monkeypatch):
    async def run():
        hub.add(site.url)
        assert await hub.outcome(site.token()) == "north/ann"
        site.awake.clear()
        site.published, fetched = ["RS256", "ES256"], len(site.paths)
        monkeypatch.setattr(providers, "_WAIT_S", 0.2)
        waiting = asyncio.gather(*(hub.outcome(site.token("ES256")) for _ in range(50)))
        await asyncio.sleep(0)
        assert await hub.outcome(site.token(sub="bob")) == "north/bob"
        assert not waiting.done()
        assert set(await waiting) == {"provider_unavailable"}
        assert len(site.paths) <= fetched + 1
        site.awake.set()
        monkeypatch.setattr(providers, "_WAIT_S", 30)
        assert await hub.outcome(site.token("ES256")) == "north/ann"

    asyncio.run(run())


def test_a_clinician_has_one_rate_for_all_tokens_and_a_hospital_one_for_all_clinicians(
    site, hub, monkeypatch
):
    async def run():
        hub.add(site.url, rate_per_s=3, clinician_rate_per_s=0.001)
        tokens = [site.token(sub=person, jti=str(n)) for n, person in enumerate("aaaaabcde")]
        for each in tokens:
            await hub.tokens.learn(f"Bearer {each}")
        monkeypatch.setattr(
            bucket_users, "time", SimpleNamespace(monotonic=lambda: 0, time=time.time)
        )
        return [await hub.outcome(each) for each in tokens]

    outcomes = asyncio.run(run())
    limited = ["rate_limited"]
    assert outcomes == ["north/a", *limited * 4, "north/b", "north/c", *limited * 2]
    callers = "north/a:b", "north/c/d", "north:Practitioner/1", "north"
    assert list(map(account_of, callers)) == ["north/", "north/", "north", "north"]


def fetched(url, **settings):
    provider = Provider("north", Issuer(url, "hubs", **settings))
    asyncio.run(provider.fetch())
    assert bool(provider.keys) == (provider.problem is None)
    return provider.problem


def test_keys_come_only_from_where_the_order_says(site):
    elsewhere = site.url.replace("127.0.0.1", "localhost")
    for discovery, cause in [
        ({"issuer": elsewhere}, "its own URL"),
        ({"jwks_uri": f"{elsewhere}/keys"}, "--keys-url"),
        ({"jwks_uri": f"{site.url}/moved"}, "302"),
        ({"jwks_uri": f"{site.url}/large"}, "bytes"),
        ({"jwks_uri": f"{site.url}/other"}, "`keys`"),
        ({"token_endpoint": "https://a; script-src *"}, "token_endpoint"),
    ]:
        site.discovery = discovery
        assert cause in fetched(site.url)
    assert "keys" not in site.paths
    assert fetched(site.url, keys_url=f"{elsewhere}/keys") is None
    for url in ("http://north.example", "http://localhost.example", "http://localhost@a.example"):
        with pytest.raises(msgspec.ValidationError):
            msgspec.convert({"url": url, "audience": "hubs"}, Issuer)


def test_https_needs_a_certificate_that_the_hub_trusts(tmp_path):
    site, files = Site(), make_ssl_devcert(str(tmp_path / "site"), "localhost")
    with serving(site.app, files) as url:
        site.url = url.replace("127.0.0.1", "localhost")
        assert "certificate" in fetched(site.url)
        assert fetched(site.url, authority=(tmp_path / "site.crt").read_text()) is None
        assert fetched(site.url, authority="no certificate")


def test_strangers_get_a_ration_of_log_lines_and_can_forge_none(caplog, monkeypatch):
    log, caplog.handler.level = AccessLog(), logging.WARNING
    request = SimpleNamespace(caller=SimpleNamespace(address="127.0.0.1"), method="GET")
    monkeypatch.setattr(time, "monotonic", lambda: 0)
    for _ in range(1_000):
        log.refused(request, "/v1/status", UnknownToken("unauthorized", "a\nINFO b\u2028" * 900))
    log.refused(request, "/v1/status", HubRefusal("unauthorized", "the token ward is revoked"))
    assert len(caplog.text.splitlines()) == 51
    assert max(map(len, caplog.messages)) < 500
    assert caplog.messages[-1].endswith("ward is revoked' (950 more since the last line)")


def test_a_token_that_names_no_key_is_taken_for_the_one_that_names_its_algorithm(site, hub):
    site.published = ["RS256", "PS256"]
    claims = jwt.decode(site.token(), options={"verify_signature": False})

    async def run():
        hub.add(site.url)
        assert await hub.outcome(jwt.encode(claims, KEYS["PS256"], "PS256")) == "north/ann"

    asyncio.run(run())
