# Later commands turned stored cases into something else

**Found by** a tester of the clients' record, and one of the operator's tools. The percentages are from made-up patients.

| How it showed | Cause | Fix |
|---|---|---|
| Adding an export of extra cases made them ordinary ones: 89.4% | The main pool won | Refused |
| Extra cases outlived a file of new patients: 72.3% in the stratum | They stayed until `--extra` | They stay stored, but count for nothing until given again. My first fix was only a note in the report. |
| `--candidates` dropped lacking cases, and their charge: 93.2% | Only a catalogue holds them | Refused without a file |
| An older export brought a removed case back | Any row counted as given on purpose | A row with a removed case's id is refused |
| A corrected `--map` changed nothing | Stored cases had lost the first name | Refused without the first file |
| A guide had learnt from patients who later became its cases: 93.0% | Only showing made a case known | A guide records its teachers' scorers. A later case is secret only while nodes have just those. |
| Plug-ins with their own store scored confirmed patients whom they held | No snapshot meant no notes | Such a scorer's notes are as new as its first calibration |

**Left.** Cases that 0.5.0 had already added beside a guide stay secret, and a plug-in that changed under 0.5.0 keeps no time.

**Cost,** not measured. Where hospitals index nightly, `--add` no longer raises a guide's rank. A plug-in with no snapshot loses the earlier confirmed cases at each change, even if it holds no patient.

**Tests.** `tests/hub/test_later_commands.py`, `test_unsaid_notes.py`, and `test_an_export_from_before_a_removal_brings_no_case_back`.
