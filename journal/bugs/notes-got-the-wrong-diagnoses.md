# A note got another visit's or person's diagnoses, or none

**Found by** a tester of the clients and connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A note dated in UTC got the next evening's diagnosis | A day was a time's first ten characters | A time in UTC is moved by the offset that the export's other times have around then |
| Two people shared diagnoses after a mistaken merge was undone | Every copy's links counted | Diagnoses follow the newest copies' links |
| Nothing in STU3 was linked by day | Its dates have other names | They are read |
| OMOP's person `007` was not `7` | The join used exact spellings | It uses loose ones, for visits too |
| A deleted Patient's letters stayed, in a table beside the export | Only the export's own notes heard of deletions | Other sources' do too, and are counted as left out |

Rounded visit ids are [refused](exports-kept-the-wrong-rows.md).

**Tests.** The last six in `tests/files/test_wrong_diagnoses.py`.

**What failed.** A tester of the fix showed that dates which were cast to midnight in UTC moved back a day. They now keep their date. That tester also showed
that a table's record number was taken for a deleted record's id.

**Rejected.** Dropping an undone link altogether: if it was only tidied away, an excluded person would return under their other record.

**Cost.** Time is unmeasured. An export with only UTC times and bare dates has no offset to go by, so an evening's note may still get the wrong day.
