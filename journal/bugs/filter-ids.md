# In an open epoch, callers' ids did not come back, and a denied code was confirmed

**Found by** the tester of clients and connectors.

**How it showed.** A caller numbered its candidates 1, 2, 3, and the catalogue's ids were numbers too. The right candidate's
id came back in 4.8% of answers, against 97.0% with other ids. Of two candidates for one condition, only the last came back.
And `confirm` saved "X39.4 ruled out" and "?X39.4" as X39.4.

**Causes.** The filter looked up the id as well as the text, replaced an id that it found, and kept one name for each
condition. `Catalogue.place_of` took any text with one code in it.

**Fix.** An id and a text that name different conditions are refused. Every id comes back as it was given.
`place_of` takes no provisional code, and none whose words deny or doubt it. Those words are a list, in English.

**Tests.** `test_a_filter_gives_back_every_id_of_the_callers_and_refuses_another_conditions` in `tests/hub/test_describing.py`, and
`test_a_case_belongs_to_the_nearest_entry_above_its_code` in `tests/search/test_codes.py`.

**What failed.** At first the text overruled the id. The tester of this fix gave the right code a label that is another
condition's synonym, and none of 300 sets held the answer.

**Cost.** A caller whose own ids collide with the catalogue's is refused until it changes them.
