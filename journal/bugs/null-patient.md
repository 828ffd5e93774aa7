# A chart whose patient was null, or failed to come, was asked as any other

**Found by** a tester of the clients, and a tester of the connectors. All of 20 charts with a null `patient` got a set from cases that all had one. After one 503 for the Patient, a finding with the patient's first name reached every hospital, and with `--service` the card claimed 95%.

**Cause.** The service was chosen by whether the key was there, `--service` overrode that choice, and a failed fetch was suppressed.

**Fix.** Null or empty is no patient, and is fetched. A failed fetch asks nothing. `worded` alone names the service, and adds `-no-patient` to a given name too.

**Tests.** `test_each_way_of_reading_has_its_own_service`, `test_nothing_is_asked_if_the_ehr_fails_to_give_the_patient`, and the test of what the prefetch lacks. Several tests had left the patient out for convenience, and now give one.

**Cost and limits.** An EHR that names a `fhirServer` and never lets the Patient be read gets no sets. One that sends no patient, under `--service NAME`, needs `NAME-no-patient` calibrated.
