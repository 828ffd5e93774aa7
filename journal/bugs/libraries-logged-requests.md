# `cds serve` logged a whole chart

**Found by** a tester of the clients. A `Content-Length` that counted characters left bytes over, and the log got the chart with the patient's name.

**Cause.** aiohttp logs its parser's error, which quotes what it read. asyncio likewise logs a failed callback's arguments, the MCP library logs errors' words, and so did a hub's own tracebacks. Nodes also passed on whatever their plug-ins' libraries logged at `INFO`.

**Fix.** Hubs, nodes, `cds serve` and `mcp` share one formatter. Another package's record shows only its logger, file and line, from `WARNING` up. A traceback keeps its frames and classes, and loses its words. Silencing aiohttp alone was not tried, since one library had already been silenced in that way.

**Tests.** `tests/wire/test_logging.py`.

**Cost and limits.** Errors are harder to diagnose. A plug-in that wants its words logged needs a handler of its own. Python's `warnings`, and an error that ends the process, don't pass through the formatter.
