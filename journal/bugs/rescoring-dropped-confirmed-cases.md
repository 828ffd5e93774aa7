# Hubs fell back on outdated cases by themselves

**Found by** a tester of the core. Confirmed cases had mended coverage. Two of five plug-ins were upgraded, the rescoring dropped those cases, and coverage was 73% with no alert.

**Cause.** Only larger sets held an unattended calibration back.

**Fix.** It is also refused if it loses over half of the confirmed cases, and those are over a tenth of the rest.

**Test.** `tests/end_to_end/test_replaced_cases.py`. Without the fix its calibration was held back for its sizes, so it shows the refusal and not the low coverage.

**Cost.** The changed nodes wait for an operator's `calibrate`. Plug-ins are missing meanwhile, and more than a budget of them stop the answers.
