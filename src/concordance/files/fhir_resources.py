"""The FHIR resources that are read, and the references between them.

Only the fields that are used are declared. Where STU3, R4 and R5 differ, a field takes each form.

A reference is reduced to a *name*. That is the resource's id, or `system|value` for an identifier,
or `urn|value` for a bare URN. An id can hold no bar.
"""

import re
from urllib.parse import unquote

import msgspec

from concordance.files.attachments import Attachment

URN = "urn|"
_EMPTY = msgspec.Raw(b"{}")


class _Element(msgspec.Struct, rename="camel", frozen=True, gc=False):
    pass


class _Coding(_Element, frozen=True):
    system: str = ""
    code: str = ""
    display: str = ""


class Concept(_Element, frozen=True):
    """A CodeableConcept."""

    coding: tuple[_Coding, ...] = ()
    text: str = ""


class Identifier(_Element, frozen=True):
    """A business identifier, such as a record number."""

    system: str = ""
    value: str = ""

    @property
    def names(self) -> tuple[str, ...]:
        """Its own name, and that by which a reference with no system finds it."""
        value = self.value.strip().removeprefix("urn:uuid:")
        return (f"{self.system}|{value}", f"|{value}") if value else ()


class Reference(_Element, frozen=True):
    """A link to another resource."""

    reference: str = ""
    type: str = ""
    identifier: Identifier = Identifier()

    def name(self, resource_type: str) -> str:
        """It is empty for a resource of another type."""
        kind, _, id = self.reference.partition("/")
        if kind == resource_type and "/" not in id:
            return id
        if self.type and not self.type.endswith(resource_type):
            return ""
        if self.reference.startswith("urn:"):
            return URN + self.reference.rpartition(":")[2]
        identifier = self.identifier
        if self.reference and not self.reference.startswith("#"):
            forms = r"/([^/?]+)|\?identifier=([^&]+)"
            if not (found := re.search(f"(?:^|/){resource_type}(?:{forms})", self.reference)):
                return ""
            if found[1]:
                return found[1]
            identifier = Identifier(*unquote(found[2]).rpartition("|")[::2])
        return next(iter(identifier.names), "")


class Meta(_Element, frozen=True):
    """Which version of a resource this copy is."""

    version_id: str | int = ""
    last_updated: str = ""


class _Period(_Element, frozen=True):
    start: str = ""
    end: str = ""


class _Context(_Element, frozen=True):
    encounter: tuple[Reference, ...] | Reference = ()
    period: _Period = _Period()


class _Content(_Element, frozen=True):
    attachment: Attachment = Attachment()


class _Relation(_Element, frozen=True):
    code: Concept | str = ""
    target: Reference = Reference()


class _Link(_Element, frozen=True):
    other: Reference = Reference()
    type: str = ""


class _CodeableReference(_Element, frozen=True):
    concept: msgspec.Raw = _EMPTY
    reference: Reference = Reference()


class _Diagnosis(_Element, frozen=True):
    condition: tuple[_CodeableReference, ...] | Reference = ()
    use: tuple[Concept, ...] | Concept = ()
    role: Concept = Concept()
    rank: int = 0


class _Request(_Element, frozen=True):
    method: str = ""
    url: str = ""


class _Entry(_Element, frozen=True):
    request: _Request = _Request()


class _Resource(_Element, frozen=True, tag_field="resourceType", tag=True, kw_only=True):
    id: str = ""
    meta: Meta = Meta()
    contained: tuple[msgspec.Raw, ...] = ()

    def inner(self, reference: str) -> object:
        """The contained resource that a reference such as `#a` names, if any."""
        found = (each for each in self.contained if f"#{_decode_other(each).id}" == reference)
        return next(map(decode, found), None)


class DocumentReference(_Resource, frozen=True, kw_only=True):
    """A note."""

    id: str
    identifier: tuple[Identifier, ...] = ()
    master_identifier: Identifier | None = None
    status: str = ""
    doc_status: str = ""
    type: Concept = Concept()
    subject: Reference = Reference()
    date: str = ""
    created: str = ""  # STU3 has these two in place of `date`
    indexed: str = ""
    period: _Period = _Period()
    context: _Context | tuple[Reference, ...] = ()
    relates_to: tuple[_Relation, ...] = ()
    content: tuple[_Content, ...] = ()

    def dates(self) -> list[str]:
        """All that say how new it is."""
        period = self.context.period if isinstance(self.context, _Context) else self.period
        made = (each.attachment.creation for each in self.content)
        return [period.start, period.end, self.date or self.created or self.indexed, *made]

    def occasion(self) -> tuple[str, str]:
        """Its visit, without any system, and its date."""
        context = self.context
        if not isinstance(context, _Context):
            context = _Context(context, self.period)
        links = context.encounter
        date = context.period.start or self.date or self.created or self.indexed
        for link in (links,) if isinstance(links, Reference) else links:
            if visit := link.name("Encounter"):
                return value_of(visit), date
        return "", date


class Binary(_Resource, frozen=True):
    """The content of an attachment that is kept apart from its note."""

    content_type: str = ""
    data: str = ""
    content: str = ""  # STU3's name for `data`


class Condition(_Resource, frozen=True):
    """A diagnosis. Its two concepts recur, so they are left as JSON, to be decoded once each."""

    verification_status: msgspec.Raw = _EMPTY
    code: msgspec.Raw = _EMPTY
    subject: Reference = Reference()
    encounter: Reference | None = None
    context: Reference = Reference()
    recorded_date: str = ""
    asserted_date: str = ""  # STU3's name for it
    onset_date_time: str = ""


class Encounter(_Resource, frozen=True):
    """A visit."""

    identifier: tuple[Identifier, ...] = ()
    status: str = ""
    subject: Reference = Reference()
    diagnosis: tuple[_Diagnosis, ...] = ()


class Patient(_Resource, frozen=True, kw_only=True):
    """One record of a person, who may have several."""

    id: str
    identifier: tuple[Identifier, ...] = ()
    birth_date: str = ""
    link: tuple[_Link, ...] = ()
    name: msgspec.Raw = _EMPTY
    telecom: msgspec.Raw = _EMPTY
    address: msgspec.Raw = _EMPTY
    contact: msgspec.Raw = _EMPTY
    extension: msgspec.Raw = _EMPTY


class Bundle(_Resource, frozen=True):
    """An export of changes lists what was deleted as bundles of DELETE requests."""

    entry: tuple[_Entry, ...] = ()


class Other(_Element, frozen=True):
    """A resource of any other type."""

    resource_type: str
    id: str = ""


Read = DocumentReference | Binary | Condition | Encounter | Patient | Bundle
_READ_TYPES = frozenset(kind.__name__ for kind in _Resource.__subclasses__())
_decode_read = msgspec.json.Decoder(Read).decode
_decode_other = msgspec.json.Decoder(Other).decode


def decode(line: str | msgspec.Raw) -> Read | Other:
    """A resource of a type that is read must be valid in the fields that are used."""
    try:
        resource: Read = _decode_read(line)
    except msgspec.ValidationError:
        if (other := _decode_other(line)).resource_type in _READ_TYPES:
            raise
        return other
    return resource


def codes(concept: Concept | str) -> list[str]:
    """Older versions have a plain code where newer ones have a concept."""
    return [concept] if isinstance(concept, str) else [each.code for each in concept.coding]


def value_of(name: str) -> str:
    """A name without its system."""
    return name.rpartition("|")[2]
