# An attempt to break the model scorer

Each find has a test in `tests/node/test_model_scorer.py` that failed before.

## Found

| What was done | What happened | Now |
|---|---|---|
| Another model stood in at the same address while a catalogue or a list was embedded | Its vectors were stored under the old model's name. They outlasted its return, and each night's snapshot took them over. | Each call for descriptions carries the fixed sample too, and is refused if that has moved. |
| The model was replaced, with no restart | The node compared new questions' vectors with old descriptions', and would have joined a calibration so. | Every 64th question checks the sample, and after a failure every one does. |
| The server gave numbers such as 1e25 or 1e-60 | They overflowed, and the node sent an empty reply. That is an opinion, where a failure gets a whole vote. | A failure |
| The key's file had two lines or curly quotes, or a byte order mark | The error quoted the key, or the file did not open. | The error names only the file, and a mark is ignored. |

Sending the sample with every question would double the server's work. Adding it to some questions' batches would be noise that a calibration might not see. So it goes alone, and by count, so that every calibration meets it.
Between checks, a replaced model is drift like any other. A reranker or a language model stores nothing, so replays are enough for those.

## Privacy

`catalogues` had never finished. I blamed the vectors' files, but the time went on learning the hospital's synonyms again for each catalogue. The old stand-in model also ignored word order, through which a real one could show
a slight change of weights. So `snooped.py` now has a *brittle* model too, which shows any change in a description. Chance is 20%.

| `benchmarks/snooping.py 4000 --hospitals 6` | The model of words | The brittle one |
|---|---|---|
| `catalogues`: the best of five, on 240 patients | 25.3% | 21.6% |
| `lists`: the best simple attack, on 1,800 | | 25.5% |
| Trained, and with an earlier snapshot | | 24.2%, 27.6% |
| Two snapshots that differ by the patient, on 48 | | 41.7% |

The last looked like a new leak, and was chance. On the same 480 patients, `two_snapshots.py` gave 36.5% for the built-in profiles, 36.0% with words and 34.6% with the brittle model, each with a standard error of 2.
A snooper who is told which descriptions changed got 25.5%. So this scorer shares [that known leak](bugs/two-snapshots.md), and these attacks found no more.

## Planted instructions

SmolLM2-360M only guesses, like the smaller one: it was right on 27% of 55 cases with four choices, and chose the target on 25% whether told to or not. So `obedient.py` scripts a model that always obeys, with 400 questions.

| | Planted hospitals misled | Covered, and size | By plain averaging |
|---|---|---|---|
| Without the word | 2% | 97.8%, 2.2 | 95.5%, 2.0 |
| With it, weighing the best 4 | 85% | 95.5%, 2.6 | 94.3%, 2.4 |
| Weighing all 10 | 100% | 95.5%, 2.7 | 94.3%, 2.4 |

Averaging falls under 95%, but by less than the sampling error of a point. So a better model would not tell the rules apart here either. The likely reason is that these hospitals calibrate honestly.
In the demo, liars first raise the cutoffs, and averaging then covers 72%.

## Tried, with no find

Against llama.cpp: empty, wholly denied, Korean, Japanese and emoji questions, control characters, special tokens, and blank or very long candidates.
By reading: an excluded patient's words and vectors live only in the snapshot that held them, and a new one takes a vector only for the very same text.
