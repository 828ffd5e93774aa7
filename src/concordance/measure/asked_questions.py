"""Reads the labelled questions that `evaluate` and `bench` will ask a running consortium."""

from dataclasses import replace
from pathlib import Path

from msgspec import structs

from concordance.client.blocking import Client
from concordance.errors import ConcordanceError
from concordance.files.giveaways import objection_to_giveaways
from concordance.files.questions import QuestionFile, in_catalogue, read_questions
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Catalogue


def read_for_epoch(
    client: Client,
    path: Path,
    with_lists: bool,
    allow_named_diagnoses: bool = True,
    skips_lacking: bool = False,
) -> QuestionFile:
    """In an open epoch, answers and candidates come back as the catalogue's texts.

    A row's own list then filters its set, unless `with_lists` is false. With `skips_lacking`,
    cases whose answers the catalogue lacks are left out, and `rows` no longer fits.
    """
    epoch = client.status().epoch
    catalogue = Catalogue(client.catalogue()) if epoch and epoch.conditions else None
    if epoch and not (catalogue or with_lists):
        raise ConcordanceError("--no-lists needs an open epoch; use `calibrate --catalogue`")
    default = epoch.default_candidates if epoch else ()
    labelled = read_questions(path, default, catalogue, keeps_lacking=skips_lacking)
    known, lacking = in_catalogue(labelled.questions, catalogue)
    labelled = replace(labelled, questions=known, lacking=len(lacking))
    cases = [(each.question, each.answer) for each in labelled.questions]
    if not allow_named_diagnoses and (objection := objection_to_giveaways(cases, catalogue)):
        raise ConcordanceError(f"{path}: {objection}")
    if catalogue is None:
        return labelled

    def as_asked(question: LabelledQuestion) -> LabelledQuestion:
        names = question.candidates if with_lists else None
        return structs.replace(question, candidates=names and _texts(names, catalogue))

    return replace(labelled, questions=list(map(as_asked, labelled.questions)))


def _texts(names: list[str], catalogue: Catalogue) -> list[str]:
    """A name that the catalogue lacks stays as it is, for the hub to refuse."""
    found = ([catalogue.texts[place] for place in catalogue.find(name)] or [name] for name in names)
    return list(dict.fromkeys(text for texts in found for text in texts))
