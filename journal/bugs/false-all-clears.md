# Every question was refused, and the tools said that all was well

**Found by** testers of the operator's tools, of the pages and of the runbook.

**How it showed.** With no majority, `member may-stop` said yes to the restart that ended all answers, and twice more afterwards. With
three nodes linked but late, 13 of 13 questions were refused while `status`, the page and `/health/ready` showed nothing. An outage from
failed disks matched no paging rule.

**Cause.** "Would this hub answer?" was written four times, each from other facts. Lateness counted only for plug-ins, and only on
questions that were answered. The paging rule listed three refusals' codes.

**Fix.** `hub/answering/readiness.py` is the one verdict. `/health/ready` and referrals call it, and `Status.refusing` carries it to
`status`, `may-stop`, the page and the gauge `concordance_answering`, which pages. `may-stop` counts what is to spare by the fence's own
two conditions. Any node that is heard, and misses the deadline five times in a row, is missing for 20 s. If too many
are, the hub asks a plain question of its own four times a second, and is unready only while that fails too.

**Tests.** `tests/faults/test_readiness.py` causes six kinds of outage on real processes with the default settings, and checks each tool.

**What lost.** Remembering late nodes for ten minutes, as for failing scorers, would keep a hub out of a balancer for that long after
they had recovered, since it gets no questions. Replays can't stand in for questions, as a stalling liar answers those on time.

My first fix went by callers' last five questions for 20 s. A tester showed that any token could so make all three hubs unready, with
five questions that the plug-ins fail on. That also ended referrals, so a cut-off hub answered on one disk, and 10 summaries were lost.

**What is left.** A hub that gets no questions can't see a dead scorer, late nodes or a failed disk. `may-stop` reserves nothing.

**Cost.** During such an outage, nodes get up to four more questions a second from each hub. Their records name them `spot check`.
