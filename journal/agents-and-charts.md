# An agent's tools, a chart and a dashboard

## The MCP server

An agent passes on what a tool returns, and reads no manual. So the risks are that it takes a refusal for an empty set, takes 95% for one
patient's chance, or takes leads for a set.

| Choice | Why |
|---|---|
| Each result starts with a `promise` in words | A bare `coverage: 0.95` invites "95% likely". |
| A refusal sets `isError`, and has no `answers` | The protocol shows such a result to the model. A protocol error may reach only the host program. |
| `--accept-unproven` is the command's option, and not the tool's | An agent that is refused would simply set it. |
| There is a second tool, `confirm` | A sampled answer that nobody confirms costs a rank. A tool that could only ask would enlarge everyone's sets. |
| The SDK's low-level server | Its usual one makes schemas from Pydantic models, which would be a second definition of a finding. |
| Standard input and output only | Over HTTP the server would need its own check of callers, and the hubs already have one. |

No language model has used the tools yet. The tests use the SDK's own client.

## The chart

One release is one hub. A chart of all three would have been shorter to install, but `helm upgrade` would then restart them all at once,
and hubs belong on different sites anyway. The service must publish a hub that is not ready, since a hub becomes ready only after nodes have
linked to it and the operator has calibrated.

Nodes have no chart. A joined node's kit has a folder in it, which a Secret can't hold, and `node init` is meant to be run by hand.

Only `helm lint` and `helm template` have seen it. The tests run the rendered command and probes on a real hub.

## The health check

`doctor` takes up to 27 s and dials the hubs, so it would call a sound node unhealthy whenever they are away. `health` asks a hub's event loop
for `/health/live`. A node has no port, so the check sees only that a process holds its lock, and would pass a node whose loop hangs.
Touching a file from the loop would show that, but would put a write to a disk that may hang on the questions' path.

## The dashboard

The test has a real Prometheus scrape a cluster with dead and muted nodes, refusals, spot checks and confirmed diagnoses. Every query must
give a finite value, and the alerts' rules must load and run. Grafana itself has not drawn the file.
