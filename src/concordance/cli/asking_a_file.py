"""`concordance ask --file`: a line of JSON for each question, in the file's order."""

from collections import Counter
from contextlib import closing
from pathlib import Path

import msgspec

from concordance.cli.terminal import progress, say_json
from concordance.client.blocking import Client
from concordance.client.errors import InvalidRequest, NotProven, Refusal
from concordance.errors import ConcordanceError
from concordance.files.questions import read_unlabelled
from concordance.wire.api import AnswerOrLeads

_FAILURES_TO_STOP = 20  # in a row, through no fault of the questions


def ask_file(
    path: Path,
    listed: list[str],
    profile: Path | None,
    service: str | None = None,
    *,
    brief: bool = False,
    accept_unproven: bool = False,
) -> None:
    """`listed` stands in where a row has no candidates. It fails unless all are answered."""
    rows = read_unlabelled(path)
    questions = [(row.question, row.candidates or listed or None) for _, row in rows]
    failures, in_a_row = Counter[str](), 0
    with (
        Client.from_profile(profile, service) as client,
        closing(client.ask_all(questions, brief=brief, accept_unproven=accept_unproven)) as results,
        progress("Asking", in_logs=True) as tell,
    ):
        for done, ((line, row), result) in enumerate(zip(rows, results, strict=True), 1):
            which = {"line": line} | ({} if row.id is None else {"id": row.id})
            if isinstance(result, AnswerOrLeads):
                in_a_row = 0
                say_json(which | msgspec.to_builtins(result))
            else:
                failures[result.code] += 1
                in_a_row += not isinstance(result, InvalidRequest)
                detail = result.problem.detail if isinstance(result, Refusal) else str(result)
                if isinstance(result, NotProven):  # so that its diagnosis can be confirmed
                    which |= {key: getattr(result.problem, key) for key in ("answer_id", "sampled")}
                say_json(which | {"code": result.code, "detail": detail})
            tell(done, len(rows))
            if in_a_row == _FAILURES_TO_STOP:
                raise ConcordanceError(f"stopped after line {line} of {path}: {result}")
    if failures:
        causes = ", ".join(f"{count:,} {code}" for code, count in failures.most_common())
        raise ConcordanceError(f"{failures.total():,} of {len(rows):,} got no set: {causes}")
