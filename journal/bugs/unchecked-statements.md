# Statements were believed against the data

**Found by** a reader of the manual's caveats. Indexed patients had given 94.6%, and hidden splits 91 to 94%.

| Statement | Now checked against | Still believed, and why |
|---|---|---|
| `--lag-days` | Every date of a FHIR or OMOP note, and of its visit's period | Plain notes, whose format has no date |
| `--no-splits`, or `*,new` | Names: one that holds an earlier condition's name or synonym needs a line of its own | A part with an unrelated name and code |
| `--origins` | Codes and maps, as before, and now synonyms, under which hubs filed cases | An explicit `new`, since "pseudo gout" is no kind of gout |
| `--diagnoses-arrive-regardless` | The diagnoses, when it is given: it is disregarded if under one in 300 lie outside their sets | A milder bias, or fewer than 300 cases. Sound sets often miss only 1%. |
| `--new-guide --force` | The stored cases, the backup's record, and now [the audit record and retellings](seen-cases-counted-as-secret.md) | Showings after the backup, which only the lost disks knew of |

A tester found that the first check of the lag skipped unreadable dates and three fields, and let by notes from later on the last day. Such dates are now refused, and a snapshot counts as holding all of that day.
The check of the diagnoses first ran at every calibration, and so stopped the nightly ones where sets truly missed nothing. A stored statement now stands.

**Cost.** A lag keeps up to a day fewer of confirmed cases. A sound edition that adds "Tension headache" needs a line for it. Sets that truly cover over 99.7% lose the use of `--diagnoses-arrive-regardless`, and at 99% that befalls about one in twenty calibrations on 300 confirmed cases. No time was measured.

**Tests.** `tests/node/test_lag_days.py`, and the last in `tests/hub/test_splits.py` and `test_editions.py`. What nothing reveals is [now an assumption](../proof-second-reading.md).
