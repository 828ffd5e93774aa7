# One click turned a typed question's leads into a set

**Found by** a tester of the pages. In the service for charts, a typed question got only leads. Changing one mark gave a set with the 95%.

**Cause.** The page sends a corrected reading as `findings`, which is the form of the charts' cases. A hub can't tell who made them.

**Fix.** If the typed question had no set, the page shows any set for its corrections as leads.

**Tests.** `test_no_click_gives_a_typed_question_the_proof_of_charts`, in Chromium.

**Cost and limits.** Where one service has both typed cases and charts, a corrected question still rests on the charts. A program that sends a reading back as `findings` gets the set too.
