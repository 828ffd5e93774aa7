"""Copies every segment to the operator's archive, and never deletes or changes a sound one there.

The archive is a folder or an S3-compatible store, laid out like the hub's own folder of segments.
Replicas mostly make the same files, so several may share one archive. A child process does the
copying, so an archive that hangs holds up only the deleting of summaries: see retention.py.
"""

import asyncio
import logging
import os
import time
from collections.abc import Container, Iterable
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.hub.audit.blocks import DAY_S, day_of
from concordance.hub.audit.segments import Archived, Segment, Segments
from concordance.hub.config import Bucket
from concordance.hub.worker import Worker

log = logging.getLogger(__name__)

MARK = ".concordance-archive"  # the operator makes it, so an empty mount point has none
_EVERY_S = 60.0
_AT_ONCE, _LIMIT_S = 16, 900.0  # segments in one call, and its time: 0.2 MB a second
_REQUEST_S = 60.0
_NICENESS = 10


class Archiver:
    """Looks for each segment in the archive once in a run, and again while it is due to expire.

    The first of those later looks reads the archive's copy, and mends it if it is damaged.
    """

    def __init__(self, segments: Segments, archive: Path | Bucket, keep_days: int) -> None:
        self.problem: str | None = None
        self.holds: Archived = {}  # of the days that may expire by tomorrow, even if gone from here
        self._segments, self._archive, self._keep_days = segments, archive, keep_days
        self._archived: set[Segment] = set()
        self._sound: set[Segment] = set()  # those of `holds`, which have been read there

    async def run(self) -> None:
        """Copies new segments, and retries after a failure, until cancelled."""
        while True:
            await asyncio.sleep(_EVERY_S)
            worker, cause = Worker(_NICENESS), None
            last_day = int(time.time()) // DAY_S - self._keep_days
            self._archived -= {each for each in self._segments if day_of(each.volume) <= last_day}
            try:
                cause = await self._copy_new(worker, last_day)
            except TimeoutError:
                cause = "it does not respond"
            except ConcordanceError as error:
                cause = str(error)
                self._archived.clear()  # another may take its place
            except (OSError, EOFError, ValueError) as error:
                cause = str(error)
            finally:
                await worker.aclose()
            self._sound = {each for each in self._archived if day_of(each.volume) <= last_day}
            self.holds = _runs_of(self._sound)
            if cause and not self.problem:
                log.error("cannot archive summaries: %s", cause)
            self.problem = cause and f"cannot archive summaries: {cause}"

    async def _copy_new(self, worker: Worker, last_day: int) -> str | None:
        """The oldest go first, since they are the next to expire. With none, it is still opened."""
        new, cause = sorted(set(self._segments) - self._archived), None
        for first in range(0, len(new) or 1, _AT_ONCE):
            some = new[first : first + _AT_ONCE]
            due = {each for each in some if day_of(each.volume) <= last_day} - self._sound
            async with asyncio.timeout(_LIMIT_S):
                unread = await worker.run(_copy, self._segments.folder, self._archive, some, due)
            self._archived.update(set(some) - unread.keys())
            cause = cause or next(iter(unread.values()), None)
        return cause


def _runs_of(segments: Iterable[Segment]) -> Archived:
    runs: Archived = {}
    for volume, first, end, *_ in sorted(segments):
        if (same := runs.setdefault(volume, [])) and first <= same[-1][1]:
            same[-1] = same[-1][0], max(same[-1][1], end)
        else:
            same.append((first, end))
    return runs


def _copy(
    folder: Path, archive: Path | Bucket, segments: Iterable[Segment], due: Container[Segment] = ()
) -> dict[Segment, str]:
    """Returns those that can't be read here, each with the cause. `due` ones are read there too."""
    source, unread = Segments(folder), {}
    target = _Folder(archive) if isinstance(archive, Path) else _Store(archive)
    for segment in (each for each in segments if not target.has_file(each, is_read=each in due)):
        try:
            data = source.read(segment)
        except (ConcordanceError, OSError) as error:
            unread[segment] = str(error)
        else:
            target.write(segment, data)
    return unread


class _Folder(Segments):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._check_mark()

    def write(self, segment: Segment, data: bytes) -> None:
        super().write(segment, data)
        self._check_mark()  # its share may have gone meanwhile

    def _check_mark(self) -> None:
        if not (mark := self.folder / MARK).exists():
            raise ConcordanceError(
                f"{mark} is missing; mount the archive, or make that file if this is the archive"
            )


class _Store:
    def __init__(self, bucket: Bucket) -> None:
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # all that it could ask for is given
        from pyarrow.fs import S3FileSystem

        self._path = bucket.path.strip("/")
        if not (secret_key := bucket.secret_key.read_text().strip()):
            raise ConcordanceError(f"{bucket.secret_key} is empty")
        scheme, _, address = bucket.endpoint.rstrip("/").partition("://")
        self._files = S3FileSystem(
            access_key=bucket.access_key,
            secret_key=secret_key,
            region=bucket.region,
            scheme=scheme,
            endpoint_override=address,
            connect_timeout=_REQUEST_S,
            request_timeout=_REQUEST_S,
        )

    def has_file(self, segment: Segment, *, is_read: bool = False) -> bool:
        path = f"{self._path}/{segment.place}"
        is_there = bool(self._files.get_file_info(path).size == segment.size_bytes)
        if not (is_there and is_read):
            return is_there
        with self._files.open_input_file(path) as file:
            return segment.is_content(file.read())

    def write(self, segment: Segment, data: bytes) -> None:
        with self._files.open_output_stream(f"{self._path}/{segment.place}") as stream:
            stream.write(data)
        if not self.has_file(segment):
            raise ConcordanceError(f"{self._path} did not keep {segment.place}")
