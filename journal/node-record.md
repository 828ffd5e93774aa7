# A hospital's own record

After 15,000 questions, a node's log had no line about any of them, so a privacy officer had only the hubs' word on what left the hospital.
A node now keeps [its own record](../docs/hospital.md#see-what-leaves-and-pause-it), and its hospital can pause it.

## Naming the caller

| Option | Outcome |
|---|---|
| The name beside each question | My first plan. Spot checks ask as "spot check", so liars could have been honest on just those, and the only alarm for too many liars would have gone blind. |
| A spot check borrows a real caller's name | The record would be false, and in a quiet consortium mostly so. |
| **The hub names callers once their questions are settled**, in one message a second | Chosen. A liar learns that a text was a check only after it has replied, and it could always tell a repeated text. The reader joins names to questions, so the node does no work for it. A hub that dies leaves its last second unnamed. |

The name is the token's or the issuer's. Version 0.4.0 promised that a node does not see who asked, and a hacked hospital should still not learn which clinician did.

## When it is written

This was the choice for 0.5.0. Each line is [now written before its reply](bugs/node-record-had-gaps.md).

| Option | Outcome |
|---|---|
| Before each reply, or in a mapped file | Not built. Either survives a kill, but a hung disk would then stop the event loop. |
| Keep each batch's objects, and encode them in a new thread each second | 12% more for a lone question (450 to 506 µs), and 4% in batches of 60. |
| **Encode at once, and let one standing thread append the bytes** | 8% and 2% at first. On [the rebuilt path](node-wakes.md) it is 2 to 5% for a lone question, and under 2% in batches of 60. |

Those are from `benchmarks/node_wakes.py`, with the versions side by side. A kill loses the last second, and the log says so.
A full or hung disk leaves a counted gap by default, since a missing node makes every set larger. `record.required` makes the opposite choice.
It acts within two seconds of a full disk and six of a hung one, and what was sent meanwhile stays in memory until it can be written.

## A pause

It is a file, so it outlasts a restart and needs no port. The node then offers no scorer, as one that is stopping does, so hubs of 0.4.0 stop waiting for it too.
The node renames the file once its queue is empty, and only then does the command return.

## Turns at a plug-in

A hub can only guess what a question costs a plug-in. So each question carries a number for its caller, and a node serves those in turn by measured time, for
the scorer and for new candidates. A full node declines only the callers who filled it. It is start-time fair queueing, and I tried no rival.

## The units

Version 0.4.0 let a running node write anywhere in its kit. Guarding single files would leave the link `data` open, and a guard ends when its file is replaced.
A running node hardly ever writes its exclusions, so its unit now can't write in the kit at all. The indexing unit must, so it guards the four files, and it has no network.
