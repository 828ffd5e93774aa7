"""What a fresh kit's process does with its files."""

import asyncio
import os
import subprocess
import sys

from cryptography.hazmat.primitives import serialization

from concordance.files.settings import read_settings
from concordance.hub.app import Hub
from concordance.hub.config import HubConfig
from concordance.hub.http.status import status_of
from concordance.provision.storage import read_key
from concordance.wire.certificates import new_key


def test_p3_the_name_of_a_new_data_folder_reaches_the_disk(authority, monkeypatch):
    kit, synced = authority.kit("hub-0"), set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))

    async def start():
        Hub(read_settings(kit / "hub.toml", HubConfig))

    asyncio.run(start())
    assert {kit.stat().st_ino, (kit / "data").stat().st_ino} <= synced


def test_an_encrypted_key_is_an_error_and_no_prompt(authority):
    key = authority.kit("hub-0") / "tls.key"
    lock = serialization.BestAvailableEncryption(b"secret")
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, lock
    key.write_bytes(read_key(key).private_bytes(*form))
    load = (
        "from pathlib import Path; from concordance.wire.tls import *; "
        "Credentials(TlsFiles(*map(Path, ['authority.crt', 'tls.crt', 'tls.key'])))"
    )
    done = subprocess.run(
        [sys.executable, "-c", load],
        cwd=key.parent,
        input="",
        capture_output=True,
        text=True,
        start_new_session=True,  # without a terminal, OpenSSL prompts on standard error
    )
    assert "ConcordanceError: cannot load" in done.stderr
    assert "pass phrase" not in done.stderr


def test_a_renewal_that_does_not_load_leaves_the_old_expiry_in_the_status(authority):
    async def run():
        hub = Hub(read_settings(authority.kit("hub-0") / "hub.toml", HubConfig))
        before_s = status_of(hub.parts).certificate_expires_s
        authority.issue("hub-0", new_key().public_key(), 1_000)  # for a key that the hub lacks
        assert not hub.parts.credentials.refresh()
        assert status_of(hub.parts).certificate_expires_s == before_s

    asyncio.run(run())
