"""`concordance mcp`."""

from concordance.cli.app import ProfileOption, ServiceOption, SpansOption, UnprovenOption, app
from concordance.errors import ConcordanceError


@app.command()
def mcp(
    accept_unproven: UnprovenOption = False,
    service: ServiceOption = None,
    spans_to: SpansOption = None,
    profile: ProfileOption = None,
) -> None:
    """Let an agent ask, by the Model Context Protocol on standard input and output."""
    import asyncio

    from concordance.client.asynchronous import AsyncClient
    from concordance.wire.service import start_logging
    from concordance.wire.spans import start_tracing

    try:
        from concordance.agent_tools import serve
    except ModuleNotFoundError as error:
        raise ConcordanceError(f"this command needs the `mcp` extra: {error}") from None
    start_logging()
    start_tracing("concordance-mcp", spans_to)
    asyncio.run(serve(AsyncClient.from_profile(profile, service), accept_unproven=accept_unproven))
