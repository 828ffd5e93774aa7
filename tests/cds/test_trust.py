"""The CDS Hooks service answers only calls that the EHR has signed, and each only once."""

import asyncio
import os
import secrets
import shutil
import sys
import time
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import aiohttp
import jwt
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from jwt.algorithms import ECAlgorithm, RSAAlgorithm

from concordance.cds.used_tokens import UsedTokens
from concordance.lab.cluster.ports import claim_port
from tests.charts import bundle_of
from tests.client.scripted_hub import scripted
from tests.clusters import concordance

EHR, BASE, HOOK = "https://ehr.test/fhir", "https://cds.test", "/cds-services/differential"
KEYS = {"ec": ec.generate_private_key(ec.SECP384R1()), "rsa": rsa.generate_private_key(65537, 2048)}
PUBLISHED = [
    ECAlgorithm.to_jwk(KEYS["ec"].public_key(), True) | {"kid": "ec"},
    RSAAlgorithm.to_jwk(KEYS["rsa"].public_key(), True) | {"kid": "rsa"},
]


def token(key=KEYS["ec"], algorithm="ES384", header=None, **claims):
    now_s = int(time.time())
    usual = {"iss": EHR, "aud": BASE + HOOK, "iat": now_s, "exp": now_s + 300}
    claims = usual | {"jti": secrets.token_hex()} | claims
    given = {name: value for name, value in claims.items() if value is not None}
    return jwt.encode(
        given, key and jwt.Key.load(key, algorithm), algorithm, header or {"kid": "ec"}
    )


def made_earlier(path):
    with patch("concordance.cds.used_tokens.time") as clock:
        clock.time.return_value = time.time() - 600
        return UsedTokens(path)


@asynccontextmanager
async def served(folder):
    """The real command, with scripted hubs and an EHR that notes what is fetched."""

    async def publish(request):
        fetched.append(request.path)
        return web.json_response({"keys": PUBLISHED})

    async def call(shown, path=HOOK):
        body = {"prefetch": {"findings": bundle_of({})}} if path == HOOK else None
        headers = {"Authorization": f"Bearer {shown}"} if shown else {}
        url = f"http://127.0.0.1:{port}{path}"
        async with aiohttp.request("POST" if body else "GET", url, json=body, headers=headers) as r:
            return r.status

    app, fetched = web.Application(), []
    app.router.add_get("/{any}", publish)
    made_earlier(folder / "state/concordance/used-tokens.sqlite")
    async with scripted(count=1) as (_, [hub]), TestServer(app) as ehr:
        (profile := folder / "client.toml").write_text(f'hubs = ["{hub.url}"]\ntoken = "ask"\n')
        with claim_port() as marker:
            port = marker.getsockname()[1]
            service = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "concordance", "cds", "serve", str(port), "--wait", "30"),
                *("--ehr", EHR, "--keys-url", str(ehr.make_url("/keys")), "--url", BASE),
                *("--profile", profile),
                env=os.environ | {"XDG_STATE_HOME": str(folder / "state")},
            )
            try:
                while service.returncode is None:
                    with suppress(aiohttp.ClientConnectionError):
                        assert await call(None) == 401
                        break
                    await asyncio.sleep(0.05)
                yield call, hub, ehr, fetched
            finally:
                service.terminate()
                assert await service.wait() == 0


def test_only_the_ehrs_fresh_tokens_for_this_endpoint_get_a_question_asked(tmp_path):
    async def run():
        async with served(tmp_path) as (call, hub, ehr, fetched):
            stranger, now_s = ec.generate_private_key(ec.SECP384R1()), int(time.time())
            for bad in (
                "nonsense",
                token(stranger, header={"kid": "ec", "jku": str(ehr.make_url("/other"))}),
                token(None, "none"),
                token("a shared secret of ample length!!", "HS256"),
                token(iss="https://other.test"),
                token(aud=f"{BASE}/cds-services"),
                token(exp=now_s - 120),
                token(exp=now_s + 86_400),
                token(jti=None),
                token(jti=["a list"]),
            ):
                assert await call(bad) == 401
            assert await call(token(), "/cds-services") == 401
            assert not hub.calls and set(fetched) == {"/keys"}

            assert await call(token(aud=f"{BASE}/cds-services"), "/cds-services") == 200
            assert await call(token(KEYS["rsa"], "RS384", {"kid": "rsa"})) == 200
            once = token()
            assert sorted(await asyncio.gather(call(once), call(once))) == [200, 401]
            assert len(hub.calls) == 2

    asyncio.run(run())


def test_a_used_token_is_refused_by_a_second_process_and_after_a_restart(tmp_path):
    async def run():
        async with served(tmp_path) as (one, *_), served(tmp_path) as (other, *_):
            used = [token() for _ in range(3)]
            for each in used:
                assert sorted(await asyncio.gather(one(each), other(each))) == [200, 401]
        async with served(tmp_path) as (call, hub, *_):
            ahead = token(iat=int(time.time()) + 50)
            assert (await call(used[0]), await call(ahead)) == (401, 200)
            (tmp_path / "state/concordance/used-tokens.sqlite").write_text("damaged" * 100)
            assert (await call(used[1]), await call(token())) == (503, 503)
            shutil.rmtree(tmp_path / "state")
            assert (await call(used[2]), await call(ahead)) == (401, 401)
            assert len(hub.calls) == 1

    asyncio.run(run())


def test_a_forgotten_token_is_refused_though_the_clock_goes_back(tmp_path):
    used, now_s = made_earlier(tmp_path / "used"), int(time.time())
    assert used.objection_to(EHR, "ended", now_s, now_s - 5) is None
    assert "older than" in used.objection_to(EHR, "ended", now_s, now_s - 5)
    assert used.objection_to(EHR, "fresh", now_s, now_s + 300) is None


def test_a_new_file_takes_tokens_once_no_clock_could_be_so_far_ahead(tmp_path):
    used, now_s = UsedTokens(tmp_path / "used"), int(time.time())
    assert "is new" in used.objection_to(EHR, "early", now_s, now_s + 300)
    assert used.objection_to(EHR, "later", now_s + 61, now_s + 300) is None


def test_the_sample_of_used_tokens_is_still_read(tmp_path):
    sample = Path(__file__).parents[1] / "samples/used-tokens-0.6.0.sqlite"
    used, far_s = UsedTokens(Path(shutil.copy(sample, tmp_path))), 2**33
    assert "used before" in used.objection_to(EHR, "used", far_s, far_s)
    assert used.objection_to(EHR, "fresh", far_s, far_s) is None


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ([], "say who checks callers"),
        (["--ehr", EHR], "needs --keys-url and --url"),
        (["--behind-gateway", "--host", "127.0.0.2"], "another --host needs"),
    ],
)
def test_it_does_not_start_unless_someone_checks_callers(options, cause):
    refused = concordance("cds", "serve", "8090", *options, check=False)
    assert refused.returncode == 2 and cause in refused.stderr
