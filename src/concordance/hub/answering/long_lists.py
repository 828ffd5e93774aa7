"""A list that is longer than the cases' lists. docs/guarantees.md proves what is done here.

No cutoff can allow for further candidates, since a scorer may do anything with them. So the nodes
weigh only the start of the list, which is as long as the cases' lists, and the set holds the rest.
"""

from collections.abc import Sequence

from concordance.hub.answering.candidates import Choices, Given, as_candidate, choices_in
from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.wire.api import Candidate, KeptCandidate
from concordance.wire.catalogue import fold

_WEIGHED_FOR_EACH_MORE = 10  # any more would swell the set, though it would still cover


def within_proof(
    epoch: PreparedEpoch, question: str, given: Given | None, choices: Choices, original: str = ""
) -> tuple[Choices, str | None]:
    """The caller's `choices`, cut to what the cases prove, and any `lack_of_proof`.

    If the epoch has reworded the question, a bridge needs the `original` too.
    """
    if not given:
        return choices, lack_of_proof(epoch, question, choices.asked)
    choices, lack = _cut(epoch, question, given, choices)
    for each in () if lack else epoch.earlier:
        its_question = each.epoch.vocabulary.reworded(original or question)
        its, its_lack = _cut_by_earlier(each.epoch, its_question, given)
        if not its_lack and its != [*choices.unweighed]:
            return choices, (
                f"the longest proven list has just changed, so one of {len(given)} candidates is "
                "proven only once this epoch's bridge has ended; ask again in a minute"
            )
    return choices, lack


def as_kept(
    unweighed: Sequence[Candidate], *, are_shortlisted: bool = False
) -> list[KeptCandidate]:
    """They are precautions, and come last. A shorter list needs them for its coverage too."""
    return [KeptCandidate(e.text, 0.0, e.id, True, are_shortlisted) for e in unweighed]


def _cut(
    epoch: PreparedEpoch, question: str, given: Given, choices: Choices
) -> tuple[Choices, str | None]:
    if not (most := _too_long_for(epoch, question, len(choices.asked))):
        return choices, lack_of_proof(epoch, question, choices.asked)
    weighed, unweighed = _parted(given, most)
    too_many = _too_many(len(choices.asked), most)
    kept = () if too_many else unweighed  # leads rule nothing out, so they need not repeat the rest
    own = choices_in(epoch, weighed)._replace(unnumbered=choices.unnumbered, unweighed=kept)
    return own, lack_of_proof(epoch, question, own.asked) or too_many


def _cut_by_earlier(
    epoch: PreparedEpoch, question: str, given: Given
) -> tuple[list[Candidate], bool]:
    """What it would have left unweighed, and whether it would have refused."""
    names = [] if epoch.calibration.catalogue else _names_in(given)
    if not (most := _too_long_for(epoch, question, len(names))):
        return [], lack_of_proof(epoch, question, names) is not None
    lack = lack_of_proof(epoch, question, names[:most]) or _too_many(len(names), most)
    return _parted(given, most)[1], lack is not None


def _too_long_for(epoch: PreparedEpoch, question: str, listed: int) -> int:
    """The longest list that is proven for such a question, or 0 if this one is no longer."""
    cohorts = epoch.summary.cohorts
    if all(listed <= each.longest_list for each in cohorts):
        return 0
    shape = epoch.rule.shape_of(question)
    lengths = (each.longest_list for each in cohorts if each.takes(shape))
    most = max(lengths, default=epoch.summary.longest_list)
    return most if listed > most else 0


def _too_many(listed: int, most: int) -> str | None:
    if listed <= (limit := most - (-most // _WEIGHED_FOR_EACH_MORE)):
        return None
    return (
        f"too many candidates: {listed}, but the calibration had too few lists longer than {most}, "
        f"so a set is given for at most {limit}"
    )


def _names_in(given: Given) -> list[str]:
    """In the caller's order. Spellings of one name count once."""
    return list(dict.fromkeys(fold(as_candidate(each).text) for each in given))


def _parted(given: Given, most: int) -> tuple[Given, list[Candidate]]:
    first = set(_names_in(given)[:most])
    weighed = [each for each in given if fold(as_candidate(each).text) in first]
    rest = (each for each in map(as_candidate, given) if fold(each.text) not in first)
    return weighed, sorted(rest, key=lambda each: each.text)
