# Hubs fell back on outdated cases by themselves

**Found by** a tester of the core. Confirmed cases had mended coverage. Two of five plug-ins were upgraded, the rescoring dropped those cases, and coverage was 73% with no alert.

**Cause.** Only larger sets held an unattended calibration back.

**Fix.** It is also refused if it loses over half of the confirmed cases, and those are over a tenth of the rest.

**Test.** `tests/end_to_end/test_replaced_cases.py`. Without the fix its calibration was held back for its sizes, so it shows the refusal and not the low coverage.

**Cost.** The changed nodes wait for an operator's `calibrate`. Plug-ins are missing meanwhile, and more than a budget of them stop the answers.

**Two ways past it.** A tester of the fix lost them all over three nights (64%), and at once with `--if-changed --confirmed` (66%). The check compared with the last epoch, and skipped that flag.
It now covers every unattended calibration, and compares with the most since an operator last calibrated. That takes one optional field. `tests/hub/test_planning.py` has both.
A closed period whose patients hospitals go on indexing now needs a `calibrate` each time that it halves.
