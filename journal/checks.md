# What to check next, and what must not be missed

**The problem.** A short question gets a large set: 119 conditions for Phenopackets that are cut to three findings. The clinician
was told nothing about what would narrow it. Advice must name a finding in words, which no liar may write, and which may show no patient.

## Where the advice comes from

The trials ran offline on seed 0, with about 480 questions and the 120 best supported conditions. A gain is in the right answer's
reciprocal rank, which began at 0.45. Random findings gained 0.00 to 0.02. The code is in [experiments/checks](experiments/checks).

| Way | Gain | Why not, or why |
|---|---|---|
| Nodes name findings, and one counts if the budget and two more agree | Not built | Words would leave a hospital for the first time, indexes hold only hashes, and plug-ins have none. It needs a new message. |
| The hub asks the nodes about each common finding alone, and counts nodes as reasons do | -0.11 to 0.00 | The first choice, and a wrong guess. A scorer matches words, so "abnormal X" lights up every "abnormal Y". It found 33% of the true pairs of finding and condition, and the pairs that it found held for 14% of patients. |
| The same, scaled to how common the finding is | -0.02 to 0.03 | Better, but it lost places in four of six forms. It costs hundreds of questions for each epoch. |
| The labelled cases, with no floor | 0.069 | It would show one patient's findings to any caller. |
| With a floor of 2, or of 3 | 0.060, 0.051 | Under a hospital's default. |
| **With a floor of 5, and counts rounded to powers of two** | 0.042 | Chosen. The rounding cost nothing: it was 0.039 without. With half of the cases it is 0.016. |
| The hospitals' true counts | 0.075 | The ceiling. No hub has them. |

So no node is asked. Liars can neither write advice nor hide it, nodes of 0.6.0 need nothing new, and nothing more leaves a hospital's notes.
Also asking for a lead among the nodes, as a reason needs, changed the gain by under 0.01, and would only have let liars hide advice.

The price is a new thing that callers learn: that 5 or more labelled cases of a condition have a finding. A caller who can get four cases of their
own confirmed can test for a fifth, as [planted patients](planted-patients.md) can at a node. Cases that were drawn from notes are left out, since a
liar writes those. Operators are told to add cut copies of their cases, which would make three patients pass for six, so a case
that says nothing beyond another of its condition is not counted. Only cases that nodes have scored are used, so a guide's secret cases stay secret.

## How the set is reordered

| Way | Gain, with the checks that single findings gave | |
|---|---|---|
| Ask the nodes again, with every result | -0.04 to -0.02 | A scorer counts a denial a little as affirmed, since it shows what was thought of. That is right for a note, and wrong for a check that the hub thought of. |
| Ask again, with only what was present | 0.00 to 0.01 | Under one check in seven was present. |
| Multiply by the cases' shares | See above | Chosen. No second question exists, so none can be steered, sampled or recorded. |

The weight of a place is its power of -1.5. A share that the floor hides is taken as the set's average, up to what the floor allows.
That took the gain from 0.033 to 0.042, because conditions with few cases had fallen with every finding that was present.
The client and the page sort their own answer by the reply, so even a wrong reply can't add or drop a condition.

[results.md](../docs/results.md#what-to-check-next) has seed 1, on a running cluster. On seed 0 the suggested findings gained 0.9 places and 0.041, and
random ones 0.2 and 0.004. The mean place moves little, since it is set by rare conditions far down, of which the cases say nothing.
In places, random findings from among those that hubs can weigh did about as well as the suggested ones: 1.0 on seed 0, and 0.9 against 1.3 on seed 1.
Phenopackets from one report resemble each other, which flatters counts from cases. Nobody with clinical training has judged the advice.

The cases were first counted on the event loop, 16 at a time. With 50,000 that took 16 s, and one turn took 770 ms. The child process does it now.

## Conditions that must not be missed

A field of `Condition` would have changed the catalogue's digest. Every node would then fit its model again for a change of marks, and a node of 0.6.0,
which refuses unknown fields, could not have read it. So `Catalogue` takes the marks off what nodes and rules get, and only the stored calibration
and the showing of a set have them. `GET /v1/catalogue` leaves them out too, for older clients, and `GET /v1/edition` lists them.

Cards were alphabetical, so that nobody would take the first for the answer. That put a condition with no support above the best supported one.
They now share `wire/sections.py` with the terminal, and say that the diagnosis may be in any place.

## What a second reading found

Advice and the reading of values were built side by side, and did not meet. Each of these now has a test in `hub/test_checks.py`.

| Fault | Cause | Fix |
|---|---|---|
| Twenty cases with a low sodium gave no check. If five had one number, the check was "low sodium 121 mmol/L". | A finding's key and wording had its number. | They have only its level, without "very". |
| "Na 112" or "Na 140" as a result moved nothing, and the check came again. | Results got no levels. | They do, by the age in the first question. A level rules out its test's others. |
| A check that was given back as it stood moved nothing. | A vocabulary renamed the level, which it never does in a case. | A check's own wording is left as it is. |
| After "mother has a rash" or "rule out rash", the patient's own rash was neither suggested nor weighed. | Any mark settled a finding. | Only present and absent do. |

On 7 hospitals, two liars that flooded, planted or hid changed no check for a given set. A second service, a token that was limited to it, a
removed case and a bridge behaved as the manual says. The floor counts cases, so five unlike tellings of one patient pass it.
