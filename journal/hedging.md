# Hedging: a probe, not a timer

## The problem

A paused hub keeps its connections open, so a question sent to it never fails. The client has to ask
a second hub, within 100 ms. But a slow answer is no sign of a paused hub. One stalling liar makes
every answer take the 400 ms deadline, and a language-model scorer makes it 2 s. A second request
costs another question to every hospital, so a hedge on time alone lets one liar double the load.

## What was tried

`experiments/hedging/policies.py`: 300 questions a second for 12 s, 3 hubs, 7 nodes, one run a cell.
The pause comes after 4 s. The machine was a 32-core AMD EPYC VM with a load average near 45 from
other work, so the p99 of the first and last columns is mostly noise. The request counts are not.

| Second hub asked | No fault: p99, requests a question | A hub paused | A liar stalls |
|---|---|---|---|
| Never | 19 ms, 1.000 | infinite, 1.000 | 465 ms, 1.000 |
| After 50 ms | 17 ms, 1.000 | 72 ms, 1.222 | 570 ms, **2.000** |
| After 450 ms, past the deadline | 50 ms, 1.000 | **463 ms**, 1.222 | 479 ms, 1.000 |
| After the p95 of recent waits | 40 ms, 1.050 | **366 ms**, 1.249 | 437 ms, 1.049 |
| When a probe goes unanswered (shipped) | 16 ms, 1.000 | 29 ms, 1.002 | 453 ms, 1.000 |

The p95 looks like the natural choice, and it fails quietly. With a third of the questions hedged,
the p95 is itself a hedged wait, so the delay keeps growing. The timers here keep no memory of a bad
hub, which would help their middle column but not the 50 ms timer's last.

The probe asks a different question: is this hub running? It goes out only while calls wait and the
hub says nothing at all, so steady traffic sends none: 0, 6 and 26 probes in the three runs. Its
patience is counted in ticks of the client's loop, so that a stalled client blames no hub. A long
timer stays behind it, for a connection that is lost while the hub answers on another.

## A whole minute

`experiments/hedging/lost_hub.py`: 17,993 questions, with one hub lost from 20 s to the end. Every
question was answered in every run, and none of 100 sampled sets a run was wrong.

| Nodes | Machine's load average | Paused: p99 | Killed: p99 |
|---|---|---|---|
| 40 | 54, 68 | 219 ms | 163 ms |
| 40 | 33, 62 | 83 ms | 87 ms |
| 7 | 53, 64 | 44 ms | 58 ms |

The first row misses the 100 ms target. Its seconds before the fault were already at 119 to 219 ms,
so it measures the machine. No run had a quiet machine.

## Wrong guesses

- **"Failing over on a refusal is free."** On a machine at load 200, every hub refused or lagged,
  and the client sent up to 1.37 requests a question, feeding the overload. Two changes followed. A
  question that every hub refuses spends from a small allowance (`client/allowance.py`), and without
  allowance the first refusal is final. A failover that works spends nothing, so a hub cut off from
  its nodes still loses no question. And the estimate of a hub's round trip falls slowly, so that a
  hub short of CPU is less often taken for paused. The allowance has a test of its request count;
  that overload was not reproduced to measure the two together.
- **"A hub silent for 10 s is not worth asking."** Silence was remembered between calls, so the first
  question after an outage failed without being sent. Patience now counts from the call's start.
- **"`/health/ready` finds a hub for a calibration."** It means that a question would be answered,
  which is false of every hub before the first calibration. The client reads `/v1/status` instead.

## Actions are not hedged

A calibration, a mute or a new token must not happen twice. The client races a harmless status call
to find a hub that votes, and sends the action there once. The probe still runs, so a pause ends in
an error that says the action may have run. Idempotency keys would allow a retry, but hubs would
have to agree on them, for an action that a person can simply look at and repeat.

## Waiting for an epoch

The independent check found a retry storm. While no hub could serve the epoch, every waiting call asked
every hub again for 10 s. Against mock hubs, 100 questions a second became 1,311 requests, and 300
saturated the caller, which stayed late after the hubs were back. Now one waiting call looks every
50 ms, and the rest follow, spread out, once any hub answers (`client/epoch_queue.py`). The same 300 a second
made 574 to 1,064 requests a second, on a machine busy with other work. The longest wait was still
15.4 s, against 19.9 s: the 10 s bounds when an attempt starts, not when it ends.

## Three kinds of outage

The queue cured only one kind, and only with three hubs. `benchmarks/client.py` now has all three kinds. Each cell
is the caller's processor time for one question at 300 a second, and its cores in the busiest second, which include
the benchmark's own pacing. Each is one run on a machine with a load average near 40. `no-epoch` ran for 26 s, and
the others for 12 s.

| Outage | Hubs | d48cfc5 | aiohttp, before the last two changes below | Shipped |
|---|---|---|---|---|
| No hub has the epoch | 3 | 0.64 ms, 0.46 | 0.98 ms, 0.99 | 0.89 ms, 0.59 |
| | 12 | 1.39 ms, 0.97 | 1.71 ms, 1.18 | 0.95 ms, 0.56 |
| Every hub is dead | 3 | 1.04 ms, 0.41 | 1.60 ms, 0.71 | 0.36 ms, 0.19 |
| | 12 | 3.36 ms, 1.04 | 5.10 ms, 1.05 | 0.68 ms, 0.28 |
| Every hub is paused | 3 | 3.58 ms, 0.87 | 3.96 ms, 0.92 | 0.57 ms, 0.41 |
| | 12 | 8.32 ms, 1.18 | 10.04 ms, 1.43 | 0.95 ms, 0.53 |

Nothing in the code explains the fall in the first row's last cell, so take that much as noise. I expected the wait
for an epoch to be the costly case. The paused hubs were far worse, because every question opened a connection
to every hub.

- A new question that had waited its 10 s in the queue was then sent anyway. So an outage of over 10 s brought the
  storm back: `experiments/client-retries.py 300` went from 59 requests a second to 764. It now raises
  the refusal that it waited behind, and the rate stays under 60 until the hubs return.
- A question asked all 12 hubs, for 0.5 s each, before it joined the queue. It now asks three.
- A call to a hub whose probe hangs is held unsent, and a refused connection stands for 50 ms.

The queue's busiest second is now when the hubs return, and 3,000 waiting questions are asked within 2 s.

## The client's timers in 0.5.0

The healthy hubs in the profile take turns. List every hub there, in any order.

A hub is passed over while it has far more questions out than another. It is left out if most of its last 9 answers took 30 ms more than twice another's usual time. It then gets one question in 200, or one
every 10 s, until it answers promptly. If it doesn't, that question goes to another hub too.

### When a hub fails

If a hub is dead, gives a refusal that another might not, or gives a reply that is no hub's, such as a proxy's page,
the client asks the next at once. A hub that
failed where another answered goes last for 1 s.

A paused hub is harder to tell from a slow answer. So when a hub has said nothing for 20 to 250 ms, the
client probes `/health/live`. If that goes unanswered for 40 ms plus two round trips, the hub's questions go
to the next hub, and it goes last until it replies.

If a hub answers probes but is slow with a question, the client waits. It asks a second hub only after 1 s
plus twice its slowest recent answer.

If no hub replies for 10 s, even to probes, the client raises `Unreachable`. Meanwhile new calls wait unsent.
If no hub can even be connected to, it raises at once, and tries each hub again after 50 ms.

### When every hub refuses

Trying every hub would triple the load on a consortium that is already overloaded. So after about 20
questions that every hub refused as `overloaded` or `too_many_missing`, the client passes on the first
refusal that it gets. It still tries the other hubs for about 2 questions a second.

`epoch_not_ready` usually lasts only a moment, so the client keeps trying for 10 s. A question that three
hubs have refused so joins a queue. One waiting call asks again every 50 ms, and the rest, new ones too, follow
once a hub answers.

## A hub lost at 80% of the highest rate

`benchmarks/lost_hub.py --seconds 20 --repeats 1`, in an open epoch on the 32-core VM. Other work kept its load
average between 48 and 73, so the rates are a small part of what the machine can do. Each cell is one run's p99.

| Nodes | Rate | No fault | Killed | Paused | Unanswered |
|---|---|---|---|---|---|
| 40, with 2 paused | 400 | 100 ms | 101 ms | 112 ms | 0 of 24,321 |
| 10, with 1 paused | 781 | 116 ms | 61 ms | 79 ms | 0 of 46,908 |

Nothing was lost, and none of 600 sampled sets was wrong. The waits measure the machine, since the runs with no
fault are as slow. They neither meet the 100 ms target nor miss it.

One limit is arithmetic. If the hubs set the highest rate, two of three hold only 67% of it. Losing one at 80%
then needs five hubs or more.
