# A Phenopacket's results, ages and ranges were misread

**Found by** testers who tried public reports and the schema's own examples.

**How it showed.** `Negative Finding` was present. An infant with an `ageRange` was an adult. A pulse at two days old was a present
tachycardia at 30. A `referenceRange` was ignored, and the schema's own units got no level.

**Cause.** Any unknown result counted as present, and fields that were not declared were dropped.

**Fix.** Only a result that is known to be positive is present. The age, time and range are read, and their names in snake case are
refused. A finding can't carry a range or a time, so such a measurement gets its level where the packet is read, by the hub's own
functions. One that has no sure level is `sought`, which is shown and not scored. Charts share the spelling of units.

**Tests.** `tests/files/test_phenopackets.py`.

**Cost.** A client that reads a packet with a range or a time loads the table of values. Adding a range to `Finding` would have
been neater, but changes the stored form of a question, and hubs of 0.7.0 would refuse it.
