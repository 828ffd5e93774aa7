# An edition changed what stored answers meant, unnoticed

**Found by** a tester of the core, with one hub, five honest nodes and patients made to show each effect.

| How it showed | Covered | Cause | Fix |
|---|---|---|---|
| A code or synonym moved between two existing conditions. | 87.9% | Only added conditions were examined. | `hub/cases/readings.py` reads each changed name in both editions. One that leads elsewhere splits the condition that it led to. |
| An added condition took an earlier synonym or SNOMED code, under `--no-splits`. | 88.4% | Only its text and nesting codes were looked up. | The same comparison, which replaces both look-ups. |
| A condition gained a code, and unconfirmed answers stayed excused. | 87.3% | Only an added condition made a catalogue wider. | So does a synonym, code or mapped name that led nowhere. |
| Diagnoses confirmed under a default list joined a finer catalogue. | 92.1% | A list was no edition. | It is compared as one. Origins are taken, and default to `*`. |
| `--origins` after a wrong `--no-splits` was ignored. | 88.4% | Origins counted only with a changed catalogue, so that a command could be run twice. | Only a split that is on record is ignored. |
| An origin of `*` kept the extra cases. | 88.9% | Strata looked only at named origins. | It puts every stratum in doubt. |
| The same extra cases were taken for a stratum that had grown. | 75.6% | Any `--extra` satisfied the refusal. | Mostly stored rows that add none of the gained patients are refused. |
| An answer that was a `group`, or a code under two conditions, cost no rank. | 89.7% | Only a nesting ancestor counted as too broad. | Those count too. |

The comparison also covers maps. Diagnoses that were confirmed under a wrong map kept the wrong condition after it was corrected. They are now refused, as after a split.

**Tests.** `tests/hub/test_changed_meanings.py`: 26 of its first 28 failed before. The other two guard what was right already. Two later ones, for a dropped code and a second part stated late, failed before their fixes.

**Wrong guesses.** The first comparison overruled an operator's map of a reused id, which an older test caught. A list and an equal catalogue were taken for a correction.
The refusal of the same extra cases first advised an empty file, which the command does not read.

**Cost.** More editions need the file of cases, new extra cases or a later `--since`. An edition that only adds a synonym now ends `--diagnoses-arrive-regardless`,
as one that adds a condition does. Comparing 20,000 conditions whose 100,000 synonyms all changed took 12 s of CPU, in one run on a busy machine. No format changed.

**Left.** A fair new draw may have no patient with a very rare added condition, and hubs can't tell it from the old draw, so `--force` vouches for it.
A dropped code counts as a split, but a dropped plain synonym leaves its cases where they were until another condition gains it.

## What a tester of the fix found

| Find | Outcome |
|---|---|
| A merge was refused, as its synonym `T2DM` has the shape of a code | A dropped name is a code only with two digits or more. |
| A SNOMED code that names no system moved unseen (86%), or joined a stratum (72%) | A number of six digits or more is a code. Such ids can't be dealt out afresh without the file. |
| True `--origins`, given again, were refused if no case had the part | The check for a second part that is stated late was undone. It guessed from the cases, and stopped a repeated command. |
| A synonym was dropped in one edition, and moved in the next (87%) | See below. Counting each dropped synonym as a split would end confirmed cases at every tidying. |

A calibration now keeps both facts, so neither is guessed.

- `dropped` has each synonym that left, with its condition. If it comes back elsewhere, as a synonym, a condition or in a map, that condition is split. The tester's case is refused.
- `parts` has what was split from what, since the last edition that added a condition. Only a statement that is there is a repeat.

A tester of that moved a synonym while its condition was retired (87%). Its entry now stays while the condition is away, which is split if it comes back to find the synonym elsewhere.

The tests are the last five in `tests/hub/test_changed_meanings.py`. Those of the three faults failed before.
The cost is two optional fields, with the sample `calibration-3-parts`, and a file of cases even if the synonym left before the stored ones came. Editions of 0.5.0 left no such record, so the upgrade asks for the first files.
