# The CDS Hooks example asked about findings that the patient did not have

**Found by** the tester of clients and connectors.

**How it showed.** Seven charts were misread with no notice, such as a fever that was later denied as "Pyrexia", an
interpretation of Indeterminate, and bowel sounds that were present and normal.

**Cause.** Findings were told apart by their display, a period with no end was dated now, and whatever was not understood
counted as present.

**Fix.** A finding whose code a later Observation denies is left out, and counted. An open period is as old as its start, but stays recent.
An unknown flag, a flag that contradicts the value, and an assertion with components are counted on the card as unclear.

**Tests.** In `tests/examples/test_integrations.py`: four more cases in `NOT_PRESENT`, and
`test_a_later_denial_ends_a_finding_under_any_name_and_in_an_open_period`. An older test expected an open period to beat a
later Observation. That was the bug, so its period now starts after the other.

**What failed.** At first any shared code made two findings one. The tester of this fix lost findings that were all coded
`unknown`.

**Cost.** None measured.
