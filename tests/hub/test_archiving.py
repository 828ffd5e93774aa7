"""Segments reach a folder or a real S3-compatible store, which outlast the hubs' retention."""

import asyncio
import json
import shutil
import subprocess
from contextlib import ExitStack, suppress
from unittest import mock

import pytest
from msgspec.structs import replace
from pyarrow import parquet
from pyarrow.fs import LocalFileSystem

from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.audit import archiving
from concordance.hub.audit.blocks import DAY_S, Packer
from concordance.hub.config import AuditConfig, Bucket
from concordance.lab.cluster.ports import claim_port
from tests.clusters import eventually
from tests.hub.test_audit_summaries import CATALOGUE, NOW_S, days_later, story
from tests.hub.test_segments import files_of, filled, seal, small_segments, with_history

__all__ = ["small_segments"]


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in files_of(folder)}


def marked(folder):
    folder.mkdir(exist_ok=True)
    (folder / archiving.MARK).touch()
    return folder


def answers_in(folder):
    tables = map(parquet.read_table, files_of(folder))
    return {each for table in tables for each in table["answer_id"].to_pylist()}


async def archive_to(folder, *hubs):
    for hub in hubs:
        hub.settings = {"archive_folder": folder}
        await hub.restart()


@story()
async def test_replicas_share_a_folder_that_keeps_what_they_delete(a, b, c):
    folder = marked(a.folder.with_name("archive"))
    await archive_to(folder, a, b)
    given = await with_history(a, b, c)
    with days_later(1):
        await asyncio.sleep(800)
    held = contents(a.folder / "audit/segments")
    with days_later(91):
        await asyncio.sleep(70)
    assert (contents(folder), files_of(a.folder), a.audit.alert) == (held, [], None)
    assert answers_in(folder) == given


@story(1)
async def test_a_folder_that_is_not_there_raises_the_alert_until_it_is(hub):
    await archive_to(folder := hub.folder.with_name("archive"), hub)
    await with_history(hub)
    await asyncio.sleep(60)
    assert f"cannot archive summaries: {folder / archiving.MARK} is missing" in hub.audit.alert
    marked(folder)
    await asyncio.sleep(60)
    assert (contents(folder), hub.audit.alert) == (contents(hub.folder / "audit/segments"), None)


@story()
async def test_days_that_grew_old_while_the_archiving_replica_was_away_reach_the_archive(a, b, c):
    await archive_to(folder := marked(a.folder.with_name("archive")), c)
    await asyncio.sleep(3)
    await c.kill()
    given = await with_history(a, b)
    with days_later(100):
        c.start()
        await asyncio.sleep(30)
        assert await a.held() == given and "no summaries expire" in a.audit.alert
        await asyncio.sleep(800)
        assert answers_in(folder) == given
        assert [(await hub.held(), hub.audit.alert) for hub in (a, b, c)] == [(set(), None)] * 3


@story(2)
async def test_an_empty_mount_point_gets_nothing_and_no_hub_deletes_what_waits_for_it(a, b):
    (folder := a.folder.with_name("archive")).mkdir()
    await archive_to(folder, a)
    given = await with_history(a, b)
    assert "mount the archive" in a.audit.alert
    with days_later(91):
        await asyncio.sleep(800)
        assert (await a.held(), await b.held(), files_of(folder)) == (given, given, [])
        marked(folder)
        await asyncio.sleep(70)
        assert (await a.held(), await b.held(), answers_in(folder)) == (set(), set(), given)


@story(1)
async def test_a_segment_that_has_left_the_archive_is_copied_again_before_it_expires(hub):
    await archive_to(folder := marked(hub.folder.with_name("archive")), hub)
    given = await with_history(hub)
    await asyncio.sleep(60)
    files_of(folder)[0].unlink()
    with days_later(91):
        await asyncio.sleep(800)
        assert (await hub.held(), answers_in(folder)) == (set(), given)


@story(1)
async def test_a_segment_that_has_rotted_in_the_archive_is_copied_again_before_it_expires(hub):
    await archive_to(folder := marked(hub.folder.with_name("archive")), hub)
    await with_history(hub)
    await asyncio.sleep(60)
    sound = contents(folder)
    (path := files_of(folder)[0]).write_bytes(bytes(path.stat().st_size))
    with days_later(91):
        await asyncio.sleep(800)
        assert await hub.held() == set() and sound.items() <= contents(folder).items()


def test_a_store_is_read_only_for_a_segment_that_is_due(tmp_path):
    held = seal(filled(tmp_path)).segments
    store, segment = object.__new__(archiving._Store), min(held)
    store._files, store._path = LocalFileSystem(), str(held.folder)
    assert store.has_file(segment, is_read=True)
    (held.folder / segment.place).write_bytes(bytes(segment.size_bytes))
    assert store.has_file(segment) and not store.has_file(segment, is_read=True)


@story(1)
async def test_a_volume_that_was_cut_off_after_its_names_holds_up_no_expiry(hub):
    await archive_to(marked(hub.folder.with_name("archive")), hub)
    hub.audit.summaries.add(Packer().pack(NOW_S // DAY_S, CATALOGUE.encoded, []))
    assert hub.audit.summaries.days
    with days_later(91):
        await asyncio.sleep(5)
        assert (hub.audit.summaries.days, hub.audit.alert) == (set(), None)


@story(1)
async def test_a_damaged_segment_is_not_archived_and_holds_up_no_other(hub):
    await with_history(hub)
    folder = marked(hub.folder.with_name("archive"))
    (path := files_of(hub.folder)[0]).write_bytes(path.read_bytes()[::-1])
    await archive_to(folder, hub)
    await asyncio.sleep(65)
    assert f"{path.name} is damaged" in hub.audit.alert
    assert len(files_of(folder)) == len(files_of(hub.folder)) - 1


@story(1)
async def test_a_quiet_hub_that_cannot_seal_says_so_if_it_has_an_archive(hub):
    folder = marked(hub.folder.with_name("archive"))
    with mock.patch("concordance.hub.audit.exchange.find_spec", return_value=None):
        await archive_to(folder, hub)
    hub.answer()
    await asyncio.sleep(1)
    with days_later(1), mock.patch("concordance.hub.audit.sealing._SEGMENT_BYTES", 1 << 20):
        await asyncio.sleep(700)
    assert "not yet put in segments" in hub.audit.alert


def test_a_segment_that_was_cut_short_in_a_folder_is_copied_again(tmp_path):
    held = seal(filled(tmp_path)).segments
    folder = marked(tmp_path / "archive")
    archiving._copy(held.folder, folder, held)
    files_of(folder)[0].write_bytes(b"PAR1")
    archiving._copy(held.folder, folder, held)
    assert contents(folder) == contents(held.folder)


@pytest.mark.parametrize("key", ["endpoint", "region", "access_key", "path"])
def test_a_bucket_must_be_given_in_full(tmp_path, key):
    given = {"endpoint": "https://store.example.org", "region": "eu", "path": "audit/hubs"}
    given |= {"access_key": "hub", "secret_key": "secret"}

    def read(settings):
        lines = (f'{name} = "{value}"' for name, value in settings.items())
        (path := tmp_path / "audit.toml").write_text(
            "\n".join(['folder = "audit"', "[archive_bucket]", *lines])
        )
        return read_settings(path, AuditConfig)

    assert read(given).archive_bucket.secret_key == tmp_path / "secret"
    with pytest.raises(ConcordanceError, match=key):
        read(given | {key: ""})


@pytest.fixture
def bucket(tmp_path):
    """A SeaweedFS on loopback, and a client of it."""
    (data := tmp_path / "weed").mkdir()
    (secret := tmp_path / "secret").write_text("made-up-secret\n")
    keys = {"accessKey": "hub", "secretKey": "made-up-secret"}
    identity = {"name": "hub", "credentials": [keys], "actions": ["Admin"]}
    (tmp_path / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with ExitStack() as stack:
        parts = "master", "volume", "filer", "s3"
        names = [f"{part}.port{kind}" for part in parts for kind in ("", ".grpc")]
        ports = {name: stack.enter_context(claim_port()).getsockname()[1] for name in names}
        options = {"ip": "127.0.0.1", "dir": data, "s3": "true", "s3.config": tmp_path / "s3.json"}
        options |= {"master.telemetry": "false", "s3.port.iceberg": 0, **ports}
        options |= {"master.volumeSizeLimitMB": 16, "volume.minFreeSpace": "1MiB"}
        options |= {"filer.localSocket": "filer.sock", "s3.localSocket": "s3.sock"}
        command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
        log = stack.enter_context((tmp_path / "weed.log").open("w"))
        server = stack.enter_context(subprocess.Popen(command, cwd=data, stdout=log, stderr=log))
        stack.callback(server.kill)
        stack.enter_context(mock.patch.dict("os.environ", AWS_EC2_METADATA_DISABLED="true"))
        from pyarrow.fs import S3FileSystem

        address = f"127.0.0.1:{ports['s3.port']}"
        reach = {"region": "here", "scheme": "http", "endpoint_override": address}
        files = S3FileSystem(
            access_key="hub", secret_key="made-up-secret", allow_bucket_creation=True, **reach
        )

        def takes_a_file():
            with suppress(OSError):
                files.create_dir("audit")
                with files.open_output_stream("audit/trial") as stream:
                    return stream.write(bytes(5_000))

        eventually(takes_a_file, 180)
        yield Bucket(f"http://{address}", "here", "audit/hubs", "hub", secret), files


@pytest.mark.long
@pytest.mark.skipif(not shutil.which("weed"), reason="needs SeaweedFS's weed")
def test_a_real_store_gets_every_segment_whole_and_refuses_a_wrong_key(tmp_path, bucket):
    settings, files = bucket
    segments = seal(filled(tmp_path / "audit"), is_over=True).segments

    async def one_pass(settings):
        archiver = archiving.Archiver(segments, settings, 90)
        with mock.patch.object(archiving, "_EVERY_S", 0.1):
            running = asyncio.create_task(archiver.run())
            while not (archiver.problem or archiver._archived == set(segments) or running.done()):
                await asyncio.sleep(0.05)
        running.cancel()
        await asyncio.wait([running])
        assert running.cancelled()
        return archiver.problem

    def stored():
        return {e.place: files.open_input_file(f"audit/hubs/{e.place}").read() for e in segments}

    assert "ACCESS_DENIED" in asyncio.run(one_pass(replace(settings, access_key="other")))
    assert (asyncio.run(one_pass(settings)), stored()) == (None, contents(segments.folder))
    with files.open_output_stream(f"audit/hubs/{min(segments).place}") as stream:
        stream.write(b"cut short")
    assert (asyncio.run(one_pass(settings)), stored()) == (None, contents(segments.folder))
