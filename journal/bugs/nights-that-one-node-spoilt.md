# Calibrations that nobody watches

**Found by** testers of the runbook, of liars and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The timer seated a hospital that had never run, and one stop then refused every question | It took the whole roster | `--if-changed` leaves out a newcomer that can't score |
| One slow node held it for as long as it liked | Alone, it was compared with its own pace | A part of the members has a lowest rate. Under it, all are scored, and the slow one is left behind. |
| An upgraded node stayed missing, with no alert | A refused plan was only logged | It raises `calibration_held_back`, with the remedy |
| Sound notes were blamed for silence on confirmed cases | The hub's own silencing looked like lost support | The refusal names that, and `--lag-days` |

**Cost.** If the hospitals that changed honestly score under 12 cases a second, the night scores everybody, and takes another try.

**Tests.** `tests/faults/test_unwatched_nights.py`, and `test_sound_notes_are_not_blamed_for_the_replies_that_the_hub_left_out`.
