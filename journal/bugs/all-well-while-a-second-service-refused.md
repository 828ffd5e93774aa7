# `status` showed all well while a second service refused every question

**Found by** a tester of the pages. A second reader had seen that failures in the audit record were left out too.

**How it showed.** With three hospitals too slow for one service's deadline, the operator's page said "0 of 2", and `member may-stop` let another go.

**Cause.** One object rehearsed only the first service, whose replies then cleared the nodes. A rehearsal also stops before the audit record, so nothing there could fail it.

**Fix.** Each service has its own readiness, and its own count of refusals. `status` and its metric give the first obstacle of any. A question that gets as far as the audit record
is counted after its last step, and five failures in a row make the service unready for a minute, or until one succeeds.

| Option | Why not |
|---|---|
| Fail `/health/ready` for any service | Every hub would leave the balancer at once, and take the sound services with it. It still goes by the first. |
| Count every failure of callers' questions | One caller with a question that trips the hub could keep it unready. Before the record, a rehearsal can tell that apart. |
| Record rehearsals | They would fill the record and the sample. |

**Cost.** A service that fails is rehearsed up to four times a second. A hub that gets no question for a minute calls itself ready again, though its record may still fail.

**Tests.** The last two in `tests/simulation/test_readiness.py`. The first was a known issue.
