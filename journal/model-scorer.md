# A sentence model as a scorer

[The model scorer](ready-scorer.md) has replaced this example, which is at d181029.

**Decision:** the example embeds no note. It embeds each candidate's name, with the words that are
typical of its patients. Every design that embedded notes gave smaller sets, and gave patients away.

## The problem

A hospital that plugs in a model will reach first for nearest neighbours, or a mean of its notes'
vectors. The floor for words doesn't carry over to those, since one vector holds a whole note. The
example is what hospitals will copy, so it had to be safe to copy.

## The designs

The scripts are in `experiments/model-scorer/`, and run at e113849 with the `embeddings` extra. The
model is all-MiniLM-L6-v2. Sizes are of 50 on Banking77, at a floor of 5, with a weight of e to 15
times the cosine. The snooper is on synthetic notes, knows a note but for its diagnosis, and is right
20% of the time by chance.

| A candidate's likeness is that of | Size | Asking the note | The best attack found |
|---|---|---|---|
| Its name alone | 11.6 | 21% | It reads no notes |
| The mean of its patients' vectors | 5.3 | 48% | 48% |
| Its fifth most alike patient | 6.8 | 28% | 64% |
| **Its name and typical words** | 10.1 | | 30% |

    python designs.py sizes BANKING77; python designs.py snooping SYNTHETIC
    python matching.py numbers SYNTHETIC; python matching.py words SYNTHETIC

**The fifth most alike patient was shipped first, and that was a mistake.** It copied the cap that
protects the search, and it passed the search's attacks. But the fifth best score is still one patient's
score, and the model is public. A snooper who knows the note works out its likeness to 800 questions, and
looks for those very numbers in the replies. Rounding doesn't save it: steps of 0.02 in the cosine leave
57%, and steps of 0.05 leave 42%. An attack has to be written for the scorer at hand.

So `PrivacyFloor` gives plug-ins words, and never a patient's score. A snooper that is told those words
outright, and has trained on other hospitals, guesses:

| A word that 5 of the patients have is given out if | Guessed, of 6,000 |
|---|---|
| Always | 34.9% |
| It is 5 times as common as elsewhere | 30.4% |
| It is 10 times as common, and half of them have it | 30.5% |
| **As shipped: 5 times, and 30% of them** | 30.1% |

Through the example's real replies, `learned_snooper.py` gets 25.7% of 2,000.

## Beside the default

With no list, its sets were 14 on CLINC150, 19 on Banking77 and 48 on Phenopackets, against 42, 30 and 6.8. The model wins on short requests, where
a label's name says what it means and hospitals have too few patients to show anything. It loses by
seven times on Phenopackets and synthetic notes. There the answer lies in which findings go with a name,
which only the notes know. So it stays an example.

## Results that depend on the batch

`batches.py` asks 800 questions alone and in eights. With the model's int8 export, a node's support
moved by more than the hub's tolerance on this share of questions, in each of five hospitals:

| Sharpness | 5 | 10 | 20 |
|---|---|---|---|
| float32 | 0 | 0 | 0 |
| int8 | 0.4–1.0% | 22–26% | 46–48% |

Such a node passed calibration, and then failed the check for drift. A calibration now asks a tenth of
its questions again, alone and in eights, and a node that differs counts as down. The example embeds
one text at a time.

## Negation

The model finds "no fever" much like "fever", so a denied finding counted for a condition. Mean sizes from
`benchmarks/set_sizes.py`, with lists of 50 / with no list, one run each:

| What is denied | Phenopackets | Banking77 | CLINC150 |
|---|---|---|---|
| Embedded with the rest | 16.6 / 72 | 10.1 / 14.1 | 3.8 / 11.4 |
| Dropped | 23.5 / 102 | 12.8 / refused | 4.2 / 14.2 |
| A second vector, at half weight | 13.0 / 51 | 12.4 / 19.2 | 4.2 / 14.2 |
| **A second vector** | 12.4 / 50 | 12.3 / 19.4 | 4.2 / 14.1 |

I expected dropping to help, and it was the worst. A clinician records the absence of what the suspected disease often
has, so denials say much, but only when compared with other denials. The two sets that are not clinical lose, since
"card not working" denies nothing. The example is for hospitals, so it follows the clinical set.
