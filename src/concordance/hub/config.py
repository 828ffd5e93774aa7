"""A hub's configuration file."""

from pathlib import Path
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from concordance.wire.api import (
    BRIDGE_S,
    DEFAULT_DEADLINE_MS,
    DEFAULT_SERVICE,
    DeadlineMs,
    Name,
    Role,
    ServiceName,
)
from concordance.wire.consortium import Address, Consortium
from concordance.wire.tls import TlsFiles


class TokenEntry(Struct, frozen=True, forbid_unknown_fields=True):
    """A token as a hub knows it: by its hash, with its role and rate limit."""

    name: Name
    role: Role
    sha256: str  # of the token's text, in hexadecimal
    rate_per_s: Annotated[float, Meta(gt=0)] = 1_000
    services: tuple[ServiceName, ...] | UnsetType = UNSET  # the only ones that it may ask

    def __post_init__(self) -> None:
        if self.services is not UNSET and self.role != "ask":
            raise ValueError("only a token with the role `ask` can be limited to some services")

    def may_use(self, service: str) -> bool:
        """Whether it is not limited to others."""
        return self.services is UNSET or service in self.services


class Bucket(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[audit.archive_bucket]` table. Nothing is taken from the host's environment."""

    endpoint: Annotated[str, Meta(pattern="^https?://[^/]+/?$")]
    region: Annotated[str, Meta(min_length=1)]
    path: Annotated[str, Meta(pattern="^[^/:]+(/[^/]+)*/?$")]  # the bucket's name, and any prefix
    access_key: Annotated[str, Meta(min_length=1)]
    secret_key: Path


class AuditConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[audit]` table: where answers are recorded, and how much is kept."""

    folder: Path
    keep_days: Annotated[int, Meta(gt=0, le=36_500)] = 90  # for summaries
    file_bytes: Annotated[int, Meta(gt=0)] = 64 << 20
    files: Annotated[int, Meta(gt=0)] | None = None  # the oldest beyond this many are deleted
    # A file is deleted once the newer ones hold this much.
    keep_bytes: Annotated[int, Meta(gt=0)] | None = None
    # With this or either of the last two, old replies also make way when the disk is short, so that
    # they never fill it. Off so that an upgraded hub deletes nothing. Set it on any hub that runs
    # for long, as new kits do. See journal/segments.md.
    keep_replies_days: Annotated[int, Meta(gt=0, le=36_500)] | None = None
    archive_folder: Path | None = None  # for copies of the segments, which hubs never delete
    archive_bucket: Bucket | None = None


class SpotCheckConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[spot_checks]` table: which questions to check with, and how often."""

    questions: Path  # labelled, and not used for calibration
    interval_s: Annotated[float, Meta(gt=0)] = 10
    service: ServiceName = DEFAULT_SERVICE  # the one whose questions they are


class HubConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The whole of `hub.toml`. docs/reference.md describes each key."""

    name: Name
    data_dir: Path
    link_listen: Address
    http_listen: Address  # plain HTTP on a loopback address, TLS on any other
    # For HTTPS, if clients should see another certificate than the link's.
    http_certificate: Path | None = None
    http_key: Path | None = None
    signing_key: Path | None = None  # Ed25519, PEM. An answering-only hub has none.
    # The same bytes on every hub. They key the audit hashes.
    secret: Path
    members: tuple[Name, ...] = ()  # before any `member add` or `member remove`
    budget: Annotated[int, Meta(ge=0)] | None = None  # None: a fifth of the members
    deadline_ms: DeadlineMs = DEFAULT_DEADLINE_MS
    alpha: Annotated[float, Meta(gt=0, lt=1)] = 0.05
    automatic_muting: bool = True
    automatic_rescoring: bool = True  # see hub/calibration/returning.py
    reserve_for_restarts: bool | None = None  # every stored kit of release 0.7.0 has it
    # For how long a change of epoch also serves the earlier sets: see epoch/bridge.py. With 0 a
    # change pays off at once, but a question that is asked again across it may get under 95%.
    bridge_s: Annotated[float, Meta(ge=0, le=3_600)] = BRIDGE_S
    # The most child processes that a busy hub starts to use more cores: see answering/helpers.py.
    # None: two fewer than its cores, and at most 6.
    helpers: Annotated[int, Meta(ge=0, le=64)] | None = None
    # Sends a span for each request to this OTLP collector. Off because it needs the `tracing`
    # extra, and costs the event loop time. Turn it on to see hubs in callers' traces, with a
    # sampler if the hub is busy. See journal/tracing.md.
    spans_to: str | None = None
    tls: TlsFiles
    consortium: Consortium
    tokens: tuple[TokenEntry, ...] = ()
    # Records each answer, which `explain`, `audit` and confirmations need; the gain was not
    # measured. Off without the table, which names its folder: replies take 30 GB a day at 300
    # questions a second. Keep it on for real use, as new kits do. See journal/audit-disk.md.
    audit: AuditConfig | None = None
    # Asks known questions through the live path, to show that more nodes lie than the budget
    # allows. How much sooner that shows was not measured. Off because it needs labelled questions
    # that calibration did not use; turn it on once you have some. It can't see live questions
    # change: see journal/confirmations.md.
    spot_checks: SpotCheckConfig | None = None

    def __post_init__(self) -> None:
        if self.is_replica and self.signing_key is None:
            raise ValueError(f"[consortium] lists {self.name}, so it needs a `signing_key`")
        if self.reserve_for_restarts:
            raise ValueError("take out `reserve_for_restarts`, which let changed nodes count")

    @property
    def is_replica(self) -> bool:
        """Whether it takes part in majorities. If not, it is an answering-only hub."""
        return self.consortium.has_replica(self.name)

    @property
    def https_files(self) -> tuple[Path, Path]:
        """The certificate that clients see, and its key."""
        return self.http_certificate or self.tls.certificate, self.http_key or self.tls.key
