# Drawn cases held names, and lacked some diagnoses

The review that opened the round found all three of these.

**All 13 cases from the sample FHIR export held the patient's name.** The identifier check misses a bare name, and the Patient
resource's own names were never read. `node cases` now takes those words out, with the contacts' names, and drops a sentence that has
one of the record's numbers, street addresses or its date of birth. None of the 13 holds a name now. Dropping the whole sentence would
have lost the age and often the complaint. A patient called White also loses the word "white". Other kinds of source give no names.

**`--catalogue` dropped visits whose diagnosis the catalogue lacked**, so a later edition had no cases for its new conditions. Such
a case now keeps its diagnosis as recorded, and its patient is excluded like any other.

**`node score` wrote cases' texts with mode 644.** It is 600 now. I read every other place that writes a file. Cases, exclusions,
backups and epochs were 600 already, and snapshots, orders and the audit record lie in folders of mode 700. An `evaluate` report holds no question.

The tests are in `tests/node/test_first_cases.py` and `tests/measure/test_score_files.py`.

## A past or differential diagnosis became the answer

Found by the tester of the clients: all 120 notes with a line such as `Past diagnoses:` took the diagnosis that it named. The first heading gave
both the cut and the assessment's opening. The cut stays there. The opening now comes from a heading that no other word qualifies, and the
first diagnosis stays if any such heading names it. The test is `test_what_another_heading_names_is_not_the_answer`.

**Surnames such as Rash or Stone** were a lead, and needed no change. The word may be the name, so it can't stay. The case loses that word or its
sentence, which makes it harder, and no other finding changes. Both are in `test_taking_out_a_name_changes_no_finding`.

## The pilot's steps on a small hospital

Both were a tester's leads.

**`node index` refused after a default `node cases`**, in 3 of 6 runs on the sample FHIR export. Notes are drawn evenly, and one of its 13 patients has over half of
them, so the next index looked like a failed export. If it looks so, it is now compared with the last snapshot less what the node had excluded before the run. That
indexes the old notes once more, only then. None of 10 runs is refused, and 6 of them lost 60% or more, which `node cases` now reports. Passing over
patients with many notes was rejected, since it would bias the cases. The test is `test_notes_that_a_draw_took_are_no_sign_of_a_failed_export`.

**`evaluate` refused 76 of 170 kept-back cases as too short.** That is right: 212 of the 527 notes had under 32 words before their assessment, and hubs answer
no such question, so the figure must be of the rest. But nothing had warned of it. `node cases` now counts those cases, and the pilot's guide says to keep more back.
