# An export lost short-worded patients when an edition merged their conditions

Found by the tester of the operator's tools. An export of 2,500 cases, given with an edition and a map that merged conditions,
became 2,353: 147 of the 500 short ones went as "copies", and no rank paid.

An export numbered patients within a wording and an answer, and the hub compared the numbers after it had mapped the answers.
Exports now number within the wording alone, which no relabelling changes. The hub also compares a numbered file's answers as
they are written, which covers earlier exports. The tester's script now keeps all 2,500.

The test is `test_an_export_keeps_every_patient_when_conditions_are_merged`.

An earlier export whose answers were merged by hand has rows that are the same in every field, so nothing can tell them from
copies. Export it again. The cost of the new numbers is that they shift between epochs, so exports of two epochs that are pasted
into one file may count a shared wording's patient twice. `--add` joins them without the numbers. Coverage was not measured.
