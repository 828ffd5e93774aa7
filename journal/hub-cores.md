# A hub on several cores

The fronts described here have since been deleted, for [answering-only hubs](answering-hubs.md).

**Decision, at the time:** one process decides everything, and child processes called *fronts* take over TLS, HTTP
and the reading of questions once it is busy. That raised one hub from about 5,000 answers a second to
about 8,500, and missed the aim of 10,000. Several answering processes with links of their own are
faster, and are not built. [docs/results.md](../docs/results.md) has the current
figures, and [hub-speed.md](hub-speed.md) the earlier work on one core.

## The problem

A hub was one event loop, and left seven of eight cores idle. For 10,000 questions a second that loop
has 100 µs for each. At 2,500 a second with lists and free scorers it took 266 µs. By `py-spy`:

| Where | Share |
|---|---|
| Encrypting and writing each batch for 40 nodes | 28% |
| The event loop itself, with its reads | 13% |
| Decoding and tallying 40 replies | 13% |
| HTTP's own parsing and writing | About 12% |
| Decoding the list, and folding its spellings | 6% |
| The rule | 2% |

## The two designs

| | Fronts around one owner | Answering processes with their own links |
|---|---|---|
| Moves off the main loop | TLS, HTTP, JSON decoding, the question's hash | Everything for a question |
| Most answered on 8 cores | 8,400 to 8,800 a second | 15,000 with three processes, the most that was offered |
| With p99 at most 100 ms | 6,000 to 7,000 | 9,000. At 12,000 the three had 76, 92 and 125 ms. |
| Memory | 55 MB for each front | 410 to 460 MB for each process, unless tables are shared |
| A node gets | One batch from the hub | A batch from each process |
| A revocation, a quarantine or a new epoch | Acts at once, since only the owner decides | Needs a protocol between the processes |
| Token rates, admission, the audit record, `explain`, muting's sample | Unchanged | Each must be shared or split |
| Nodes of 0.1.0 | Unchanged | Dial a hub once, so only one process could ask them |

The second column is one run of a stand-in, `experiments/hub-cores/own_links.sh`: three whole replicas
on one machine. It does none of the sharing that the table lists, so it is an upper bound.

The faster design lost because of its last three rows. They put the promises on order and on standing
orders at risk, for a rate that three hubs already give. If one hub must do more, it is the way to go,
and its processes can keep those promises as replicas do, by the marks and pins that nodes show.

Fronts start only under load. A question through a front costs two more wake-ups, which a hub at 300 a
second should not pay, and every small test cluster would start a dozen more processes. The owner keeps
the listening socket and passes each accepted connection on. With `SO_REUSEPORT` the fronts would go on
accepting while their hub was paused, and the hub could not choose when to use them.

## The steps

Processor time of the owner for a question with a list, when it is saturated. The first three are
its main thread on a busy 32-core VM. The others include its audit thread, on 8-core VMs over HTTPS.

| Step | Time |
|---|---|
| At first, at 2,500 a second | 266 µs |
| Fronts for TLS and HTTP, and the larger batches of a higher rate | 135 |
| Candidates as numbers; audit entries encoded at once; the collector run five times less often | 116 |
| The same, on the other machines | 133 |
| Fronts also decode, number and hash the question | 125 |

**Candidates as numbers** cut what a hub sends for a question from about 56 kB to 10 kB, by arithmetic. The numbering
comes from the calibration. A table for each batch would need no state on the link, but one caller's
list would then change the size of another's.

## Overload

The first fronts refused nothing at twice the hub's rate, and every caller waited for a second. The
limit on questions in flight goes by the time from a send to its replies. The queue was now before
that, in the socket from the fronts, where the limit could not see it.

So each reply says when the hub began to read the request. A front shrinks its window when that wait is
over 60 ms twice in a row, since one long wait may be a stall. With 40 ms, a hub that could answer
8,400 a second refused 7% of 8,000. A refusal in a front takes 2 to 3 ms, where the hub's own took 44.

## Wrong guesses

- **I expected the owner to be left with about 85 µs.** What remains is flat. Replies are 22%, the
  links' TLS and system calls about 19%, the rule 7%, and no other function is over 3%. Steps that take
  11 µs with a warm cache took about 19 in the profile, where hundreds of questions are in flight.
- **Moving the reading to the fronts should have saved 17%**, by the profile. It saved 6%.
- **Decoding candidates against a `Literal` of the known texts** avoids 50 new strings. It saved 3 µs
  alone, and was dropped for the fronts' reading.
- **A faster interpreter** does not close the gap. Debian's optimised Python 3.11 answered at most 9,400
  to 10,500 a second where the one built from source answered 7,700 to 8,800. 0.1.0 gained about as much.

Not tried: one tally for a whole batch, with each node's replies in one block. It should save about
14%. A tally would then have to be split whenever a node replies in pieces, which real scorers do, and
that code decides who is absent.

## 220 nodes

A send costs a hub about 90 µs for each node there, nearly all in reads, writes and TLS. So the wait
for a batch now grows with the number of nodes as well as with the rate. With clients that keep to one
quiet hub, that took a question from about 5.6 ms of hub time to 3.4.

It has a price. That one hub is then three-quarters busy and gathers for 21 ms, so the median wait rose
from 13 ms to 42. The muting policy's process took another 0.3 cores in one look.

### Why a first calibration of cold nodes failed

A calibration gave up after 40 questions in a row without a quorum. It starts with four in flight, so
at an 80 ms deadline that is 0.8 s. With 5 or 6 nodes on a host and a budget of 8, two hosts that were
slow for one second were enough, and in the failed run three were.

`tests/hub/test_cold_calibration.py` shows this on a simulated clock. A calibration now slows down
while nodes are late, so the same 40 questions last about 9 s.

What made those hosts slow is still unknown. It did not happen again in three tries with 220 nodes on
20 hosts, two of them with a budget of 8 and an emptied page cache.

## Answers with thousands of entries

`experiments/hub-cores/large_answers.py` times the rule, the entries and the JSON, for a catalogue of
20,000. Entries that are the same in every answer are now built once for an epoch. Best of 30, twice:

| | Size | Before | After |
|---|---|---|---|
| A stratum of 5,000 that is not excluded | 280 kB | 1.4 to 1.5 ms | 0.8 ms |
| 20,000 precautions | 1.6 MB | 9.5 to 9.6 ms | 6.8 to 7.6 ms |

The size is the larger problem, for the caller too, and only a change to the API would solve it: an
answer could name a whole stratum, and list only what is backed.
