# Models see profiles, and never notes

**Decision:** the model scorer is built on the built-in one. Its models are shown that scorer's profiles in words, and their chances are averaged with its own.

## The problem

A user's ordinary retrieval plug-in gave away 72 to 98% of single patients' diagnoses. [Every design that embeds notes leaks](model-scorer.md), a group's mean and its fifth nearest included. The example that didn't leak had a floor of
its own, which held every note's words in memory and so sampled 100,000 notes. Its sets were seven times the built-in scorer's on Phenopackets.

## What a model is shown

A snooper can already read a profile from the built-in scorer, one word at a time, and the attacks in `benchmarks/snooping.py` were written for that. So whatever is computed from profiles shows little more, for any model, and there is one floor to maintain.

One thing is new. The index holds hashes of stems, so the notes are read once for spellings. A spelling needs the floor's number of patients in the whole hospital, and says nothing of a condition.

A condition with too few patients borrows a profile from the words of its name. In words, that was rubbish: Banking77's "apple pay or google pay" got "top up by". So it has only its name.

## Joining the two

`experiments/ready-scorer/blends.py` and `mixtures.py`, on splits of seed 79, with all-MiniLM-L6-v2. Each cell is the size for one group of 32 with its best cap: calm, and with 11 whole votes. That is smaller than a served set under attack, and serves only to compare rows.

| Chances | Banking77 | CLINC150 | Phenopackets |
|---|---|---|---|
| The built-in scorer's | 26, 55 | 58, 92 | 27, 45 |
| The model's, on names alone | 16, 17 | 21, 21 | 193, 230 |
| On descriptions | 16, 17 | 12, 14 | 112, 230 |
| With a vector each for name and findings, summed | 16, 18 | 14, 18 | 115, 230 |
| With a second vector for what is denied | 16, 19 | 12, 14 | 101, 230 |
| With the mean description taken away | 15, 16 | 11, 13 | 123, 230 |
| The product of the built-in scorer's and the model's | 16, 18 | 12, 20 | 29, 230 |
| **Their mean** | 14, 15 | 9.1, 11 | 56, 77 |
| The mean, with a sharpness of 10, and of 30 | 17, 23; 18, 23 | 16, 19; 10, 14 | 96, 106; 44, 72 |
| The mean, with a share of 0.2, and of 0.01 | 19, 23; 32, 38 | 11, 16; 34, 61 | 36, 52; 26, 43 |
| The mean, embedding denied words too | 10, 11 | 8.0, 10 | 52, 74 |

I expected the product to win, as hybrid search usually adds logarithms. But hospitals' searches err apart, and a shared model errs alike at all of them. In a product it can take a right answer from every hospital at once. In a mean it can only halve it.

Nothing made this model useful on Phenopackets, whose names it doesn't know. Using it only for known conditions, or only for what findings add to the name, gave 37 and 41. A node can't choose its own share without fitting to single notes, so it is an option.

Embedding denied words is better on all three, most where "not working" denies nothing. It stays off, since "no wheezing" would then count for asthma.

## The index

There is a vector for each condition, and not for each note. Milliseconds for every cosine of 20,000 vectors, on one core:

| | 768 numbers | 2,048 |
|---|---|---|
| NumPy | 2.9 | 6.8 |
| **FAISS, flat** | 3.1 | 6.6 |
| FAISS, half precision | 22 | 29 |
| USearch, exact, half precision | 5.5 | 7.2 |

So no approximate index is needed, and FAISS is no faster than NumPy. It gives the lookup by key and the file format, by which a night reuses vectors.

A server's name for a model proves nothing, so a model is known by its vector for one fixed sentence. That is compared by cosine, since noise would change a hash, and the first one seen names the files and enters the fingerprint.

## Waiting for a server

The node used to try a failed call seven times at once, which outlasted no busy spell. Spreading all retries would make every question wait for a dead server. So only `Busy` is waited for, in the call's own thread, which also keeps further calls off the server.

## Rerankers and language models

On five CLINC150 hospitals, adding ms-marco-MiniLM-L6-v2 changed sets from 62.3 to 62.2. Through llama.cpp it scored a match and a mismatch -6.1 and -8.5, where PyTorch gives 6.3 and -11.2. With the segment types zeroed, PyTorch gives -6.9 and -8.9, so that server seems to drop them. The reranker's default weight is therefore a guess, and so is the language model's.

SmolLM2-135M was right on 23% of four choices. flan-t5-base was right on 69%, and raised its hospitals' mean chance for the right answer from 0.53 to 0.57.

## Snooping

`benchmarks/snooping.py 4000 --hospitals 12 --only lists`, with `experiments/ready-scorer/snooped.py`, whose model shows words plainly. Chance is 20%. The best simple attack guessed 24.8% of 3,600, the trained one 24.6%, and that with an earlier snapshot 27.9%. Two snapshots that differ by the patient gave 29.4% of 96.
With `--only fitted` on 4 hospitals, the best was 26.2% of 1,200, and two snapshots gave 12 of 32. On 2 hospitals, `groups` gave at most 16% of 80, and `synonyms` 20% of 40.
[A later attempt](breaking-the-model-scorer.md) has `catalogues`, and an attack on descriptions.
