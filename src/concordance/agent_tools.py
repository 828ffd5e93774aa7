"""The tools that an agent gets over the Model Context Protocol: `ask`, `checks` and `confirm`.

An agent reads only what a tool returns. So every result says in words what it promises, and a
refusal is an error, which no agent can take for an empty set.
"""

from collections.abc import Awaitable, Callable
from typing import Annotated, Any, NamedTuple

import msgspec
from mcp import MCPError, types
from mcp.server.lowlevel import Server
from mcp.server.stdio import stdio_server
from msgspec import Meta, Struct

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import Refusal
from concordance.errors import ConcordanceError
from concordance.reading.findings import Finding
from concordance.version import __version__
from concordance.wire import spans
from concordance.wire.api import Answer, AnswerOrLeads, Leads
from concordance.wire.promises import as_promised

_Result = dict[str, Any]

_ADVICE = (
    "`checks` is advice, with no guarantee. `answers` is the first set, only reordered, so its "
    "promise stands: "
)
_REMEMBERED = 1_000  # sets
_REFUSED = "The call was refused. This is not an empty set, and it rules nothing out."


class Ask(Struct, forbid_unknown_fields=True):
    """Asks a consortium of hospitals for a small set of conditions that may explain a case.

    Every hospital sees the question, so leave out all that could identify the patient. Pass on the
    whole set with its `promise`, and check that `reading` has the findings as you meant them.
    """

    question: Annotated[str, Meta(description="The case in English: age, sex and findings")] = ""
    findings: Annotated[list[Finding], Meta(description="In place of the question")] = []
    candidates: Annotated[
        list[str] | None,
        Meta(description="Only filters the set, unless the consortium has no catalogue"),
    ] = None


class CheckNext(Struct, forbid_unknown_fields=True):
    """Names the findings that would best tell a set's conditions apart, and which way each points.

    Once any are known, call it again with all of them as `learned`, to reorder that same set. Do
    that in place of a new `ask`, whose promise would not hold after this advice.
    """

    answer_id: Annotated[str, Meta(description="From a recent `ask` of this server")]
    learned: Annotated[list[Finding], Meta(description="Each marked present or absent")] = []


class Confirm(Struct, forbid_unknown_fields=True):
    """Tells the consortium the final diagnosis, in the set or not, if a result was `sampled`.

    Use it only for a diagnosis that a clinician has established, and never for your own guess.
    """

    answer_id: str
    diagnosis: Annotated[str, Meta(description="A condition's name or code")]
    question: Annotated[str, Meta(description="Exactly as it was asked")] = ""
    findings: Annotated[list[Finding], Meta(description="Exactly as they were given")] = []


class _Tool(NamedTuple):
    arguments: type[Struct]
    run: Callable[[Any], Awaitable[_Result]]
    hints: types.ToolAnnotations


def make_server(client: AsyncClient, *, accept_unproven: bool = False) -> Server[Any]:
    """A server whose tools use the client's token."""
    sets: dict[str, Answer] = {}  # so that an agent can't follow up another set than it was given

    async def ask(given: Ask) -> _Result:
        found = await client.ask(
            given.question,
            given.candidates,
            findings=given.findings,
            brief=True,
            details=True,
            accept_unproven=accept_unproven,
        )
        if isinstance(found, Answer):
            sets[found.answer_id] = found
            if len(sets) > _REMEMBERED:
                del sets[next(iter(sets))]
        return {"promise": promise_of(found), **msgspec.to_builtins(found)}

    async def checks(given: CheckNext) -> _Result:
        if (answer := sets.get(given.answer_id)) is None:
            raise ConcordanceError("`answer_id` names none of the sets that `ask` gave lately")
        found = await client.checks(answer, given.learned)
        advice = {"checks": found.checks, "unweighed": found.unweighed}
        same = msgspec.to_builtins(found.reordered(answer))
        return {"promise": _ADVICE + promise_of(answer), **advice, **same}

    async def confirm(given: Confirm) -> _Result:
        confirmed = await client.confirm(
            given.answer_id, given.question, given.diagnosis, findings=given.findings
        )
        return {**msgspec.to_builtins(confirmed)}

    tools = {
        "ask": _Tool(Ask, ask, types.ToolAnnotations(destructive_hint=False)),
        "checks": _Tool(CheckNext, checks, types.ToolAnnotations(read_only_hint=True)),
        "confirm": _Tool(Confirm, confirm, types.ToolAnnotations(idempotent_hint=True)),
    }

    async def list_tools(_: object, __: object) -> types.ListToolsResult:
        return types.ListToolsResult(tools=[_described(*each) for each in tools.items()])

    async def call_tool(_: object, call: types.CallToolRequestParams) -> types.CallToolResult:
        if (tool := tools.get(call.name)) is None:
            raise MCPError(types.INVALID_PARAMS, f"the tools are {', '.join(tools)}")
        with spans.serving(f"tools/call {call.name}", call.meta or {}) as span:
            span.set_attributes({"mcp.method.name": "tools/call", "gen_ai.tool.name": call.name})
            try:
                given = msgspec.convert(call.arguments or {}, tool.arguments)
                return _result(await tool.run(given))
            except Refusal as refusal:
                problem = msgspec.to_builtins(refusal.problem)
            except (ConcordanceError, msgspec.ValidationError) as error:
                problem = {"code": getattr(error, "code", "invalid_request"), "detail": str(error)}
            spans.note_failure(span, problem["code"])
            return _result({"refused": _REFUSED, **problem}, is_error=True)

    server: Server[Any] = Server(
        "concordance", version=__version__, on_list_tools=list_tools, on_call_tool=call_tool
    )
    server.middleware.clear()  # the SDK's own spans record an error's words
    return server


async def serve(client: AsyncClient, *, accept_unproven: bool) -> None:
    """Serves on standard input and output, until the input ends."""
    server = make_server(client, accept_unproven=accept_unproven)
    async with client, stdio_server() as (reading, writing):
        await server.run(reading, writing, server.create_initialization_options())


def promise_of(found: AnswerOrLeads) -> str:
    """What may be concluded from it."""
    if isinstance(found, Leads):
        return f"None. These are only leads, and rule nothing out: {found.unproven}."
    sentences = [
        f"Sets such as `answers` hold the right answer on at least {as_promised(found.coverage)} "
        "of questions like the calibration's, if it is among the candidates or in the catalogue.",
        "That is no chance for this patient or for one condition. The order carries no guarantee.",
    ]
    return " ".join(sentences + [words for applies, words in _remarks(found) if applies])


def _remarks(answer: Answer) -> list[tuple[object, str]]:
    whole = answer.whole_catalogue
    is_marked = any(e.must_not_miss for some in (answer.answers, answer.not_excluded) for e in some)
    return [
        (whole, "This set is the whole catalogue, so nothing is ruled out."),
        (not (answer.answers or whole), "This set is empty: no candidate has enough support."),
        (is_marked, "Name first the conditions that are marked `must_not_miss`."),
        (answer.not_excluded, "The conditions in `not_excluded` can't be ruled out either."),
        (answer.whole_strata, "No condition of the `whole_strata` is ruled out."),
        (answer.unusual, "This question is unlike the calibration's, so its set may mean little."),
        (not all(e.understood for e in answer.reading), "Some of `reading` was not `understood`."),
        (answer.unread, "The hospitals were not given the parts in `unread`."),
    ]


def _described(name: str, tool: _Tool) -> types.Tool:
    """The protocol wants an object at the top of a schema, where msgspec puts a reference."""
    _, types_by_name = msgspec.json.schema_components([tool.arguments])
    schema = types_by_name.pop(tool.arguments.__name__)
    description = " ".join(schema.pop("description").split())
    schema["$defs"] = types_by_name
    return types.Tool(
        name=name, description=description, input_schema=schema, annotations=tool.hints
    )


def _result(fields: _Result, *, is_error: bool = False) -> types.CallToolResult:
    encoded = msgspec.json.encode(fields)
    return types.CallToolResult(
        content=[types.TextContent(text=encoded.decode())],
        structured_content=msgspec.json.decode(encoded),
        is_error=is_error,
    )
