# Trying vocabularies, Phenopackets and values as a user

A second reading, before 0.7.0, aimed at where these meet other mechanisms. It used three hubs and five made-up hospitals on one
machine, 175 model-written texts, most with values, 94 more through the HPO, and 129 resavings of vocabulary and packet files.

## What was wrong

Each has a test that failed before its fix.

| What was tried | What came of it | Fix |
|---|---|---|
| 400 packets given with bare codes, and again with labels | 800 patients and rank 20, where 400 give 7. That is the 10th lowest of 400, so the risk was about 4 in 1,000. | Cases that only the vocabulary makes alike may be copies, and add no rank. |
| A stored case given again in codes, for `--new-guide --force` | By the code, it was secret, though nodes had been sent the very same text. | `retold` compares the reworded forms too. |
| A packet's test with the result `Negative` | It was present, since a mark outranks its words. | The charts' list of worded results now serves packets too. |
| `phenotypic_features` beside `measurements`, or the sex `female` | Dropped without a word | Refused, as is an unknown `progressStatus` |
| `creatinine rose 0.3 mg/dL`, `HR up 30`, `ferritin 1 200` | Very low | Not understood |
| `ALT 10 fold`, `ALT 5×ULN`, `INR 3 Jan was 1.0`, `glucose 1 hour 200` | Normal, normal, high, very low | Plain words |
| `K 3·9` | Read as 3 | A raised point is a decimal one. |
| `never had T 39`, `no episodes of glucose <3` | Present | The denial holds. |
| A colour code before `No fever`, `K 7.2` or `MRN:` | The code's last letter joined the word. | Codes are taken out of questions and notes, and for the search for identifiers. |
| An OBO file with no final newline, and `AF-` at the end of a text | Refused, and not reworded | Both are read. |

The frozen reader's digest stayed the same on its earlier texts. Terminal codes are taken out by the reader and not at the API, which would have
changed the hashes of past questions, and what the nodes of an older epoch read. The one-byte introducer U+009B stays, since wrongly decoded text has it.

## What held

- A second service with its own vocabulary, calibrated on 806 packets, covered 98.7% of 394 held-out ones.
- Through a bridge to another vocabulary, each of 192 sets held the earlier one. `explain` matched before, during and after a revert.
- An epoch that 0.6.0 stored took a vocabulary, gave it up on `revert`, and then took 198 confirmed cases that were asked in codes.
- An export calibrated as unchanged. A packet was confirmed over HTTP, and that was erased.
- No packet's id, description, date of birth or disease code was in any hub's or node's files, as plain bytes. A record number in a label was refused.
- `K 7.2`, `vitamin K 10 mg`, `no fever, T 39.5`, `CA 125` and `Na 121 -> 135` were read rightly.

## Left as it is

- `MI negative` becomes `Myocardial infarction negative`, of which the reader denies only the last word. That is a known issue.
- `Na 121, now 135` gives only the first value a level. The reading shows it.
- A packet's own `referenceRange` is not read, nor an age that is given as a range.
- `evaluate` during a bridge measures the bridge's wider sets. Only `calibrate --hold-out` waits for its end.

Not tried: a restore, `node join`, and a guide that is in use, since the one that was taught here gave larger sets.
