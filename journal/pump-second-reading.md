# A second reading of the pump

This is a reading of [the pump](pump.md) by someone who didn't write it, with trials on real processes. It found three faults, and none lost data or gave a wrong answer.
The runs had 3 cores of a busy VM and 7 nodes of 1,500 synthetic notes, so their waits say little. The scripts are in `experiments/pump/`.

## What was fixed

**A node could cost the loop a call for each byte.** The loop used to read a socket once in a turn, so bytes that came singly were joined there. The thread reads each as it comes,
and the loop then went through TLS for every one. The meter doesn't object, since a record's bytes are given back when it is whole. Now `take` joins a line's reads, up to the size of one read.

| `drip.py 8`, one run each | Reads in a turn | The loop's ms for them: median, most |
|---|---|---|
| No pump | 8 | 1.4, 3.9 |
| The pump | 1,525 | 5.2, 21.5 |
| With reads joined | 8 | 0.3, 0.8 |

Another way was to stop reading a line after a few reads. That would delay sound nodes, and a turn could end before all that had come was read. Such a node can still keep the thread busy, as it could the loop.

**An ended link waited for the garbage collector.** A stream held its channel's `charge_overhead`, and the channel held the stream. A hub collects once in 100,000 objects, and TLS's buffers don't count towards those.
With one node dialling in a storm, a hub grew steadily from 122 to 164 MB in 66 s. Now it stays at 130. I first suspected the thread's parcels, but 0.6.0 has the same cycle.

**One failed allocation put every later timer out of step.** `take` lost its count of ended turns, so each later call waited for the turn after its own. It now keeps the count for the next `take`.
The bytes of such a `take` are still lost. TLS or the heartbeat then ends those links, and their nodes dial again.

Each has a test in `tests/wire/` that failed before its fix. `sanitize.sh 8` is clean.

## What held

- **Descriptors.** Only the thread closes a line's socket, after all earlier writes. No write can reach a later owner of the number.
- **Buffers.** A line holds at most 2 MB that is unread. Its count of unsent bytes lags the thread, which only delays the limit of 8 MB. No run reached that limit.
- **Children.** A hub starts them with `exec`, and they inherit no socket.
- **Other systems.** The C needs only POSIX and C11, and a compiler was needed before. It now names the headers that it uses. I did not build it on macOS or Arm.
- **`soak.py`.** One node sends garbage, floods, dials in a storm, never reads or drips. Meanwhile another node or a hub is paused, killed or stopped, and a hub runs out of descriptors.
  All 8,400 questions were answered, none without a sound node. No sound node lost a link to a running hub, and no log has a traceback. With few questions, 72 s of those faults grew a hub from 121 to 123 MB.
- **`chaos`**, with seed 3 for 60 s at 60 a second, broke no promise. Its 875 answers without a "sound" node all lacked one that the run itself had quarantined.
  After the last fix, seed 4 for 40 s with a liar that sends garbage broke none either, and no answer lacked a sound node.
- **The upgrade from 0.6.0** answered all 1,460 questions, and the longest wait was 0.23 s. All 59 recomputed sets matched.
  After the last fix, with `--nodes-first`, it answered all 2,414 within 0.51 s, and all 97 matched.

## The tests that changed with the pump

| Test | Verdict |
|---|---|
| `wire/test_stream.py` | As strict. Each case runs with and without the pump. A moved socket's descriptor is always -1, but the new check at the far end shows that it closed. |
| `hub/test_metering.py` | As strict. It only passes another argument. |
| `hub/test_shedding.py`, `hub/benches.py` | As strict. The stand-in has the timing that the hub had: the next turn for writes, and 1 ms for reads. |
| `faults/test_starved_hub.py` | **Looser, and left so.** It rations the loop alone, so the pump's time is free. |

`starved-with-pump.patch` has the loop and the pump share the ration. The test allows 25 of 5,000 callers to get no reply, and these are the numbers that got none.
They are from 3 cores, though the test asks for 8. A thirtieth of a core stands for a host that is 1.5 times slower.

| Share of a core | The loop alone | With the pump | 0.6.0 |
|---|---|---|---|
| A twentieth, as in the test | 0, 0, 0, 2, 0 | 0, 2, 0, 10, 1, 0 | |
| A twenty-fifth | | 5 | |
| A thirtieth | **35** | **27** | 15 |

So the hub passes the stricter test here, but neither form is steady on a slow host. The hub needs more margin first, and then the patch should be applied.
The starved hub is a known issue already, and `known_issues/test_eighth_of_a_core.py` does count every thread.
