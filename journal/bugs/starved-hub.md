# A hub that was short of CPU left new connections waiting

**Found by** the review that opened the round. At 900 questions a second on an eighth of a core, the slowest 1% waited 17.6 s.

**Cause.** New connections waited in the kernel's queue and then in the queue for callers with no token, both in order of arrival, and admission
saw neither. Callers who found no idle connection opened more, and the hub served only those who had given up. Refusing sooner in admission
could not help: a refused request cost the hub about as much as it had for each one, and a new connection more.

**Fix.** `hub/http/door.py` accepts every connection at once, and keeps it in its address's line with no setting up. It lets in eight a turn, and
fewer while the loop's turns are long, since each open connection lengthens them. An overlong line is turned away with a ready-made `overloaded`,
or closed if it is HTTPS. A line is judged by its wait times its length, so that a burst or a pause of the hub turns nobody away.

**Measured** on 16 shared cores with a load average of 70 to 210.

| | Before | After |
|---|---|---|
| The test: of 5,000 calls on a twentieth of a core, no reply in 5 s | 3,026 | 0 in nine runs |
| `starved_hub.py`: p99 of any reply | 17.6 s | 1.8 s |
| `starved_hub.py`: answers, and their median | 1,386, 14.0 s | 2,515, 1.1 s |

That script asks for 1 s, so it still exits with 1. Its sender itself ended 4 s late on that machine, and the run before was on a quieter one. The answers
that are slowest take several turns of the loop. `starved_hub_does_not_shed.py` uses a connection again after `connection: close`, and counts that as no reply.

**What failed.** Judging the hub by its last turn alone let too many in, since its work comes in waves. Judging a line only by its wait times its length
left refusals at 1.2 s under 100 calls a second, so a line that has been overlong is kept short for a second, which gave 0.4 s.

**The test was wrong too.** Its thread that rationed the hub shared the callers' GIL, ran late, and then stopped the hub for up to 12.9 s. It is now a
process, and the callers use bare streams. The rate, the share, the patience and the tolerance are the same.
It then failed once, with 59 late, at a load average of 180, and not in six further runs. The likely cause is a late wake of that process: one of 0.2 s, put in
on purpose, made 6 and 11 late. So one stop now lasts at most 0.5 s. With the same late wake none was late in three runs, and the old code still left 3,060.

**Cost.** A caller that shares an address with the excess, and has no connection open, is mostly refused while it lasts. Questions that are turned away
here are not in `refusals_total`, and are not drawn: the hub has read nothing of them.

**Tests.** `tests/faults/test_starved_hub.py` and `tests/hub/test_door.py`.

## A lead that was dismissed

Clinicians behind one address share its turns at having sign-on tokens verified. But turns only order the waiting, and a lone address gets the whole half of
the hub that they share. A token is verified once. With the real turns and RS256, 300 new tokens a second from one address waited at most 0.06 s, and 300 at once
0.11 s. Of 1,000 at once, on overloaded cores, 50 got `rate_limited`. A flood from that same address can't be told from them before verifying, and api.md says so.

## On quiet cores

`starved_hub.py` ran three times on `932df4e` and on `55734ed` in turn, on a machine that ran nothing else. Its p99 was 10.7, 11.7 and 27.4 s on the
release, and is 2.0, 2.3 and 2.1 s. It wants 1 s, so it still fails. Of 10,800 questions, the release answered 1,044, 1,329 and 3,126, however late,
and this code 1,076, 392 and 809. `tests/known_issues/test_floods.py` shows what is left.

## Tried: refusing on connections that are already open

The door does not see those. So a request was refused, and its connection closed, as soon as its head was read, if eight others were in progress and the oldest
had begun over 0.25 s before. The known issue's test ran three times with and without that, in turn, at a load average of 140 to 190 on 18 cores, which starved its sender too.

| | p99 of any reply | Answers, of 10,800 |
|---|---|---|
| Without | 16.3, 8.4 and 10.4 s | 1,400, 820 and 701 |
| With | 3.2, 5.5 and 13.0 s | 485, 725 and 1,065 |

That is too noisy to rank them, and none was near 1 s. It was not kept. It also refuses before it knows the token, so one caller's slow requests could shut out the others.
