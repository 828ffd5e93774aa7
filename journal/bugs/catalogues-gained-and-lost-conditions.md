# Published lists gained and lost conditions in silence

| How it showed | Cause | Fix |
|---|---|---|
| SNOMED CT's description file gave a condition for each name, withdrawn ones too | It has the columns `id` and `term` | It is refused |
| Obsolete terms stayed, and shared the live term's name | Two marks were known | One rule reads FHIR's properties and extensions, OWL's and OBO's marks, and tables' columns |
| An expansion that stopped at 1,000 codes passed for whole | Only the optional `total` was checked | `valueset-toocostly`, `offset`, `next`, `count` and `limitedExpansion` count too, as do a CodeSystem's `content` and `count` |
| OMOP's metastases were dropped | OMOP files them under Measurement | ICD's codes stay in any domain |
| An expansion of two versions was refused | It lists a code twice | They become one condition |

Every row that is left out is now counted, by every command that reads a catalogue. So the next unknown case of a lost row is seen.

**Options.** Grouping SNOMED CT's descriptions by `conceptId` is easy, but wrong: each description has a state of its own, and only
the concept file says whether its concept is in use. The whole file is also far over the limit of 20,000 conditions.

**Tests.** From `test_a_withdrawn_code_is_left_out_and_counted` on, in `tests/files/test_code_lists.py`.

**Cost.** FHIR lets a deprecated code be used still. It is left out all the same, and counted.
