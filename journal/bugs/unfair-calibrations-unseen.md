# The upgrade missed some unfair calibrations, and undercharged others

**Found by** their fixer, by a tester of the core, and by the outside check.

| How it showed | Cause | Fix |
|---|---|---|
| Longer drawn extra cases kept a short word limit | They counted only where their lengths piled up | Extra cases that aren't known to be typed count at their own lengths |
| At an alpha of 0.2, a mended epoch covered 75.7% | The charge for thinning was capped by the rank for 0.05 | It takes the epoch's alpha |
| By reading, a calibration at a hub of 0.5.0 would drop the doubted extra cases | The mending moved them to a field which that release skips | They stay in place, with every node silent on them, until an upgraded hub calibrates |

**No fix is complete.** Release 0.5.0 kept one of the patients who shared a long wording, and no count of the others. That is byte for byte what a sound, smaller file gives.
Only refusing every older calibration would be safe, and that would end the upgrade with no pause. So the upgrade has the operator calibrate from the first files.
`tests/known_issues/test_older_calibrations.py` shows it.

**Cost.** Typed extra cases that were mixed with drawn ones raise the word limit until they are given again. It was not measured.

**Tests.** The last three in `tests/hub/test_mending.py`.
