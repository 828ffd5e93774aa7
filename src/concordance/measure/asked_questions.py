"""Reads the labelled questions that `evaluate` and `bench` will ask a running consortium."""

from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

from msgspec import structs

from concordance.client.blocking import Client
from concordance.client.errors import NotFound
from concordance.errors import ConcordanceError
from concordance.files.giveaways import objection_to_giveaways
from concordance.files.questions import QuestionFile, in_catalogue, read_questions
from concordance.hub.cases.editions import Edition
from concordance.wire.api import DEFAULT_SERVICE, EpochSummary, LabelledQuestion, Status
from concordance.wire.catalogue import Catalogue, CatalogueEdition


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
    epoch = _newest_epoch(client)
    served = client.edition(epoch.number) if epoch and epoch.conditions else CatalogueEdition([])
    catalogue = Catalogue(served.conditions) if served.conditions else None
    if epoch and not (catalogue or with_lists):
        raise ConcordanceError("--no-lists needs an open epoch; use `calibrate --catalogue`")
    default = epoch.default_candidates if epoch else ()
    edition = Edition.as_served(served, catalogue) if catalogue else None

    @cache
    def in_this_edition(answer: str) -> str:
        if edition and (doubts := edition.doubts([answer])):
            raise ValueError(doubts[answer])
        return edition.read(answer)[0] if edition else answer

    labelled = read_questions(
        path, default, catalogue, keeps_lacking=skips_lacking, renamed=in_this_edition
    )
    known, lacking = in_catalogue(labelled.questions, catalogue)
    labelled = replace(labelled, questions=known, lacking=len(lacking))
    cases = [(each.question, each.answer) for each in labelled.questions]
    if not allow_named_diagnoses and (objection := objection_to_giveaways(cases, catalogue)):
        raise ConcordanceError(f"{path}: {objection}")
    with suppress(NotFound):  # by a hub that has yet to be upgraded
        client.note_shown([each.question for each in labelled.questions])
    if catalogue is None:
        return labelled

    def as_asked(question: LabelledQuestion) -> LabelledQuestion:
        names = question.candidates if with_lists else None
        return structs.replace(question, candidates=names and _texts(names, catalogue))

    questions = list(map(as_asked, labelled.questions))
    return replace(labelled, questions=questions, catalogue=catalogue)


def require_same_catalogue(client: Client, labelled: QuestionFile, epoch: int) -> None:
    """Refuses if the answers came in an epoch that the cases were not labelled for."""
    conditions = labelled.catalogue.conditions if labelled.catalogue else ()
    if conditions and client.edition(epoch).conditions != list(conditions):
        raise ConcordanceError(
            f"by epoch {epoch}, the catalogue is not the one that the cases were read in; "
            "run the command again"
        )


def _newest_epoch(client: Client) -> EpochSummary | None:
    """A hub that is cut off still shows its old epoch, so every hub is asked."""
    views = [
        each
        for each in client.statuses(service=client.profile.service).values()
        if isinstance(each, Status)
    ]
    epochs = [each.epoch for each in views or [client.status()] if each.epoch]
    epochs = [e for e in epochs if e.service == (client.profile.service or DEFAULT_SERVICE)]
    return max(epochs, key=lambda each: each.number, default=None)


def _texts(names: list[str], catalogue: Catalogue) -> list[str]:
    """A name that the catalogue lacks stays as it is, for the hub to refuse."""
    found = ([catalogue.texts[place] for place in catalogue.find(name)] or [name] for name in names)
    return list(dict.fromkeys(text for texts in found for text in texts))
