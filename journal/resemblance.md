# Telling a clinician that a question resembles nothing

A recipe for bread returned a retinal disease, with nothing to say that the set was meaningless. The
rule can't help: every node spends a whole unit on every question, so some candidate always leads. The
aim was a notice that removes no candidate, is rare on real questions, and that 8 liars can't steer.

## What was compared

Each sign's threshold is the 1% quantile of the calibration's questions. Workloads had 40 hospitals and
an open epoch: Phenopackets and Banking77 at a privacy floor of 1, and 4,000 synthetic notes at 5. The
off-topic texts are 30 that a model wrote (recipes, code, weather, keyboard noise) and 500 requests from
CLINC150. Banking77 is the hard case, since it is ordinary English and CLINC150 has banking requests too.

| Notices on held-out / 30 texts / 500 requests, % | Phenopackets | Synthetic | Banking77 |
|---|---|---|---|
| The best candidate's assured support | 0.8 / 33 / 26 | 0.7 / 80 / 99 | 0.7 / 33 / 21 |
| The median node's highest support | 0.5 / 60 / 50 | 0.2 / 83 / 99 | 0.2 / 57 / 8 |
| The 29th lowest of those peaks, so that 21 honest nodes are under it | 0.3 / 67 / 49 | 0.5 / 93 / 99 | 0.7 / 63 / 15 |
| The same, with 8 liars that feign a match | 0.0 / 47 / 40 | 0.1 / 83 / 99 | 0.0 / 33 / 2 |
| The same peak, under the median's threshold, so that liars can't make it common | 0.0 / 50 / 40 | 0.0 / 83 / 99 | 0.0 / 27 / 2 |
| **The share of the question's words that 5 calibration questions use** | 0.5 / 100 / 100 | 0.3 / 100 / 100 | 0.7 / 93 / 34 |
| Words, or the 29th peak | 0.8 / 100 / 100 | 0.9 / 100 / 100 | 1.4 / 97 / 40 |

## What was learned

The first guess was that nonsense would get flat, scattered replies. Often it doesn't. The likely cause
is that one stray word, such as "skin" or "heart", is the only match at every hospital, so that all of
them agree on it. Replies are scaled to a unit, which hides how weak the match was. And liars move every
sign that reads replies: 8 that send nothing took the false notices of assured support from 0.8% to 8.9%.

Having nodes send the strength of their best match was not built. It would change the plug-in
interface, publish a new number about each hospital's patients, and still be open to liars.

Leaving out the commonest words made the word test worse on Banking77 (77% and 23%). Counting a word
that only one question uses did a little better there, but would let any caller test whether a
name occurs in some patient's case.

## The choice

The word test alone. It won on every workload, reads no reply, and costs 4 to 9 µs a question. Adding the
best sign from replies about doubled the false notices, and gained nothing on clinical text.

It judges a question against the calibration, and not against the hospitals' records, so the page says
just that. It is also the right thing to judge, since the guarantee is for questions like the
calibration's. "A 4-year-old boy presents with microcephaly, seizures and global developmental delay" gets
the notice in a Phenopackets epoch, whose cases are bare lists of terms.

[experiments/resemblance](experiments/resemblance) repeats all of this, at commit afab9a2.
