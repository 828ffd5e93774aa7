"""Copies every segment to the operator's archive, and never deletes or changes a sound one there.

The archive is a folder or an S3-compatible store, laid out like the hub's own folder of segments.
Replicas mostly make the same files, so several may share one archive. A child process does the
copying, so an archive that hangs holds up nothing else.
"""

import asyncio
import logging
import os
from collections.abc import Iterable
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.hub.audit.segments import Segment, Segments
from concordance.hub.config import Bucket
from concordance.hub.worker import Worker

log = logging.getLogger(__name__)

_EVERY_S = 60.0
_AT_ONCE, _LIMIT_S = 16, 900.0  # segments in one call, and its time: 0.2 MB a second
_REQUEST_S = 60.0
_NICENESS = 10


class Archiver:
    """Each run of the hub looks for every segment in the archive once."""

    def __init__(self, segments: Segments, archive: Path | Bucket) -> None:
        self.problem: str | None = None
        self._segments, self._archive = segments, archive
        self._archived: set[Segment] = set()

    async def run(self) -> None:
        """Copies new segments, and retries after a failure, until cancelled."""
        while True:
            await asyncio.sleep(_EVERY_S)
            worker, cause = Worker(_NICENESS), None
            try:
                cause = await self._copy_new(worker)
            except TimeoutError:
                cause = "it does not respond"
            except (ConcordanceError, OSError, EOFError, ValueError) as error:
                cause = str(error)
            finally:
                await worker.aclose()
            if cause and not self.problem:
                log.error("cannot archive summaries: %s", cause)
            self.problem = cause and f"cannot archive summaries: {cause}"

    async def _copy_new(self, worker: Worker) -> str | None:
        """The oldest go first, since they are the next to be deleted here."""
        self._archived.intersection_update(self._segments)
        new, cause = sorted(set(self._segments) - self._archived), None
        for first in range(0, len(new), _AT_ONCE):
            some = new[first : first + _AT_ONCE]
            async with asyncio.timeout(_LIMIT_S):
                unread = await worker.run(_copy, self._segments.folder, self._archive, some)
            self._archived.update(set(some) - unread.keys())
            cause = cause or next(iter(unread.values()), None)
        return cause


def _copy(folder: Path, archive: Path | Bucket, segments: Iterable[Segment]) -> dict[Segment, str]:
    """Returns those that can't be read here, each with the cause."""
    source, unread = Segments(folder), {}
    target = _Folder(archive) if isinstance(archive, Path) else _Store(archive)
    for segment in (each for each in segments if not target.has(each)):
        try:
            data = source.read(segment)
        except (ConcordanceError, OSError) as error:
            unread[segment] = str(error)
        else:
            target.write(segment, data)
    return unread


class _Folder(Segments):
    def __init__(self, folder: Path) -> None:
        if not folder.is_dir():  # or a share that is not mounted would fill this disk
            raise ConcordanceError(f"{folder} is not a folder")
        super().__init__(folder)

    def has(self, segment: Segment) -> bool:
        return self.has_file(segment)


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

    def has(self, segment: Segment) -> bool:
        found = self._files.get_file_info(f"{self._path}/{segment.place}")
        return bool(found.size == segment.size_bytes)

    def write(self, segment: Segment, data: bytes) -> None:
        with self._files.open_output_stream(f"{self._path}/{segment.place}") as stream:
            stream.write(data)
        if not self.has(segment):
            raise ConcordanceError(f"{self._path} did not keep {segment.place}")
