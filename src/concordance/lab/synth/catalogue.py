"""The catalogue of a synthetic world: each condition's code, name, synonym and stratum."""

from collections.abc import Iterator

from concordance.lab.synth.vocabulary import SYNONYMS
from concordance.lab.synth.world import FORMS_PER_DISEASE, World


def code(condition: int) -> str:
    """An invented code, shaped like those of ICD-10: a disease, and then its form."""
    disease, form = divmod(condition, FORMS_PER_DISEASE)
    return f"X{disease:02}.{form}"


def synonym(world: World, condition: int) -> str | None:
    """The condition's name with its disease's synonym put in, if the disease has one."""
    disease = world.names[condition - condition % FORMS_PER_DISEASE]
    other = SYNONYMS.get(disease)
    return other and world.names[condition].removesuffix(disease) + other


def catalogue(world: World) -> Iterator[dict[str, object]]:
    """Yields each line of `catalogue.jsonl`."""
    for condition, name in enumerate(world.names):
        entry: dict[str, object] = {"id": code(condition), "text": name}
        if other := synonym(world, condition):
            entry["synonyms"] = [other]
        if world.groups[condition] == "rare":
            entry["stratum"] = "rare"
        yield entry
