# The main job before the native links

Forty general hospitals of 50,000 notes, 3 replicas and the load shared one quiet machine, with production's settings.
The hospitals are of seed 7193, which nothing was tuned on.

    python benchmarks/path.py W FOLDER calm liars --seconds 10 --seed 100    # then 200 and 300, and each with --guide

Release 0.6.0 (efee0b64), 0.7.0 (57d1ed47) and 0.7.0 with the guide ran in turn, three times, on the same questions. Each run began
from a copy of a cluster that had never calibrated, so no bridge was measured. Every run is shown. Every question was answered, and
none of 810 sampled sets was wrong. A figure is from about 3,000 questions, or 1,500 for the liars' first 5 s.

| 300 a second | 0.6.0 | 0.7.0 | 0.7.0 with the guide | Target |
|---|---|---|---|---|
| **Calm** | | | | |
| p50, ms | 13.2, 15.7, 14.9 | 12.0, 11.7, 12.7 | 12.3, 12.2, 13.1 | |
| p99, ms | 40, 47, 46 | 28, 27, 28 | 29, 27, 32 | |
| Cores, without the load's | 7.3, 7.5, 7.5 | 6.6, 6.1, 6.6 | 6.3, 6.1, 6.5 | 4: **missed** |
| Mean size | 16.5, 16.8, 17.0 | 17.1, 17.4, 17.6 | 11.1, 11.3, 11.2 | |
| Coverage, % | 97.6, 97.3, 97.3 | 97.6, 97.5, 97.4 | 97.6, 96.7, 96.9 | 95: met |
| **8 liars, in their first 5 s** | | | | |
| p50, ms | 15.0, 19.8, 14.5 | 12.5, 11.9, 11.9 | 11.6, 12.9, 12.6 | |
| p99, ms | 45, 57, 43 | 29, 27, 26 | 25, 30, 33 | |
| Cores | 7.8, 8.4, 7.8 | 6.8, 6.6, 6.6 | 6.4, 6.5, 6.6 | |
| Mean size | 16.1, 16.8, 17.3 | 16.6, 17.6, 18.1 | 11.4, 11.8, 12.0 | |
| Coverage, % | 96.2, 95.3, 96.5 | 96.7, 95.4, 96.4 | 97.9, 96.8, 97.0 | 95: met |
| **8 liars, and 1 to 3 nodes stalled** | | | | |
| p50, ms | 17.0, 18.4, 15.9 | 12.3, 11.6, 12.2 | 13.1, 11.6, 13.1 | 6: **missed** |
| p99, ms | 46, 47, 47 | 32, 29, 30 | 35, 27, 33 | 15: **missed** |
| Cores | 7.6, 7.9, 7.7 | 6.5, 6.2, 6.5 | 6.4, 6.1, 6.6 | 4: **missed** |
| Hubs' processor time for a question, ms | 8.3, 8.8, 8.4 | 8.1, 7.5, 8.0 | 7.9, 7.3, 8.1 | 2.5: **missed** |
| Mean size | 17.7, 18.3, 18.2 | 18.4, 19.1, 18.9 | 11.6, 11.7, 11.5 | 8.5: **missed** |
| Coverage, % | 96.5, 96.9, 96.4 | 96.9, 97.0, 96.4 | 97.5, 97.0, 96.9 | 95: met |
| **The calibration**, s | 17.4, 17.6, 17.9 | 16.7, 16.8, 17.4 | 45.0, 46.7, 46.1 | |

These liars are honest until the calibration is over, and then hide the right answer. They poison no table and swell no set, so the sizes are
not those of [the worst attack](../docs/results.md#set-sizes). The calibrations' times leave out the nodes' fitting and counting, whose results were
on disk. With those, and with both releases calibrating at once on the one machine, 0.6.0 took 68 s and the guide 102 s.
