# Two slips about hubs of another release

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The operator's tester | An old answering-only hub died during an upgrade and was removed. Every calibration was still refused, until the replicas restarted. | A hub was known to be too old until it linked again | It is forgotten when it is removed |
| The tester who ran the outside check | `status` named no version for a hub that was turned away, though the docs promise it | Only nodes' reasons were kept | The `unreachable` alerts give the reason |

The tests are in `tests/hub/test_peers.py`. Neither fix costs anything.
