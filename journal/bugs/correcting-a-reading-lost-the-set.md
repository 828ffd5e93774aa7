# Correcting a reading on the page took the set away, and asking again dropped the corrections

**Found by** a tester of the pages, on the demo.

**How it showed.** The page invites a click on a wrong mark. With only typed cases, the corrected question was refused, so the misreading had a promise and the right reading had nothing.
After any correction, "Ask the hospitals" sent the typed text again, and showed the misread set with no word.

**Cause.** A correction replaced the whole turn, and `submit` began a new one from the text box.

**Fix.** A corrected turn keeps the typed one. If the corrected findings get only leads, those stand beside the typed question's set, under words that say which is which.
That set stays the one to confirm. Asking again repeats whatever is on show.

**Cost.** A corrected question that gets only leads can no longer be confirmed from the page, so corrections alone won't build a cohort of findings.

**Tests.** `test_one_click_corrects_a_mark_and_its_leads_are_no_set`, which used to require that the set go, and `test_asking_again_keeps_the_corrections` in `tests/page/`.

**What the fix broke.** A tester of the page renamed a condition between the question and its correction. The earlier epoch's set came back, was narrowed by the new names, and seemed to rule out the right answer.
It now comes back only beside leads of its own epoch: `test_a_correction_brings_back_no_set_of_an_earlier_epoch`.
