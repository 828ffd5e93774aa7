# An export made possible copies into patients

Found by a tester of the operator's tools. 3,601 rows, of which 2,400 were copies, got rank 9. Their export got rank 117 once the service had forgotten the doubt, or in another service.

**Cause.** The doubt was only in the stored calibration, and the export gave each row its own id and number.

**Fix.** An export gives a possible copy the `occurrence` 0, and a row with that and a `lasting_id` stays in doubt. A new field was rejected, since readers of 0.7.0 would have to know it, and tables would need another column.

**Test.** `test_an_export_pays_for_its_possible_copies_wherever_it_is_given` in `tests/hub/test_case_ids.py`.

**Cost and limits.** Earlier exports have no marks. `evaluate` still takes each row of an export for a patient.
