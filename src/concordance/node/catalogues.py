"""Fetches the catalogues that hubs want, and has each scorer prepare for them.

A catalogue is pulled once, in pieces, from any hub that wants it, and checked against its digest.
What a hub wanted is kept while its link is down, and so is what the pinned epoch uses. A node that
is dialled again is therefore ready at once.
"""

import asyncio
import hashlib
import logging
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple

import msgspec

from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.matching import describe_matches
from concordance.node.scorer import OpenScorer
from concordance.node.search.documents import first_documents
from concordance.node.search.fit_turns import unless
from concordance.node.threads import in_thread
from concordance.wire.catalogue import MAX_CATALOGUE_BYTES, Catalogue
from concordance.wire.channel import Channel
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    CATALOGUE_PIECE_BYTES,
    MAX_PREPARATIONS,
    CataloguePiece,
    CataloguePull,
    Preparation,
)

log = logging.getLogger(__name__)

_PIECE_TIMEOUT_S = 10.0
# Heartbeats and questions wait behind a piece, so each is sized to cross the line in this time.
_PIECE_S = 0.2
_SMALLEST_PIECE_BYTES = 8 << 10
_SAMPLED_DOCUMENTS = 10_000
# After a failure to fetch or to prepare. The wait doubles.
_FIRST_RETRY_S = 1.0
_LONGEST_RETRY_S = 300.0


class _Work(NamedTuple):
    """The preparing of one scorer for one catalogue, under way or finished."""

    scorer: OpenScorer
    task: asyncio.Task[None]


class Catalogues:
    """`find` gives the scorer for a fingerprint, and `changed` hears when readiness has."""

    def __init__(
        self, find: Callable[[str], OpenScorer | None], changed: Callable[[], None]
    ) -> None:
        self._find = find
        self._changed = changed
        self._wanted: dict[str, tuple[Preparation, ...]] = {}  # by hub, the latest word last
        self._in_use: dict[Preparation, int] = {}  # with the last epoch that asked for each
        self._downloads = _Downloads()
        self._work: dict[Preparation, _Work] = {}
        self._ready: dict[Preparation, OpenScorer] = {}
        self._failed: set[Preparation] = set()

    @property
    def prepared(self) -> tuple[Preparation, ...]:
        """The pairs of a scorer and a catalogue that are ready for questions."""
        return tuple(self._ready)

    @property
    def is_preparing(self) -> bool:
        """Whether a hub does well to wait. What has failed once may fail for ever."""
        return bool(self._work.keys() - self._ready.keys() - self._failed)

    def scorer_for(self, preparation: Preparation) -> OpenScorer | None:
        """The scorer that is ready for this catalogue, or None."""
        return self._ready.get(preparation)

    def want(self, channel: Channel, preparations: tuple[Preparation, ...]) -> None:
        """Replaces what this hub wants, and starts any download or preparation that it needs."""
        self._wanted.pop(channel.peer.name, None)
        self._wanted[channel.peer.name] = preparations
        self._downloads.offer(channel, {each.catalogue for each in preparations})
        self.reconcile()

    def mark_in_use(self, preparation: Preparation | None, epoch: int) -> None:
        """One of the pinned epoch's services asks for this, or for no catalogue.

        The earlier epochs' are let go, unless a hub still wants them: its service may be quiet.
        """
        wanted = {each for told in self._wanted.values() for each in told}
        in_use = {each: at for each, at in self._in_use.items() if at == epoch or each in wanted}
        if preparation:
            in_use[preparation] = epoch
        has_changed, self._in_use = in_use.keys() != self._in_use.keys(), in_use
        if has_changed:
            self.reconcile()

    def take_piece(self, channel: Channel, piece: CataloguePiece) -> None:
        """Adds a piece from a hub to its download."""
        self._downloads.take_piece(channel, piece)

    def lose(self, channel: Channel) -> None:
        """Stops pulling from a hub whose link has ended. What it wanted is kept."""
        self._downloads.offer(channel, set())

    def reconcile(self) -> None:
        """Start what is wanted and drop what is not. Call it when the scorers have changed."""
        before = self.prepared, self.is_preparing
        wanted = list(chain(self._in_use, *reversed(self._wanted.values())))
        if newest := self._find(""):  # the next calibration will want it, and may not wait for it
            wanted += [Preparation(newest.fingerprint, each.catalogue) for each in wanted]
        found = {each: scorer for each in wanted if (scorer := self._find(each.fingerprint))}
        scorers = dict(list(found.items())[:MAX_PREPARATIONS])
        for preparation, work in list(self._work.items()):
            # The same documents, indexed again, give another scorer with the same fingerprint.
            # The old one then serves until the new one is prepared.
            if scorers.get(preparation) is not work.scorer:
                self._work.pop(preparation).task.cancel()
                self._failed.discard(preparation)
        for preparation, scorer in scorers.items():
            if preparation not in self._work:
                task = asyncio.create_task(self._prepare(preparation, scorer))
                self._work[preparation] = _Work(scorer, task)
        self._downloads.keep_only({each.catalogue for each in scorers})
        for preparation in self._ready.keys() - scorers.keys():
            del self._ready[preparation]
        if (self.prepared, self.is_preparing) != before:
            self._changed()

    async def _prepare(self, preparation: Preparation, scorer: OpenScorer) -> None:
        catalogue = await self._downloads.get(preparation.catalogue)
        wait_s = _FIRST_RETRY_S
        while True:
            try:
                self._ready[preparation] = await _prepared(scorer, catalogue)
            except Exception:  # a plug-in may raise anything, and its words may quote a note
                log.exception("the scorer could not prepare for a catalogue")
                if preparation not in self._failed:
                    self._failed.add(preparation)
                    self._changed()
                await asyncio.sleep(wait_s)
                wait_s = min(2 * wait_s, _LONGEST_RETRY_S)
            else:
                log.info("ready for a catalogue of %d conditions", len(catalogue))
                self._changed()
                return await in_thread(partial(_log_matches, scorer, catalogue))


async def _prepared(scorer: OpenScorer, catalogue: Catalogue) -> OpenScorer:
    """Cancelling it lets the fit, if there is one, make way for others."""
    unwanted = threading.Event()
    try:
        return await in_thread(lambda: unless(unwanted, partial(scorer.for_catalogue, catalogue)))
    finally:
        unwanted.set()


def _log_matches(scorer: OpenScorer, catalogue: Catalogue) -> None:
    if scorer.snapshot:
        with suppress(OSError, EOFError, ValueError, zlib.error):  # old formats keep no documents
            sample = first_documents(scorer.snapshot, _SAMPLED_DOCUMENTS)
            matches = describe_matches(sample, catalogue, DEFAULT_MIN_PATIENTS)
            log.info("checked up to %d notes. %s", _SAMPLED_DOCUMENTS, matches)


class _Downloads:
    """Catalogues by digest, fetched or on their way, and the links that can send them."""

    def __init__(self) -> None:
        self._offers: dict[Channel, set[bytes]] = {}
        self._new_offer = asyncio.Event()
        self._fetches: dict[bytes, asyncio.Task[Catalogue]] = {}
        # By link, digest and offset. None stands for a piece that will not come.
        self._pulls: dict[tuple[Channel, bytes, int], asyncio.Future[CataloguePiece | None]] = {}

    def offer(self, channel: Channel, digests: set[bytes]) -> None:
        """Says what this link can send from now on."""
        self._offers.pop(channel, None)
        if digests:
            self._offers[channel] = digests
            self._new_offer.set()
        for (asked, digest, _), piece in self._pulls.items():
            if asked is channel and digest not in digests and not piece.done():
                piece.set_result(None)

    def take_piece(self, channel: Channel, piece: CataloguePiece) -> None:
        if piece.total > MAX_CATALOGUE_BYTES or (piece.total and not piece.data):
            raise Violation("sent a piece of a catalogue that is too large, or an empty piece")
        awaited = self._pulls.get((channel, piece.catalogue, piece.offset))
        if awaited is not None and not awaited.done():
            awaited.set_result(piece if piece.total else None)

    async def get(self, digest: bytes) -> Catalogue:
        if digest not in self._fetches:
            self._fetches[digest] = asyncio.create_task(self._fetch(digest))
        return await asyncio.shield(self._fetches[digest])  # other scorers may be waiting too

    def keep_only(self, digests: set[bytes]) -> None:
        for digest in self._fetches.keys() - digests:
            self._fetches.pop(digest).cancel()

    async def _fetch(self, digest: bytes) -> Catalogue:
        """Goes on from the same offset with another hub, if one fails part of the way."""
        content, failed = bytearray(), set[Channel]()
        wait_s, size = _FIRST_RETRY_S, _SMALLEST_PIECE_BYTES
        while True:
            pull, asked_s = CataloguePull(digest, len(content), size), time.monotonic()
            sources = (link for link, digests in self._offers.items() if digest in digests)
            channel = next((link for link in sources if link not in failed), None)
            if channel is None:
                self._new_offer.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        await self._new_offer.wait()
                failed, wait_s = set(), min(2 * wait_s, _LONGEST_RETRY_S)
            elif (piece := await self._pull(channel, pull)) is None:
                failed.add(channel)
            else:
                content += piece.data
                if len(content) < piece.total:
                    size = _next_size(len(piece.data), time.monotonic() - asked_s)
                    continue
                try:
                    return await in_thread(partial(_decode, bytes(content), digest))
                except (ConcordanceError, msgspec.DecodeError) as error:
                    log.error("%s sent a catalogue that is unusable: %s", channel.peer.name, error)
                    content = bytearray()
                    failed.add(channel)

    async def _pull(self, channel: Channel, pull: CataloguePull) -> CataloguePiece | None:
        key = channel, pull.catalogue, pull.offset
        awaited = self._pulls[key] = asyncio.Future[CataloguePiece | None]()
        channel.send(pull)
        try:
            async with asyncio.timeout(_PIECE_TIMEOUT_S):
                return await awaited
        except TimeoutError:
            return None
        finally:
            if self._pulls.get(key) is awaited:
                del self._pulls[key]


def _next_size(last_bytes: int, took_s: float) -> int:
    fitting = int(last_bytes * _PIECE_S / max(took_s, 1e-6))
    return min(max(fitting, _SMALLEST_PIECE_BYTES), CATALOGUE_PIECE_BYTES)


def _decode(content: bytes, digest: bytes) -> Catalogue:
    if hashlib.sha256(content).digest() != digest:
        raise ConcordanceError("it does not match its digest")
    return Catalogue.decode(content)
