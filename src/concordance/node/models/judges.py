"""The models that read a question beside its best few candidates, and weigh those again."""

import math
from collections.abc import Callable, Sequence
from http import HTTPStatus
from string import ascii_uppercase
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import ArrayLike

from concordance.node.models import settings
from concordance.node.models.descriptions import Description
from concordance.node.models.lengths import cut
from concordance.node.models.server import BadReply, Server
from concordance.node.scorer import best_places
from concordance.node.search.arithmetic import Floats

_LIKELIEST_TOKENS = 20  # the most that OpenAI's interface gives
_INSTRUCTION = "Choose the option that fits the case best. Reply with its letter only."
_MOST_RELEVANCE = 1e300  # any more could overflow, and leave no candidate a chance
_LEAST_ODDS = 1e-9  # against the likeliest letter, so that no candidate is left with nothing
_SPACE_MARKS = "Ġ▁"  # which tokenizers write for a space, and some servers pass on
_ONE = Meta(min_length=1)


class _Relevance(Struct):
    index: int
    relevance_score: float


class _Reranked(Struct):
    results: list[_Relevance]


class _Rank(Struct):
    index: int
    score: float


class _Token(Struct):
    token: str
    logprob: float | None  # JSON has no minus infinity


class _Position(Struct):
    top_logprobs: list[_Token]


class _Positions(Struct):
    content: Annotated[list[_Position], _ONE]


class _Choice(Struct):
    logprobs: _Positions


class _Completion(Struct):
    choices: Annotated[list[_Choice], _ONE]


class Reranker:
    """Asks how relevant each description is to the question."""

    def __init__(self, served: settings.Reranker) -> None:
        self.served, self._server = served, Server(served, "/rerank")
        self._takes_texts = False

    def try_out(self, question: str, candidates: Sequence[Description]) -> list[str]:
        """Finds which of the two forms the server takes. Returns words for the fingerprint."""
        try:
            self.judge(question, candidates)
            return []
        except BadReply as error:
            if error.status != HTTPStatus.UNPROCESSABLE_ENTITY:
                raise
        self._takes_texts = True
        self.judge(question, candidates)
        return ["texts"]

    def judge(self, question: str, candidates: Sequence[Description]) -> list[float]:
        """Each one's relevance, on the model's own scale."""
        half = self.served.most_characters // 2
        query, documents = cut(question, half), [cut(str(each), half) for each in candidates]
        if self._takes_texts:
            ranks = self._server.post(list[_Rank], query=query, texts=documents, raw_scores=True)
            numbered = [(each.index, each.score) for each in ranks]
        else:
            reply = self._server.post(_Reranked, query=query, documents=documents)
            numbered = [(each.index, each.relevance_score) for each in reply.results]
        if any(abs(score) > _MOST_RELEVANCE for _, score in numbered):
            raise BadReply(f"{self._server.url} gave a relevance that is out of range")
        return self._server.in_order(numbered, len(candidates))


class LanguageModel:
    """Sets a multiple-choice question, and reads the chances of the reply's first token.

    The model writes nothing, so whatever it is told, it can only weigh the candidates.
    """

    def __init__(self, served: settings.LanguageModel) -> None:
        self.served, self._server = served, Server(served, "/chat/completions")

    def try_out(self, question: str, candidates: Sequence[Description]) -> list[str]:
        """Returns a word for the fingerprint. Change it with any change to `_chances`."""
        self.judge(question, candidates)
        return ["letters-3"]

    def judge(self, question: str, candidates: Sequence[Description]) -> list[float]:
        """The logarithm of each one's chance."""
        return self._chances(self._first_tokens(question, candidates), len(candidates))

    def _first_tokens(self, question: str, candidates: Sequence[Description]) -> list[_Token]:
        half, letters = self.served.most_characters // 2, ascii_uppercase[: len(candidates)]
        lines = [
            f"Case: {' '.join(cut(question, half).split())}",
            "Options, with typical findings:",
        ]
        for letter, each in zip(letters, candidates, strict=True):
            lines.append(f"{letter}. {cut(' '.join(str(each).split()), half // len(letters))}")
        reply = self._server.post(
            _Completion,
            messages=[{"role": "user", "content": "\n".join([*lines, _INSTRUCTION])}],
            max_tokens=1,
            temperature=0,
            logprobs=True,
            top_logprobs=_LIKELIEST_TOKENS,
        )
        return reply.choices[0].logprobs.content[0].top_logprobs

    def _chances(self, tokens: list[_Token], count: int) -> list[float]:
        listed = [0.0 if e.logprob is None else math.exp(min(e.logprob, 0)) for e in tokens]
        said = dict[str, float]()
        for each, chance in zip(tokens, listed, strict=True):
            text = each.token.lstrip(_SPACE_MARKS).strip()
            said[text] = said.get(text, 0) + chance
        letters = ascii_uppercase[:count]
        if not (best := max(said.get(letter, 0) for letter in letters)):
            raise BadReply(f"{self.served.model} must begin with a letter, and not think first")
        # A letter that is not listed has no more than any token that is, or than they all leave.
        unlisted = min(*listed, 1 - sum(listed))
        return [
            math.log(best) + math.log(max(said.get(e, unlisted) / best, _LEAST_ODDS))
            for e in letters
        ]


Judge = Reranker | LanguageModel


def weigh_again(
    judges: Sequence[Judge], question: str, chances: Floats, describe: Callable[[int], Description]
) -> Floats:
    """Each judge in turn shares out the chances of the best few places, if there are any."""
    for judge in judges:
        if best := best_places(chances, judge.served.candidates):
            judged = np.array(judge.judge(question, list(map(describe, best))))
            logs = np.log(chances[best]) + judge.served.weight * judged
            chances[best] = chances[best].sum() * shares(logs)
    return chances


def shares(logs: ArrayLike) -> Floats:
    """Chances in proportion to e to the power of each."""
    values = np.asarray(logs, np.float64)
    found: Floats = np.exp(values - values.max())
    found /= found.sum()
    return found
