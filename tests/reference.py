"""Brings the tables of docs/reference.md up to date: `python -m tests.reference`.

The code gives the commands, the endpoints, the settings with their defaults, and the refusals.
What a setting or a refusal means is written on the page itself, and is carried over.
"""

import json
import pkgutil
import re
from importlib import import_module
from pathlib import Path

import msgspec.inspect
import typer

from concordance import AsyncClient
from concordance.cli import commands
from concordance.cli.app import app
from concordance.client.errors import refusal_for
from concordance.client.profile import Profile
from concordance.hub.config import HubConfig
from concordance.hub.http.openapi import document
from concordance.node.config import NodeConfig
from concordance.node.models.settings import Served, Settings
from concordance.wire import api

PAGE = Path(__file__).parents[1] / "docs" / "reference.md"
UNWRITTEN = "(say what it means)"
TABLE = re.compile(r"(^\|.*\n\|-.*\n)((?:\|.*\n)*)", re.MULTILINE)
COMMON_OPTIONS = {"--profile", "--header"}


def command_rows(command, words=()):
    if hasattr(command, "commands"):
        for name, each in sorted(command.commands.items()):
            yield from command_rows(each, (*words, name))
        return
    arguments = [each for each in command.params if each.param_type_name == "argument"]
    options = [each.opts[0] for each in command.params if each not in arguments]
    yield (
        f"`{' '.join([*words, *map(usage, arguments)])}`",
        " ".join(command.help.partition("\n\n")[0].split()),
        " ".join(f"`{each}`" for each in options if each not in COMMON_OPTIONS),
    )


def usage(argument):
    name = (argument.metavar or argument.name.upper()).strip("[].").replace("|", r"\|")
    return (name if argument.required else f"[{name}]") + "..." * (argument.nargs == -1)


def endpoint_rows():
    for path, methods in document()["paths"].items():
        for method, operation in methods.items():
            name = operation["operationId"]
            if path.startswith("/v1/") and not name.endswith("_in_service"):
                if api.path_in("{service}", path) in document()["paths"]:
                    path = (
                        api.path_in("{service}", path).replace("/s", "[/s", 1).replace("}", "}]", 1)
                    )
                call = f"`{name}`" * hasattr(AsyncClient, name)
                yield f"`{method.upper()} {path}`", operation["x-role"], operation["summary"], call


def refusal_rows():
    for code, status in api.STATUSES.items():
        problem = api.Problem(type="", title="", status=status, code=code, detail="")
        yield f"`{code}`", str(status), f"`{type(refusal_for(problem)).__name__}`"


def setting_rows(struct, prefix=""):
    for field in msgspec.inspect.type_info(struct).fields:
        kind = getattr(field.type, "types", [field.type])[0]
        kind = getattr(kind, "item_type", kind)
        if isinstance(kind, msgspec.inspect.StructType):
            yield from setting_rows(kind.cls, f"{prefix}{field.name}.")
        else:
            yield f"`{prefix}{field.name}`", default_of(field)


def default_of(field):
    if field.required:
        return "required"
    if field.default in (None, (), "", msgspec.NODEFAULT, msgspec.UNSET):
        return "unset"
    return f"`{json.dumps(field.default)}`"


def model_rows():
    """What the three models share, and then where each differs."""
    shared = list(setting_rows(Served))
    own = [row for row in setting_rows(Settings) if "." in row[0]]
    return shared + [row for row in own if (re.sub(r"\w+\.", "", row[0]), row[1]) not in shared]


def tables():
    """The rows of each generated table, by the heading above it."""
    for module in pkgutil.iter_modules(commands.__path__):
        import_module(f"{commands.__name__}.{module.name}")
    hub, node = list(setting_rows(HubConfig)), list(setting_rows(NodeConfig))
    return {
        "Commands": list(command_rows(typer.main.get_command(app))),
        "In both": [row for row in hub if row in node],
        "hub.toml": [row for row in hub if row not in node],
        "node.toml": [row for row in node if row not in hub],
        "Model options": model_rows(),
        "client.toml": list(setting_rows(Profile)),
        "Endpoints": list(endpoint_rows()),
        "Refusals": list(refusal_rows()),
    }


def updated(page):
    for heading, rows in tables().items():
        table = TABLE.search(page, page.index(f"# {heading}\n"))
        if "| Meaning |" in table[1]:
            meanings = dict(re.findall(r"^\| (.*?) \|.* \| (.*) \|$", table[2], re.MULTILINE))
            rows[:] = [(*row, meanings.get(row[0], UNWRITTEN)) for row in rows]
        lines = "".join(f"| {' | '.join(row)} |\n" for row in rows)
        page = page[: table.start(2)] + lines + page[table.end(2) :]
    return page


if __name__ == "__main__":
    PAGE.write_text(updated(PAGE.read_text()))
