# Sharing the nodes' time between tokens

## The problem

One token sent 20,000-character Chinese questions at a sixth of its rate limit, and another token lost nearly
all of its answers. Each such question takes a node 18 ms, and each candidate that it has not seen takes 1 ms.
An ordinary question takes a small fraction of that.

I expected to find the greedy token holding every place under the hub's limit. But the refusals were
`too_many_missing`, not `overloaded`. The limit learned only from questions that got their replies. Behind a
long enough queue none did, so the limit never moved, and the nodes spent all their time on questions that
were about to expire. The greedy token got 2% of its own answers.

Figures are from `benchmarks/sharing.py`: 3 hubs, 4 nodes with a budget of 1, a 400 ms deadline, and 15 s for each
scenario, with no second try at a refusal. Each is one run, on a 32-core machine that other work kept at load
averages of 20 to 70. So trust the counts more than the waits.

## The options

| Option | Verdict |
|---|---|
| Nodes serve tokens in turn, by measured time | Exact, but hospitals would learn who asks, and the excess would be dropped after nodes had seen it. Not built. |
| Nodes score long questions last | Under a standing queue they would never be scored, which is the same late refusal. Not built. |
| Charge a token's rate by the question's size | It would need to know the nodes' speed, and would refuse on an idle consortium. Not built. |
| A limit of its own for each token | Many loops that all react to one queue, and no bound on their sum. Not built. |
| Keep a part of the limit free for light users | Too coarse for a slow plug-in, whose room is a dozen questions. Not built. |
| **The one limit, with weights and shares** | Chosen. It adds no control loop. |

The choice has three parts. A question takes places by its estimated cost. One that expires counts as slow. And a
full hub still admits a token that is under an equal share. I took each part out in turn. These are the other token's
answers, of 450, with those that lacked no node in brackets:

| | Chinese questions | Both send new candidates |
|---|---|---|
| Before | 6 (6) | 103 (58) |
| No weights | 407 (237) | 362 (254) |
| No shares | 139 (127) | 181 (169) |
| Expiry not counted | 450 (343) | 450 (433) |
| **All three** | 450 (450) | 450 (450) |

Each of the middle rows is a change of one line, in `hub/nodes/admission.py` or `hub/nodes/batch.py`. With the built-in
scorer, the weights keep the queue short enough that few questions expire. Counting those is for when the weights are wrong.

## The result

| The greedy token | The other | The other's answers before | After | The greedy token's, before and after |
|---|---|---|---|---|
| 20,000 characters, 167 a second | Ordinary | 6 of 450 | 450 | 43 and 954 |
| The same, 600 a second | Ordinary | 5 of 450 | 450 | 26 and 984 |
| 2,000 characters, 900 a second | Ordinary | 6 of 450 | 450 | 49 and 1,572 |
| 20,000 characters, 167 a second | The same, 5 a second | 1 of 75 | 75 | 47 and 957 |
| 50 new candidates, 80 a second | Ordinary | 450 of 450 | 450 | 13 and 780 |
| The same | 3 new candidates | 103 of 450 | 450 | 191 and 732 |
| 20,000 characters, 10 a second | 50 new candidates, 5 a second | 75 of 75 | 75 | 150 and 150 |

The other token's median wait is 130 to 190 ms while it shares a queue with the greedy one.

## What went wrong on the way

1. **Cost is not in proportion to length.** A node reads only 2,000 distinct words, and in Chinese each character is one.
   With a flat price for a character, 2,000-character questions cost the other token 30 answers.
   Characters of several bytes now cost more, up to a ceiling.
2. **A limit of one question's places let two in**, since the limit is checked before the places are added. The
   smallest limit is now half of a slow question's places.
3. **Plug-ins first had no weights**, so that a cheap one would not be held to three new lists at once. The built-in scorer, wrapped as
   a plug-in, then gave the other token 342 of 450 answers under new candidates, and only 185 whole. With the weights
   divided by 32 it gave 399 and 384. Before any change it gave 97 and 38.
4. **A question that went past a plug-in's full room was not charged to it.** The room then seemed to open again at once, which
   doubled the bound on what is out. A test of 100 tokens caught it on a busy machine. Such a question is now a debt.
5. **Callers that share a token lost what they had.** Nodes already kept new candidates from delaying familiar ones. With
   weights, one caller's made-up names filled the token's share, and `tests/faults/test_costly_candidates.py` lost 88% of
   the other caller's ordinary questions. A token's costlier questions no longer count against its cheaper ones. The tables above are from before this.
6. **A lull looked like a queue.** When half the scorers overran on a fifth of the questions, a fault test sometimes got `overloaded`
   from hubs whose nodes had room. A trace showed each hub cutting its limit from 4,096 to about 24 as the callers stopped, with no slow
   answer at all. Only prompt answers broke a run of expiries, and in a lull there are none. A slow question now counts only if no later
   one of its size was prompt. A hub that is sent nothing but such questions still takes them for a queue.
7. **A regression that I blamed on the machine.** One afternoon the other token got all 450 answers under Chinese questions, but only 342 to
   387 were whole, at a median of 300 ms. I searched the commits for a cause. The same code on six cores of its own gave 450 whole
   answers three times, at 161 to 191 ms, and 448 to 450 in the other rows. Six busy loops on those cores brought the symptom back:
   357 whole, at 298 ms, and 20 refused. Starved nodes take twice the time that the weights assume. But that is not the whole
   cause, as the first item below shows.
8. **That fault test once had 8.1% of its answers lack a sound node**, where it allows 5%, with three clusters and the short tests on one
   machine. My first guess was a trap in the node: slow calls finish last, so they might fill its median and make it refuse everything.
   It can't, since a node always takes as many questions as it has threads. Starving the cluster does reproduce it: 2 to 12% on ten shared
   cores, and 40% on six. A few nodes then account for nearly all the gaps, whether or not their scorers overrun. They were slow, and were
   rightly passed over. The test is unchanged, and needs the cores that CI gives it.

## What is still missed

- After the path was redesigned, on an idle machine, the other token got all 450 answers under Chinese questions, but only 381, 406 and 441
  were whole. We have not found why.
- With `--scorer tests.faults.scorers:Scripted`, a plug-in that can't prepare candidates apart from scoring, the other token got 397 of 450
  under Chinese questions. **When both sent new candidates it got 8 of 450, and the greedy token none.** That is one run. We don't know whether
  the redesign caused it, since that plug-in was not run on the code before.
- With that plug-in, the other token still lost 11 to 16% of its answers, where it had lost 78 to 100%. A hub can't know
  what a plug-in spends on a question, so it starts with a wide limit and has to narrow it.
- The limit follows all but the tolerated nodes, so the slowest nodes can still fall behind. In the fifth row above, 167 of
  the greedy token's own 780 answers lacked a node.
- A full hub refuses long questions sooner than short ones. No more than 5% of the questions asked get a wrong set, as
  before, but those answered under overload are a little shorter than those asked.
- A token's only question goes until twice the limit is out. So two greedy tokens can crowd out a third's costly questions,
  though not its ordinary ones.
- Fronts shed by a window of their own, which knows no tokens.
