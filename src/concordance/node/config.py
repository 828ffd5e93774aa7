"""A hospital node's configuration file."""

from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlsplit

from msgspec import Meta, Struct
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions
from concordance.reading.conventions import BareDenies, Conventions, Dashes
from concordance.wire.api import Name
from concordance.wire.consortium import Address, Consortium, HubEntry
from concordance.wire.tls import TlsFiles

BUILT_IN_SCORER = "concordance.node.search.scorer:open_scorer"
DEFAULT_MIN_PATIENTS = 5
DEFAULT_SUPPORT_STEP = 8
IDENTITY = "identity/node.pem"  # in the kit and in `data_dir`: see node/renewing.py


class ScorerConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[scorer]` table."""

    factory: Annotated[str, Meta(pattern=r"^[\w.]+:[\w.]+$")] = BUILT_IN_SCORER
    # Above 1, calls overlap; the gain was not measured for a scorer that waits. Off because a
    # plug-in may not be safe in threads, and Python code gains nothing. Raise it for one that
    # waits on a service or computes outside the GIL. See journal/bugs/plug-in-threads-collapse.md.
    concurrency: Annotated[int, Meta(ge=1, le=1024)] = 1  # calls that may run at once
    batch_size: Annotated[int, Meta(ge=1)] = 32  # the most requests in one `score_batch`
    options: dict[str, Any] = {}


class RecordConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[record]` table."""

    max_bytes: Annotated[int, Meta(ge=1 << 20)] = 1 << 30
    # Shows the hospital just what it was asked. Off because questions describe other hospitals'
    # patients. Turn it on if the consortium has agreed to that. See journal/node-record.md.
    keep_text: bool = False
    required: bool = True  # so no score is sent that the record lacks


class NodeConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """node.toml, as docs/reference.md describes it."""

    name: Name
    data_dir: Path
    corpus: Path | None = None  # indexed at start, unless a snapshot was built from it
    exclusions: Path | None = None  # their file, if it is not to be beside the key
    min_patients: Annotated[int, Meta(ge=1)] = DEFAULT_MIN_PATIENTS
    # Gives hubs a table of counts for the shared model, which makes everyone's sets smaller. Off
    # because the hospital must agree to what leaves it. Turn it on once `concordance node counts`
    # has shown that. See journal/tables.md.
    gives_counts: bool | None = None
    # Lets counts be given under a floor of 5. Off because such a table shows most patients'
    # diagnoses. Turn it on only for published or made-up notes. See journal/tables.md.
    records_are_public: bool | None = None
    # The operator vouches that notes with no patient are of different people.
    # Such notes are then indexed, not refused; the gain was not measured. Off because one person's
    # notes could then pass the privacy floor alone. Turn it on only where it is true, as for
    # published case reports. See journal/exports.md.
    each_note_is_a_patient: bool = False
    # True reads each folder of text files as one patient's, whatever its name; the gain was not
    # measured. Unset, only names like p7 pass, since a ward's folder would count as a patient. Set
    # it when other names stop the run: true if each is a patient's, false if not. See
    # journal/export-identity.md.
    folders_are_patients: bool | None = None
    # By a source's name, what it calls the patients of any FHIR export: "id", a system of
    # identifiers, or "own". A run asks for it only if a name could mean two people.
    table_ids: dict[str, str | list[str]] | None = None
    # The operator vouches that the lists name each excluded patient as every source does. A run
    # then goes on though no Patient resource ties the names together; the gain was not measured.
    # Off because a patient would be indexed under a name that the lists lack. Turn it on when a run
    # stops and names it, once the lists are whole. See journal/who-a-patient-is.md.
    lists_give_every_name: bool | None = None
    # These settle layouts that can mean two things. Each is unset, since either guess misreads
    # some hospital's notes. Set one when a run stops and names it. See journal/settled-layouts.md.
    dashes: Dashes | None = None
    bare_denies: BareDenies | None = None
    time_zone: str | None = None
    sections_before_diagnosis: tuple[Annotated[str, Meta(pattern=r"\w")], ...] | None = None
    support_step: Annotated[int, Meta(ge=1, le=16)] = (
        DEFAULT_SUPPORT_STEP  # only fingerprints use it
    )
    proxy: Annotated[str, Meta(pattern=r"^http://.")] | None = None
    routes: dict[Name, Address] | None = None  # by hub: where this node dials it instead
    # Serves the node's own metrics; the gain was not measured. Off because it opens a port, with
    # plain HTTP and no token. Set it to an address inside the hospital, if the hospital monitors
    # its node. No journal entry discusses it.
    metrics_listen: Address | None = None
    scorer: ScorerConfig = ScorerConfig()
    record: RecordConfig | None = None  # unset in a new kit, which a node of 0.4.0 may get
    tls: TlsFiles
    consortium: Consortium

    def __post_init__(self) -> None:
        # Reading the port raises ValueError for a bad one, which is reported like the others.
        if self.proxy and not ((url := urlsplit(self.proxy)).hostname and url.port != 0):
            raise ValueError("`proxy` must look like http://HOST:PORT")
        if type(self.floor) is not int or self.floor < 1:
            raise ValueError("`scorer.options.min_patients` must be a whole number from 1")
        if self.min_patients > max(self.floor, DEFAULT_MIN_PATIENTS):
            raise ValueError(
                "a lower `scorer.options.min_patients` would override `min_patients`; delete one"
            )
        if self.gives_counts and self.floor < DEFAULT_MIN_PATIENTS and not self.records_are_public:
            raise ValueError(
                f"`gives_counts` needs a `min_patients` of {DEFAULT_MIN_PATIENTS} or more, or the "
                "counts would show patients' diagnoses. If the notes are published or made up, "
                "set `records_are_public = true`"
            )

    def check_support_step(self) -> None:
        """Refuses a hospital's wish for more privacy that would have no effect."""
        if self.support_step > DEFAULT_SUPPORT_STEP:
            raise ConcordanceError(
                f"`support_step = {self.support_step}` adds no privacy, since replies are rounded "
                "more coarsely in any case. Delete it from node.toml, and raise `min_patients` "
                "if you want more"
            )

    def routed(self, hub: HubEntry) -> HubEntry:
        """The hub, at the address that this node is to dial."""
        return replace(hub, link_address=(self.routes or {}).get(hub.name, hub.link_address))

    @property
    def has_password(self) -> bool:
        """Whether `proxy` has a login, so that node.toml must be private."""
        return "@" in (self.proxy or "")

    @property
    def kit(self) -> Path:
        """The folder that the node's key belongs to."""
        return self.tls.key.parents[1] if self.tls.key.match(IDENTITY) else self.tls.key.parent

    @property
    def floor(self) -> int:
        """The privacy floor that the scorer is given."""
        floor: int = self.scorer.options.get("min_patients", self.min_patients)
        return floor

    @property
    def needs_patients(self) -> bool:
        """Whether a note with no patient could defeat the floor."""
        return self.floor > 1 and not self.each_note_is_a_patient

    @property
    def reading(self) -> ReadOptions:
        """What it says about the hospital's notes."""
        return ReadOptions(
            without_patient="refuse" if self.needs_patients else "keep",
            folders_are_patients=self.folders_are_patients,
            table_ids=self.table_ids or {},
            lists_give_every_name=bool(self.lists_give_every_name),
            conventions=Conventions(self.dashes, self.bare_denies),
            sections_before_diagnosis=self.sections_before_diagnosis,
            time_zone=self.time_zone,
        )

    @property
    def scoring(self) -> tuple[str, dict[str, Any], int]:
        """The settings on which scores depend: the factory, its options and the rounding step."""
        options = {"min_patients": self.min_patients, **self.scorer.options}
        return self.scorer.factory, options, self.support_step
