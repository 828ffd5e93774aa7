# A blend or temperature that the hub chooses

**Decision:** not served. It gains nothing after its price, but on one of three workloads.

A node blends its fit with its profiles, by a [formula](slips.md) of how rare its conditions are. A hub could instead choose among five listed blends, and divide its risk by five.
`experiments/counted/blends.py` scores 40 hospitals with each, and lets the real rule choose the ramp. Cells are the open epoch's size with 3 stalled, and the bound on a flood, after an honest calibration. Each is one draw.

| The fit's gain and the profiles', times | General, 50,000 notes, seed 79 | `comorbid`, a few thousand | `synth`, 4,000 |
|---|---|---|---|
| 1 and 1, as it ships | 17.7, 26.7 | 28.2, 55.1 | 6.3, 9.3 |
| Softer: 0.75 and 0.75 | 19.2, 29.9 | 29.4, 55.5 | 6.1, 9.7 |
| Sharper: 1.33 and 1.33 | 16.9, 26.9 | 25.8, 61.9 | 6.3, 9.5 |
| 0.7 and 2 | 20.0, 31.6 | 38.4, 76.1 | **5.2, 7.8** |
| 1.15 and 0.3 | 17.4, 26.2 | 31.9, 66.5 | 7.1, 11.4 |
| The price: the first row, at the rank for five choices | 17.9, 27.5 | 29.0, 57.1 | 6.4, 9.6 |
| The rank, before and after | 416, 407 | 44, 41 | 84, 80 |

The price is 3 to 4% of the flooded size. **A temperature never makes that size smaller**, as the ramp already undoes most of one. On general hospitals the best blend gains 2% of it, and on `comorbid` nothing.
Larger hospitals were not tried, since their profiles have little weight.

**On `synth` it would gain about 14%, net.** The same blend costs `comorbid` over a third, so it can't be the default either.
Serving the choice would have each node score every case five times, and put a blend in each request, in the epoch and in the plug-in interface. That is too much for one kind of pilot.
