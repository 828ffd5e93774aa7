"""A hub checks a sign-on token by its signature, and never asks the provider."""

import asyncio
from urllib.request import urlopen

from tests.hub.test_sign_on import Hub, providers
from tests.known_issues.showing import known, the_fault
from tests.providers import provider, sign_on


@known("it is the same signed text as before")
def test_a_token_ends_when_the_provider_ends_its_clinicians_access(tmp_path, monkeypatch):
    monkeypatch.setattr(providers, "_WAIT_S", 30)

    async def outcome(url, token):
        (hub := Hub(tmp_path)).add(url)
        assert await hub.outcome(token) == "north/ann"
        (await asyncio.to_thread(urlopen, f"{url}/users/ann/revoke-tokens", b"")).close()
        return await hub.outcome(token)

    with provider() as url:
        later = asyncio.run(outcome(url, sign_on(url, "ann", "hubs")))
    with the_fault():
        assert later != "north/ann"
