# A second reading of findings, charts, pasted lists and saved exclusions

A model that wrote none of this code compared the changed tests with those of release 0.6.0, and then tried inputs of its own.

## The tests

| Test | Verdict |
|---|---|
| `known_issues/test_misread_text`, `test_questions` | Each fixed fault has an ordinary test, which now wants the right mark where it took a refusal. `No FH - fever` and `A man with no history: fever` were refused and are now misread, and both are listed. `Flu positive: covid, negative: fever` lost its test, and denies the fever, which is one of its two meanings. |
| The refusals of markup | **Looser.** They had also kept [identifiers out](bugs/escapes-hid-identifiers.md). Fixed. |
| `test_mistyped_mark` | As strict. The same mark is among the slips that a hub must refuse. |
| `test_patients_stay_excluded_when_the_whole_node_comes_from_a_backup` | No system could pass it with no hub ever running. But its fault is **not closed**: see below. |
| `scripted_node.py` | As strict. It fails on the same questions, by the job's text. |
| `test_changed_nodes` | As strict. Equal scores are now got from a second plug-in. Long bridges don't bear on who is missing. |
| `test_what_leaves` | The deleted test was of replies that only hubs before 0.6.0 ask for. |
| The pinned bits | The old ones still hold for old snapshots. |
| The limit of 2/3 in `test_lists` | **Looser**, from 0.7. Older snapshots give 0.717, and are held to 0.7 again. New ones give 0.686, which is the price of dropping coincidences, and keep 2/3. |
| The page's lists | **Looser.** Names with commas, most signs and several bullets had left the test. With them back, `- [x] gout` became `[x] gout` unasked. Fixed. |
| The cards | **Looser.** No test compared a proven card's list with the hub's set any more. One does again. |
| `test_no_refusal_shows_a_code_and_enter_retries` | As strict. It leaves out only the echo of the question. |
| `client/test_connection` | As strict. A reply with more after it now passes only by its echo of the call, and a stray one before it fails. |
| `tests/outside/checks.py` | Sound. A bridge excuses precautions and planes only if the epoch's record has one. |

## A restored node

With no replica in reach, `node index` still builds a snapshot that has the excluded patients. That was thought harmless, since
hubs show a node its marks. But a list is saved at a majority, and replicas don't pass marks to each other. With the list at two of
three, a restored node that could reach only the third scored its calibration. Both faults are in `known_issues/test_restored_node.py`.

Neither of these fixes was tried, since each changes what happens in a partition, and needs the fault tests:

- A hub asks a majority of replicas for their marks before it calibrates, or a node scores no calibration until a majority have shown theirs.
- `node index` refuses with no majority, unless it is told that there are no hubs yet.

## New inputs

There were about 35 typed questions, 25 lists of findings, 18 texts with identifiers, 13 catalogues and 9 charts. Nothing crashed.
[Padded findings got a claim that no case proved](bugs/padded-findings-borrowed-a-proof.md), which is fixed.

These misreadings were left, and each shows in the reading. `fever -, cough +` has the fever present, as it did in 0.6.0.
`base excess: -8` loses its sign, and `Hb .5` its point.

Plug-ins, the hospitals' codes and the privacy of fitted models were not tried. Corrected readings were tried only through the existing tests.
