# Trying to break the model for lists, numbered tries, steps and renewals

A reader who had written none of these started from the code and the promises. Each find was shown on the real classes or on running hubs.

## An assessment's opening words gave diagnoses away

A hospital names each of its [own conditions](lists.md) by the words of its patients' verdicts. Any word that three of them shared was taken, with no test
against chance, though profiles and cells both have one. No workload showed it, since every generator writes "Impression: gout". Real notes often say
"Assessment: Quill is a 54 year old plumber with gout".

`experiments/verdict_snoop.py` offers a patient's surname, age, job and town as candidates, and asks about each of five conditions' signs. It is untrained, and uses one
snapshot of 4,000 made-up patients. Chance gives 20%, and the limit is 33%. These are on seed 78, with 1,000 targets each.

| Patients to a condition | Words in the history | In the verdict, before | After |
|---|---|---|---|
| 67 | 20.1% | **35.6%** | 20.1% |
| 33 | 19.5% | **35.5%** | 19.1% |
| 10 | 21.4% | 23.1% | 21.4% |

The obvious fix cost most of what the model had gained. In general hospitals a name is made of common words, such as "chronic laryngeal atrophy". If a third of ten
patients have one of those, it looks just like a job. Only the pair of words is beyond chance. These are the proxies of `experiments/counted/lists.py`, calm / attacked, on 2,500 lists.

| A word counts if | 3 hospitals | 8 hospitals |
|---|---|---|
| Three patients have it, as before | 10.2 / 20.0 | 12.0 / 25.9 |
| 70% have it, or it is beyond chance | | 17.5 / 37.0 |
| 40% have it, or it is beyond chance | 15.3 / 28.4 | |
| 25% have it, or it is beyond chance | 13.9 / 27.3 | |
| 40%, or it or any pair with it is beyond chance | 10.2 / 20.1 | |
| **The same, if the pair's words mostly come together** | 10.3 / 20.3 | 12.1 / 26.2 |

Without that last condition, "plumber gout" would pass on the strength of "gout". With it, words set right beside the name give 19.6% to 21.9%. `comorbid`, `uncoded` and `synth` moved by 0.1 at most.
Catalogues don't use these names. Three relatives with one rare surname and one condition are beyond chance, and still show, as they do in a profile.

## One unattended change filled the longest lists' sets

Numbering the tries deleted `can_afford`, which had guarded the floors too. Where lists differ in length, the longest band has barely the 199 cases for a rank of 1, however many
there are in all. So the first try took its rank to 0. With 2,500 made-up cases of 20 to 60 candidates, 5% of sets were then full, and the mean went from 1.0 to 3.9. That is
enough to hold back every night. Strata of just over 135 or 199 cases had the same fault.

Tries now take floors no lower than a rank of 1. **That is a weaker promise, and no free fix**: each further change takes such floors' risk again, as the guarantees say.

## Liars chose the cases that the test for shared drift watches

That test pools noisy nodes' falls on the eighth of the cases with the fewest votes. Under a ramp that is nearly a step, most cases get nearly every vote. So eight liars that
give nothing to the half that they find easiest fill that eighth with easy cases. This is the share of the honest nodes' hardest twentieth that it held, on 1,000 cases of seed 79:

| Scores, and the ramp's middle level | Honest, before | With liars, before | Honest, after | With liars, after |
|---|---|---|---|---|
| 50,000 notes, 76 | 100% | 100% | 100% | 100% |
| 50,000 notes, 92 | 100% | **50%** | 100% | 92% |
| Banking77 with a model, 64 | 100% | **48%** | 96% | 96% |

Each case's lowest eight votes are now left out, and the median level breaks ties. Levels alone, or each node's percentiles, resisted liars as well, but held only about 60% in a mixed
consortium on CLINC150. The votes now follow each node's step too. On 12 made-up nodes that alone took 77% to 100%, but leaving votes out took it back to 77%. No loss of coverage was measured.

## Renewals

None of these lost data, and `member revoke` held throughout. All three are [fixed](invitations.md), and were tried again.

- Revoking just a key did not end a holder who had already renewed with it.
- `consortium renew`, which was a yearly task in 0.4.0, put a node that had renewed itself back on its first key. After two renewals of its own, it could then never renew again.
- A kit's `node.pem` that was cut inside its key could not be loaded, and the whole copy in `data_dir` was not tried.

## Paying for nodes that are left behind costs a consortium with few cases

Two fault tests expected a linked node that fails its calibration to be muted, on 200 and 300 cases. Of 40 nodes, that now takes 309 cases for one, 398 for three and 526 for eight. With fewer, all of them stay missing.
Coverage holds, but sets are larger than if they were muted, as they were in 0.4.0. A node that declines or sends garbage was not chosen by liars' timing, so it could probably be muted free. That was not tried.

## What found nothing

| Tried | Result |
|---|---|
| Three hubs start a nightly run at once, three times; then one with a replica dead | Ten tries had ten numbers. |
| `revert` after mutings, a new deadline, a new budget, new cases and another revert | It went to the last epoch that differed. A `calibrate` that changes nothing is passed over. |
| Steps, with liars that send empty replies, skip cases or are down, and with honest nodes that miss a case | Every calibration ended, and covered at least 95% of 300 questions. With four of twelve nodes idle, a ramp was chosen. |
| An unchanged noisy node whose answer jumps on one call in 200 | The test for far falls flagged 5 to 7 of 100 such nodes in 2,000 replays, each for at most four rounds. |
| A node that loses both copies of its renewal, but not its pending key | It renewed again. |
| The shorter waits, on 51,000 simulated questions to 7 to 250 nodes, with late, repeated, malformed and declined replies | Each settled once, by its deadline, on its own replies. None was refused within the budget. |
| A patient's surname, age, job and town in the question, with lists and with a catalogue | 19%, where chance gives 20%. |

These were only read: invitations after a rollback, callers' changing numbers, trials that give way, and admission, relief and the turnstile under plug-in floods.

One doubt remains. A node that fails each of its turns uses a number each time, at each replica, so one broken or lying node can spend the tries of a few hundred cases within a day. An alert then asks for `calibrate`.
