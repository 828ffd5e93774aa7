# A Phenopacket's results, ages and ranges were misread

**Found by** testers who tried public reports and the schema's own examples.

**How it showed.** `Negative Finding` was present. An infant with an `ageRange` was an adult. A pulse at two days old was a present
tachycardia at 30. A `referenceRange` was ignored, and the schema's own units got no level.

**Cause.** Any unknown result counted as present, and fields that were not declared were dropped.

**The first fix, which was undone.** It read the ages, times and ranges where the packet becomes findings, and made an unknown result
`sought`. But that step runs before any reader, in callers' libraries too, and only its findings are stored. A tester of the new reader
calibrated 0.7.0 on packets with results such as `Grade 2`, and upgraded: coverage fell from 98.5% to 66.9%, and to 65.1% after `calibrate`.
40 of 40 earlier answers could not be confirmed with their packets, since the question's hash had changed. The tester also found that
intervals, and dates with no date of birth, were still taken for now.

| Option | Why it lost or won |
|---|---|
| Convert by the epoch's reader | A caller does not know the epoch, and `calibrate` can't convert stored cases again. Not built. |
| Refuse the packets that would convert otherwise | Most packets with measurements, and their earlier answers could still not be confirmed. Not built. |
| Carry the time and range in `Finding`, outside the hash | The likely cure. It needs a new stored form, and a rule for cases that lack them. Not built. |
| Convert as 0.7.0 does | Chosen. A misreading that cases share costs no coverage. |

**What is fixed.** `findings-2` reads the schema's units, and takes a finding that ends in `Negative Finding`, `No growth` or the like as
absent. A reader treats stored cases and questions alike, so that is safe. The rest is a known issue.

**Tests.** `tests/files/test_phenopackets.py` pins the conversion. `tests/known_issues/test_misread_packets.py` has what is open.
