# A patient's id entered the audit record

**Found by** a tester of the connectors. When a patient opened their own chart, auditors read `Patient/ID` beside the set, even after an erasure.

**Cause.** Any `userId` went as `on_behalf_of`.

**Fix.** Only a `Practitioner` or a `PractitionerRole` does.

**Tests.** `test_only_a_practitioners_id_reaches_the_hubs`.

**Cost and limits.** A bare id is no longer recorded. Entries that already have a patient's id keep it.
