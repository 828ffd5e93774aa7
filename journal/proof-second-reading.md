# A second reading of unproven epochs and cohorts

A reader who had written none of it compared the tests with those of 0.6.0, and tried to get the 95% claimed without it.

## The tests

| Change | Verdict |
|---|---|
| `Clinic.shortfalls` skips what hubs refuse | **It hid no shortfall, but could have.** In seeds 1, 7 and 15, a tenth of the patients type two words. Counting them gave 85% to 91%, but hubs refuse them, and the rest were covered. Yet an epoch that refused everything would have passed, and cohorts were pooled. It now asks the hub's own `lack_of_proof`, fails if anything else is refused, and judges each cohort too. |
| `test_fair_cases` | As strict. Two populations are now typed, since drawn ones claim nothing. The two dropped stories were of longer drawn cases, which `test_unproven` shows to stay unproven. |
| `test_older_calibrations`, `test_mending` | Stricter for what 0.5.0 stored: the same six samples and the lost patients all claim nothing. **Looser** once 0.6.0 has calibrated on those with no file. That has its expected failure again. |
| `faults/test_new_rule` | **Looser.** The successor epoch has gone, but no test showed that hubs still refuse in an epoch of the older rule. `simulation/test_older_rule` now does, with no load. |
| `test_retold`, the guide's test in `test_low_coverage`, `test_guide` with `force` | Stricter without `--force`: retold, asked and tried patients are all refused. **Looser** with it, since 0.6.0 still found retold stored cases then, and every later guide now needs it. That has an expected failure again. |
| `test_moved_cut` | As strict. It asked that liars have no choice. `test_windows` lets them make each, and adds up the risks. |
| `test_names_in_drawn_cases`, `test_short_questions` | As strict. No question gets a set from drawn cases, whatever they keep. |
| Word limits and bands of lists | As strict. Each length is covered or refused, and stored bands give the sets that they gave. One test had lost its proof that the short questions would be missed, and has it again. |
| Steps | As strict for stored epochs. The rest tested how steps were chosen. |
| `tests/outside` | Read, and not run. Its edits follow the new promises, but it checks only the first cohort. |

## Is any fix left?

| Fault | Verdict |
|---|---|
| A node changes behind its fingerprint | **Stays a known issue.** No replay can catch a change on cases that are not stored, but it can be paid for. Try calibrating at 4% when a member has a model or a plug-in, so that only changes on over 1% of questions matter. Then replay enough cases to find those. |
| `--no-splits`, `--origins`, `--lag-days`, `--diagnoses-arrive-regardless` | **An assumption.** The first two say that the stored labels are still true, and refusing them only makes the operator give the same labels as a file. A plain note has no date to check. Diagnoses that follow their sets look like those of better sets. The expected failure for a wrongly denied split has gone. |
| `--new-guide --force` | **Stays.** Hubs hold stored cases that can speak against it. Try counting only cases that were confirmed after a later guide was taught, which needs no statement. |
| 0.5.0's cases after 0.6.0 calibrated with no file | **Since [narrowed](no-fix-arguments.md#cases-of-050-after-a-pruning).** The newest calibration shows nothing, but the kept ones before it do. Try saving an unproven successor when the cases descend from an older calibration with no other case among them. Only a pruned history is beyond that. |

## Bugs

- [Bare codes borrowed the proof of worded findings](bugs/bare-codes-borrowed-a-proof.md).
- [A question that nobody read got a set](bugs/unread-words-borrowed-a-proof.md).
- [Confirmed refusals passed for misses](bugs/refusals-passed-for-misses.md).

Reading found no fault in the windows' shares, the cohorts' ranks, or a bridge's choice of cohort. The client and commands
of 0.6.0 could calibrate, ask, confirm, explain, export and check a trace against a new hub. For a question that is too
short they raise a plain `Refusal`, as the changelog implies.
