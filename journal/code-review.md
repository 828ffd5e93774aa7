# Reading the hub and the node against what they rely on

A line-by-line reading of `wire/`, `hub/` (but not muting), `node/` (but not search), `epoch/`,
`provision/` (but not `doctor/`) and `durable.py`, leaving out `hub/monitoring/coverage_alarm.py`, made by a model that had not written them. It found no way to a wrong
set or to a breach of P1 to P5 there. What it did find would have cost availability, or misled an
operator. Each fix has a test.

## Bugs

| Where | What went wrong | Fix |
|---|---|---|
| `hub/epochs.py` | Epoch 3 repeats epoch 1's calibration, and epoch 2 becomes active while 3's table is being built. Dropping epoch 1 dropped the replay check that 3 shared. Every node then stayed unchecked, and the hub refused until restarted. | Keep the checks of the prepared epochs and of the one being prepared. |
| `hub/asking/fanout.py` | The door counted questions, not bytes. It let 200 questions of 70 kB in at once, and a link is dropped at 8 MiB unread. So one caller could cut off honest nodes on slow lines. | Shed load once 6 MiB of questions wait for a quorum. |
| `hub/asking/fanout.py` | An observer that raised at a deadline left the rest of its batch waiting for ever. No observer is known to raise. | Log it and go on. |
| `hub/links/accepting.py` | Anything but an `OSError` from one connection's handshake would have ended the hub, through its task group. No such error was seen. | Log it and go on. |
| `hub/monitoring/status.py` | The hub's expiry came from its certificate file. A renewal that did not load cleared the alert, while the old certificate stayed in use. | Report the one that is loaded. |
| `hub/http/asking.py` | `/health/ready` said yes while too few nodes were confirmed, when every question is refused. | Apply the same count as an answer does. |
| `node/desk.py` | A scorer that raised `CancelledError` ended its thread. With one thread, the node was silent until restarted. | Any exception fails only that call. |

## Mismatches with libraries

| Read | Found | Fix |
|---|---|---|
| uvicorn 0.59, `httptools_impl.py`, and its issue 157 | Its limit on headers is only for the h11 parser. Its one timer runs from a response to the next byte, so a silent or unfinished request holds a descriptor for ever. Neither needs a token. | `hub/http/connection.py`: 64 KiB of unfinished headers, and 120 s of silence. |
| uvloop 0.24, `connect_accepted_socket` | Cancelled, it closes a plain transport without calling `connection_lost`. A hub stopped while accepting logged a traceback, and waited out its whole 10 s for that connection. | Shield the call. |
| msgspec's `pattern` | Python's `$` also matches before a final newline. A token could be issued as `"ward\n"`, and no request could revoke it. | `(?!\n)$`, which JSON Schema reads too. |
| `ssl`, `load_cert_chain` | Without a password, OpenSSL prompts on the terminal for an encrypted key. At a renewal that would stop the loop. | Always pass one. |
| fsync and rename | The store synced the folders that it made, but the hub made `data_dir` first, so that name was never synced. Nor were the audit folder's and the kits'. | `durable.make_folder`. |
| `sqlite3` on Python 3.13 | Threads that share a connection disturb each other's queries. Behind a threaded wrapper, the built-in scorer raised and gave other scores, which the replay check caught. Alone, it runs on one thread. | A lock around each query, in `node/search/lexicon.py`. |
| aiohttp | Its certificate error has no `os_error` before 3.13.4, so an untrusted hub gave an `AttributeError`. Seven older releases failed, from 3.10.0 to 3.13.3. | The lower bound is 3.13.4. |
| typer 0.36 | It needs rich 13.8. | The lower bound is 13.8. |

Two more environments ran parts of the short tests, without the browser's.

| Environment | Tests | Result |
|---|---|---|
| Python 3.11, each dependency at its lower bound | hub, wire, node, client, cli, provision, the small cluster and the demo | 228 pass. One of them first needed its own stub fixed. |
| Python 3.13 from conda-forge, the newest dependencies | hub, wire, node, client, provision, search, epoch, merge and end to end | 644 pass with that lock. Without it, several end-to-end tests fail. |

## Suspected, and found sound

- A five-byte array header that claims 134 million items. msgspec 0.19 and 0.23 refuse it at once,
  without allocating. 60,000 levels of nesting raise `RecursionError`, which the channel catches.
- A deadline that fires early after a long turn of the loop. uvloop reads the clock afresh when it
  starts a timer.
- A dial that returns a channel which never opened. uvloop raises for each failed handshake.
- The first guess at the traceback on stopping was a caller's reset, read in the same turn as the
  replies. A fix was written, but its test passed without it: uvloop closes the handle only after
  `connection_lost`. The fix was thrown away.

## Fault tests that their own authors had changed

| Change | Verdict |
|---|---|
| The simulated host no longer passes `None` to `hint`. | As strict. The real host has the same guard, and the empty pin is still recorded. |
| The outbid-record test waits for the disk before it kills the hub. | As strict. Its assertions are unchanged, and they are only true of a record that reached the disk. |
| The explorer's floor went from 10,000 states to 1,000. | Weaker. One scope has only 8,960 states, so 10,000 was wrong, but 1,000 let a scope of 3 million collapse unseen. Each scope must now reach nine tenths of its own count. |
| The revocation test looked for the reason only after a restart. | Slightly weaker: the restarted hub's first life went unchecked. It now looks both before and after. |

## A second reading, for logic written twice

Another model read all of the Python in `src/` but muting, the liars, their timeline and the
synthetic vocabulary. This time `doctor`, the client, the commands and the coverage alarm were
included. A clone detector found nothing worth mending: the copies had been written apart, so they
differed in form. Most of the bugs were where two copies also differed in effect.

| Where | What went wrong | Fix |
|---|---|---|
| `files/documents.py` | Unlike the reader of questions, it took a repeated header for a note, kept the quotes of `, "7"` in a patient's id, and gave a traceback on deep JSON or a very long first line. | Both use `files/rows.py`. |
| `doctor` | With only one of `http_certificate` and `http_key` set, it tried other files than the hub loads, or none. | Both ask the configuration. |
| `doctor` | It opened only the newest snapshot. A node opens them all, and does not start if one is damaged. | Open them all. |
| `chaos`, `cluster up` | Only `demo` caught SIGHUP, so a closed terminal left their processes running. | One handler for all three. |
| `lab/load/run.py` | Unlike every other child process, a sender imported from the current folder. This fix has no test. | `lab/child.py`. |

One copy stays on purpose. The plain HTTP caller of `chaos` decodes refusals itself, because the
client library would report a malformed one as an unreachable hub, which the checker allows.

## Left alone

- Handshakes are limited by address, so a hospital that floods them delays the reconnection of
  others behind the same address.
- A certificate's dates are checked at the handshake. A link that stays up outlives them.
- A caller can hold a connection open by sending a byte of its headers every two minutes.
