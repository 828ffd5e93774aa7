# Later corrections cleaned the cases from charts

**Found by** a tester of the connectors. With up to ten preliminary findings a chart that were corrected days later, 400 live cards claimed 95% and 67% held the diagnosis.

**Cause.** A later Observation lost its result, but stayed in the chart, where it still revised the earlier one. One that was changed in place was left out in silence.

**Fix.** `cds/past.py` first takes the export back to its `time`, and then the live reader runs. A later change whose earlier version is lacking stops the command.

**Tests.** `test_nothing_that_came_later_takes_a_finding_out_of_a_case`, and the two after it. An older test required a correction in place to be left out, which was this bug.

**Cost and limits.** Exports need more history. A `final` result that overwrote a preliminary one looks like a new result, so only the manual asks for that version. Cases that were made before must be made again.
