# A second reading of the arguments that a fault has no fix

A reader who had written none of them checked ten against the code and this journal. Most show that no fix is *complete*.
Several had been cited as if nothing were left to try. The table says what became of the fixes that the reader proposed.
The tests are in `tests/known_issues/`.

| Fault | Verdict | Since tried | Left to try |
|---|---|---|---|
| A node changes behind its fingerprint | Agreed for questions that are not stored | A new process repeats every case. Kept. | More frequent replays |
| The 1 in 1,000 is taken again | Agreed: a limit | | Nothing but new cases |
| A restored node indexes excluded patients | Agreed for the index, but not for coverage | Typed cases may carry the list's mark. Kept. | Nothing: [requiring it failed](bugs/restored-node-and-typed-cases.md#requiring-a-mark) |
| The 95% is narrower than it sounds | Agreed: limits of this rule | | Another rule, for liars that change |
| The last two admin tokens are revoked | Agreed | | An easier way back in |
| Liars choose the refusals, and the wait | Agreed for refusals. The wait is a choice. | | A shorter wait, with larger sets |
| A caller shares a flood's address | Not agreed behind a balancer | The recipe already reuses connections | Have other balancers name the caller |
| Two snapshots differ by one patient | Agreed, but the target can be met at a price | Floors of 8 and 9. Not kept. | |
| The floor's smaller leaks | Agreed only for the patient who tips a count | A stricter test of words. Not kept. | Padding; words in scripts without spaces |
| `doctor` passes a plug-in that leaks | Agreed that no trial is complete | Larger trials. Kept. | |

## A node changes behind its fingerprint

A hub has an honest score only for stored cases. A node that differs on no stored case sends what some unchanged node
would, so nothing can catch it. That part holds.

But a new process that had lost a *stored* case's answer also counted, as it was sent only a sample. It
[now repeats every stored reply](bugs/restarts-lost-answers-unseen.md), and an embedding model is checked after every
question. A change behind a running process still waits for a sample, as `test_unseen_changes.py` shows.

## The 1 in 1,000 is taken again

Even a rank of 1 has a risk of 0.95^n, so n cases pay for finitely many tries. `epoch/rule.py` keeps a floor's rank at 1
where it should be 0. It could refuse, but the operator would then calibrate on the same cases, and take the same risk.
Only new cases renew it. With 199 cases, each further try risks 4 in 100,000. The guarantees list where this happens.

## A restored node indexes excluded patients

[The argument](exclusions-file.md#hubs-as-witnesses) compares a node that lost its list with one that never had it, and
says that every byte at the node and the hubs is the same. So it is, and the node must index.

The harm to coverage comes later, when those patients' cases are calibrated on, and the file of cases is a third witness.
Drawn cases use it, by `draw_mark`, and [typed ones now may](bugs/restored-node-and-typed-cases.md). That covers hubs that
lose their disks too. Hubs don't require a mark, though they could on any case that has `given_by`. An incomplete or
mistyped list would still be believed.

The test of this fault used a draw, which a calibration does catch. It now uses a list.

## The 95% is narrower than it sounds

No set can hold an answer that the catalogue lacks. Nine liars can send what honest nodes might, so no hub can count them.
A promise for rare conditions needs cases of their own, which is what a stratum is.

Liars that change with each question are a limit of judging fixed groups, and no impossibility. Let T be the sum of a
case's 32 lowest true votes for its answer. Whichever 8 lie, the live total is at least T, and the sum of the 24 lowest
votes at calibration is at most T. A cutoff from those sums therefore covers. It is 0 unless 17 hospitals vote for nearly
every answer, so it would fill small hospitals' sets.

## The last two admin tokens

A stolen token must end with no majority. Each cut-off hub sees one other admin left, so it must accept. Undoing either
revocation on healing could revive the stolen one. So all that can improve is the way back: hubs could take a new admin
token that the consortium's authority has signed, in place of an edit to each `hub.toml`.

## Liars choose the refusals, and the wait

With one honest node missing and 8 liars silent, 9 are missing, and the hub has promised to refuse. No fix keeps that promise.

The wait is different. A hub may count a slow node as missing at any moment, and coverage holds. It waits since that
node's whole votes could fill the set. A shorter deadline makes the other choice, and no promise breaks either way.

## A caller shares a flood's address

`hub/http/door.py` must turn connections away unread, so it has only their addresses. That holds behind one NAT, and the
kernel's queue is out of a hub's reach. But a balancer knows its callers. It could name each by the PROXY protocol, or
reuse connections that have shown a token. Hubs don't read the first. The reader thought that `examples/haproxy.cfg` lacked
the second, but [a test showed that it has it](bugs/flood-behind-a-balancer.md). `test_crowded_door.py` shows the fault.

## Two snapshots differ by one patient

[The argument](bugs/two-snapshots.md#why-it-has-no-complete-fix) is sound: a scorer that learns, and gives the same scores
for the same notes, has a patient who tips it. So some leak must stay. That doesn't rule out the target of 33%, which
a floor of 10 met, with sets seven to ten times as large in small hospitals. So the default is a choice. A floor of 7 gave
34.4%. At 4,000 notes, [a floor of 8](bugs/scorer-fixes-that-cost-too-much.md) gave 29.6%, with sets four times as large.

## The floor's smaller leaks

The fifth, tenth and twentieth patients are the same argument. The others have none.

- Three relatives show because a word can enter a profile with fewer of the condition's patients than the floor.
  Requiring the floor's number, as well as the test against chance, only moved that to five, and
  [made sets 1.5 to 5 times as large](bugs/scorer-fixes-that-cost-too-much.md). `test_privacy_floor.py` shows it.
- Scripts without spaces could be cut into words.
- Reply times could be padded. That [was weighed](phrase-times.md) and dropped for its cost.
- A node could limit a hub's rate. It would gain little, since an attack needs far fewer questions than a day's use.

## `doctor` passes a plug-in that leaks

A plug-in is any code, so it can pass any finite trial and leak elsewhere. One with its own store can't be planted in, and
`doctor` says so. The trials [now have](bugs/doctor-tried-only-small-hospitals.md) long notes, codes and over 1,000 patients.
`test_privacy_floor.py` has a plug-in that drops the floor only beside a kind of note that they lack.
The one complete fix is to hand plug-ins only what has passed the floor,
which would end retrieval over whole notes.

## Seen on the way

- Liars' choice between two epochs had been found only by reading. With 10 made-up nodes and two caps, each epoch covered
  at least 95%, and the worse of their sets 92.5%. That is for the questions in flight at a change, and only the rule was played.
  It is [now fixed](bugs/liars-chose-an-epoch.md), unless the caller asks again.
- In simulation, a wholly cut-off hub's quarantine did *not* outlast a later lift that was acknowledged. It did outlast one
  that was saved while the nodes were out of reach. `test_late_restriction.py` has that.
- Expected failures accepted any `AssertionError`, so a cluster that never came up could pass for the fault. Now only the
  check inside `the_fault()` can.

## A second attempt at unseen changes

A tester of the fixes to replays and epochs read this section, and four other arguments.

| Argument | That reader's verdict |
|---|---|
| A change behind a running process | Sound |
| A noisy node's small falls | No proof that there is no fix, only a fix that was not built. Two replies on record catch 85 to 96% with normal noise, and only a count past one limit was tried. |
| [A retry after a refusal](bugs/overtaken-answers-were-asked-again.md) | Sound as "no fix is complete". Step 4 rests on a union bound, so it holds for the worst case only. |
| [A noisy node's false alarms](bugs/outliers-looked-like-a-change.md) | Sound, but it had left out that one can spend the node's share of nightly tries. |
| [Slow restarts](bugs/each-hub-swept-alone.md) | Sound. But the code [broke its premise](bugs/a-trial-excused-a-changed-plug-in.md), that each case is asked once. |
| Sudden slowdowns | One failed attempt, and it claims no more. |

The reader left two leads from the code, which nobody has run. With the budget drifted and one more node down, a night's try is charged to nobody.
And one old confirmation may stretch the coverage window over up to 36,000 unconfirmed draws, which would make its interval useless.

**A change behind a running process.** Take two nodes that send the same bytes up to some replay, of which one changes straight after it. A hub must count the unchanged one
on the next live question, so it counts both. Only a replay of the very case that changed, after that question, could tell them apart. So a complete fix replays every stored case
after each question, which is 256 to 2,000 times the nodes' work, and still sees nothing that is not stored. More frequent replays only shorten the time.

**A noisy node's small falls on a few cases.** A case that has fallen by two noises looks just like an unchanged one whose recorded reply was lucky by that much. Replays can't
tell which, since they say nothing of the record. Only the number of such cases can. `experiments/lasting_falls.py` gives a count of them endless replays, the true shape of the noise,
and the best limit that flags one unchanged node in 100. These are the shares that it catches of nodes with four such falls.

| Cases | Normal noise | Heavy tails | Normal, with two replies on record | Heavy tails, with two |
|---|---|---|---|---|
| 300 | 42% | 15% | 96% | 39% |
| 1,000 | 24% | 5% | 85% | 14% |

So it was not built. `experiments/mean_of_scorings.py` then tried recording the mean of both scorings, with the real watch and the test's node, over 100 seeds. Each case is replayed five times.

| On record | Unchanged nodes that the watch flags | Changed ones | Changed ones that a new count of fallen cases catches |
|---|---|---|---|
| The first reply, as today | 0% | 0% | 69% |
| The mean of two | 0% | 0% | 90% |

So the mean alone catches nothing, and was not kept. It helps only with a new test, whose 90% is flattered: its limits were fitted to these very nodes, whose noise is normal, and it may flag one sound node in 100.
A hub doesn't know the shape of the noise, false alarms are already a known issue, and a smaller fall would pass again. The cutoffs would also have to keep single replies, since a mean varies less than a live one.

## A second reading of the arguments below

Only one holds in full. Several show that two worlds look alike, and then assume that the system must say yes in the harmless one.

| Fault | Verdict | Left to try |
|---|---|---|
| A backup from before the hubs | The worlds are alike, but refusing both forbids nothing | Require `--offline` whenever no majority replies and the node already has a snapshot. A restore would then index those patients only on the hospital's false word. |
| A cohort's shortest questions | A trade, as it says | The division under the shared model |
| Cases of 0.5.0, after a pruning | Not agreed that all of 0.6.0's calibrations would have to be refused | Hubs can see that an ancestor's calibration is pruned. Doubt only those consortia, until the operator gives the files or states that they began at 0.6.0. |
| A late restriction | **Agreed.** A cut-off hub must take a restriction, and no message orders the two. The lift was never acknowledged. It is now a stated assumption. | Nothing |
| A used invitation | The bytes are alike, but the hub need not take it | Before the first epoch, refuse an invitation that is older than the last start that recovered from no other replica. That costs a new invitation, and rests on two clocks. |
| A rolled-back token | A trade, and a narrower one is open | While waiting, show other tokens than the authority's only what a refusal already says |
| Wordings with two meanings | Agreed that no rule of form can decide | Decide by whether the hospitals' tables know the word as a complaint, or list the wording as unread |

## A backup from before the hubs

`test_restored_node.py` restores a node to a state in which no replica had ever replied, and has none
reply now. A hospital that indexes for a second time before its consortium's hubs exist has the same bytes and the same silence,
and the manual lets it. So a system that refuses the first refuses the second, and the only fix is to forbid all indexing before
there are hubs. Nothing is gained by that. The restore has itself brought back a snapshot with those patients, and the new one
is never scored, since the hub of any calibration shows the node the lost mark first.

## A cohort's shortest questions

This one has sound fixes, which [were measured](cohorts.md#the-price-of-95-at-every-length) and cost too much: sets ten times
as large, or a sixth of ordinary questions refused. An ideal rule on the same scores needs four times the size. The brief's promise is an average over
held-out questions, and that holds. Nor does the fault end with length, since any rule that is not trivial covers some part of a cohort, such as its vaguest
questions, less often. So it is a trade, and no impossibility. The one thing left to try is the same division under a scorer that knows more.

## Cases of 0.5.0, after a pruning

`hub/epochs/older_cases.py` now looks through the kept calibrations, and saves an unproven epoch if over half of the wordings
that 0.5.0 stored are in one that 0.6.0 wrote. It is saved, and not worked out at each start, since a pruning or an answering-only hub would otherwise bring
the claim back. That also refuses consortia which did give their files again, as 0.6.0 stored the same bytes either way if no patient had been lost.

After a pruning, only records are left of the earlier epochs, and 0.5.0 and 0.6.0 wrote the same format. So the disk is that of a consortium which began at 0.6.0 with a
file that had no repeats. `test_older_calibrations.py` shows that pair. The one fix is to refuse every calibration of 0.6.0, which would stop
every consortium in the middle of its rolling upgrade.

## Four more

| Test | The two worlds that look alike | What would close it, and the price |
|---|---|---|
| `test_late_restriction.py` | [A cut-off hub's quarantine before an unacknowledged lift, and after it](bugs/late-restriction.md) | Ordering them by clocks, so that a slow one could free a hacked node. The lift's reply says that it is not acknowledged, and giving it again mends it. |
| A used invitation, in `test_lasting_credentials.py` | The only hub goes back to its disk from before the use, and no node has ever linked. Every byte is that of a hub whose invitation is unused, and that must take it. | Nothing, but for sending signing requests by hand |
| `test_rolled_back_tokens.py` | All replicas start from old disks, or from current ones after a power cut, and no node is in reach | Deleting `may_show_status`. Operators and monitors would then be blind in every outage of that kind, and a lone replica's restart is one. The revoked token can ask nothing meanwhile, and any caller's refusal already names the awaited nodes. That is a trade, and no impossibility. |
| The wordings in `test_misread_text.py` | `No history: fever` and `No history: diabetes`. `No FH - fever` and `No FH - diabetes`. `no PMH positive for fever` and `no PMH positive for diabetes`. `fever - cough +` and `chest - wheeze +`. | A reader that knows which words are complaints. Leaving such sentences unread would also drop the right readings, and a wrong one can be corrected with a click. |

## A reserve for scorers that may change

The idea was to calibrate at a miss rate of 4% wherever members have a model or a plug-in. A change on under 1% of the questions would then cost no coverage,
and a restarted node need repeat only 688 cases, which miss a larger change once in 1,000. `experiments/reserve.py` tried the rule on 40 general hospitals of 2 million
notes, with one draw, and with the ramp that was chosen for 5%.

| Cases | Miss rate | Rank | Calm size | With 8 liars and 3 missing |
|---|---|---|---|---|
| 10,000 | 5% | 416 | 12.9 | 18.2 |
| 10,000 | 4% | 325 | 16.0 | **44.0** |
| 2,000 | 5% | 64 | 17.4 | All |
| 2,000 | 4% | 48 | 27.8 | All |

It was not built. The model that proposed it had only calm sizes, which grow by a quarter, and attacked sets more than double. It closes neither issue, since a change on
over 1% behind a running process still counts until a replay finds it. At 40 nodes a restart repeats 1,000 cases, so it would be a third shorter, and at 250 nodes hubs keep
fewer than 688. And any one liar could impose that cost by saying that it runs a plug-in.
