# A card claims the guarantee only for its own wording

**The problem.** A tester found that the CDS Hooks example said "at least 95%" and covered 88.3%, where the same cases, typed, covered 97.8%. It asked only with the names
of examination findings that were present. The docs told operators to word their cases that way, but gave no means to, and nothing checked it.

Two things were wrong. The question said less than the chart did, and the claim did not depend on the calibration. Mending the first alone would only have made the second harder to see.

## Measurements

Each is one run of `benchmarks/cds_coverage.py`, on 10 hospitals with a budget of 2, no liars and a floor of 1, calibrated on 2,500 cases under the rule of 0.4.0. The wording was fixed before the first run.
The general hospitals have 20,000 notes each and about 300 conditions, from [general.py](experiments/cds-wording/general.py) with seed 41. The others are the project's own, with seed 1.

| Asked by | The epoch's cases | General, 2,000 cases: covered, and size | The project's, 1,000 cases | Claims 95% |
|---|---|---|---|---|
| Typing | Typed | 97.4%, 17.2 | 97.6%, 2.3 | Yes |
| The service of 0.4.0 | Typed | **91.3%** (89.9 to 92.4), 16.7, and no set for 55 | 95.9%, 3.2 | Yes |
| This service | Typed | 97.5%, 14.6 | 97.4%, 2.3 | No |
| This service | Its own | 97.3% (96.5 to 97.9), 14.0 | 97.6%, 2.4 | Yes |

So carrying more over gained the 6 points, and calibrating in the same wording gained none here. It is what makes the claim true elsewhere. These charts flatter the service: they hold
every finding that the typed question does, under its usual name, which is also why their sets are smaller than the typed ones. A real chart may lack what a clinician would have typed.

**A wrong first run.** It gave the earlier service 97.2% on the project's workload, and so showed no fault. The benchmark had sent it test results that its prefetch never asks for, and in that workload age and sex mean nothing.

## How the service knows

| Option | Result |
|---|---|
| The operator passes `--calibrated` | Rejected. It stays true after the next calibration on typed cases. |
| The service compares a digest of the epoch's questions with its own file | Rejected. Removing one case, or adding confirmed ones, would end a claim that still holds. |
| The service reads the epoch's cases | Rejected. That takes an admin token. |
| A label that is stored with each case | Rejected. It needs a new stored format, and a confirmed live question would not have it. |
| The answer's `unusual` | Rejected. It looks at words, and a chart's are familiar ones. |
| A tag at the start of the question itself | Chosen. Hubs report it if every case has it. |

The tag travels with the text through files, confirmations, removals and restores, and comes back with each answer, so no change of epoch can fall between the check and the set. It is one made-up word,
so it matches no note. It holds `--days`, and whether the EHR sent a Patient, since each changes the wording. The page warns in the other direction.

An epoch with mixed cases has no tag. Its cards then claim nothing, but the page can't tell it from a typed one. Each wording could have its own cutoffs, as strata do, and then one consortium could serve both.

## Further pages

Findings that stop at a page's end are a different question, so a chart that can't be read whole gets no set. A link is followed only under the request's `fhirServer`, and no redirect is, since the EHR's token
goes with it. Paging stops early only once the findings so far are seen to be newest first and have passed the window, as an EHR may ignore `_sort`.
