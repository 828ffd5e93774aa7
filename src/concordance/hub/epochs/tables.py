"""Makes an epoch ready to answer, and is the hub's only cache of cutoff tables."""

import asyncio
import logging
import time
from collections.abc import Iterable
from weakref import WeakValueDictionary

from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord, Mute
from concordance.epoch.rule import EpochRule
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.vocabulary import Vocabulary
from concordance.hub.nodes.drift import DriftCheck
from concordance.wire.numbering import Numbering

log = logging.getLogger(__name__)


class Tables:
    """Builds one table at a time. Each stays while an epoch uses it, and so does the last built."""

    def __init__(self, drift: DriftCheck) -> None:
        self._drift = drift
        self._rules: WeakValueDictionary[EpochRecord, EpochRule] = WeakValueDictionary()
        self._vocabularies: WeakValueDictionary[bytes, Vocabulary] = WeakValueDictionary()
        self._last_built: EpochRule | None = None  # a calibration's, which its epoch will soon want
        self._building = asyncio.Lock()

    async def rule(self, record: EpochRecord, calibration: Calibration) -> EpochRule:
        """The epoch's rule, from the cache or built in a thread. One is built at a time."""
        key = _rule_key(record)
        async with self._building:
            if (rule := self._rules.get(key)) is None:
                self._last_built, started_s = None, time.monotonic()
                rule = await asyncio.to_thread(_built, record, calibration)
                self._rules[key] = self._last_built = rule
                log.info("built a cutoff table in %.1f s", time.monotonic() - started_s)
            return rule

    async def prepare(self, record: EpochRecord, calibration: Calibration) -> PreparedEpoch:
        """Builds the rule, and meanwhile checks that the nodes still score as calibrated."""
        # Nodes are checked before the switch, so that none is missing because of it.
        rule, vocabulary, _ = await asyncio.gather(
            self.rule(record, calibration),
            self._vocabulary(record.calibration_digest, calibration),
            self._drift.include(record, calibration),
        )
        lists = (each.asked.candidates for each in calibration.cutoff)
        numbering = None if calibration.catalogue else await asyncio.to_thread(Numbering, lists)
        return PreparedEpoch(record, calibration, rule, vocabulary, numbering)

    async def _vocabulary(self, digest: bytes, calibration: Calibration) -> Vocabulary:
        if (found := self._vocabularies.get(digest)) is None:
            questions = [each.asked.question for each in calibration.cutoff]
            found = self._vocabularies[digest] = await asyncio.to_thread(Vocabulary, questions)
        return found

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Stop checking nodes against any other epoch."""
        self._drift.keep_only(records)


def _built(record: EpochRecord, calibration: Calibration) -> EpochRule:
    rule = EpochRule(record, calibration)
    _ = rule.size_bound  # which takes too long for the event loop
    return rule


def _rule_key(record: EpochRecord) -> EpochRecord:
    """The record without what is known not to bear on a set. So any new field counts."""
    muted = sorted((Mute(each.name, each.cause, "", 0, None) for each in record.muted), key=repr)
    history = {"number": 0, "parent": 0, "earlier": (), "released": ()}
    return replace(record, muted=tuple(muted), usual_size=0, promised_size=0, **history)
