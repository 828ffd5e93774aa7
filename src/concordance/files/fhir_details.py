"""What a FHIR export says of who a patient is, which must not leave the hospital in a case."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec

from concordance.files.fhir_resources import Patient

_NAMES = frozenset({"family", "given", "text"})  # of a HumanName
# Of a ContactPoint or an Address.
_PHRASES = frozenset({"value", "line", "text", "city", "district", "postalCode"})


class Details(NamedTuple):
    """Of a patient and their contacts."""

    names: tuple[str, ...] = ()
    phrases: tuple[str, ...] = ()  # numbers, addresses and the date of birth
    birth_dates: tuple[str, ...] = ()  # which are sought in other forms too


DescribedAs = Callable[[str, Details], None]  # hears of each record of a patient


def details_of(patient: Patient) -> Details:
    """The fields are read loosely, since their shapes differ between versions of FHIR."""
    fields = patient.name, patient.telecom, patient.address, patient.contact, patient.extension
    name, telecom, address, contacts, extensions = map(msgspec.json.decode, fields)
    names, places = [name], [telecom, address]
    for contact in _objects(contacts):
        names.append(contact.get("name"))
        places += [contact.get("telecom"), contact.get("address")]
    for extension in _extensions(extensions):  # such as a place of birth
        names.append(extension.get("valueHumanName"))
        places += [extension.get("valueContactPoint"), extension.get("valueAddress")]
        if str(extension.get("url")).endswith("mothersMaidenName"):
            names.append(extension.get("valueString"))
    birth = [patient.birth_date] if len(patient.birth_date) > len("2000-01") else []
    numbers = [each.value for each in patient.identifier]
    phrases = (*_texts(places, _PHRASES), *numbers, *birth)
    return Details(tuple(_texts(names, _NAMES)), phrases, tuple(birth))


def _extensions(value: object) -> Iterator[dict[str, object]]:
    for each in _objects(value):
        yield each
        yield from _extensions(each.get("extension"))


def _objects(value: object) -> list[dict[str, object]]:
    return [each for each in value if isinstance(each, dict)] if isinstance(value, list) else []


def _texts(value: object, keys: frozenset[str]) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, list):
        for each in value:
            yield from _texts(each, keys)
    elif isinstance(value, dict):
        yield from _texts([each for key, each in value.items() if key in keys], keys)
