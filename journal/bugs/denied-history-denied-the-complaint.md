# "No past medical history" denied the complaint after it

**Found by** a tester of the clients. For "A 45-year-old man with no past medical history presents with X, Y and Z" and five like
openings, 150 of 180 sets lacked the diagnosis, in a toy clinic. So did 11 of 11 with wording such as `no PMH, p/w X`, `Negative: X`,
`w/out X`, `Ø X` or HTML. 0.5.0 reads them the same way, in notes too.

**Cause.** A scope that has met only cues can't be closed, so that "never been diagnosed with" stays a denial. "Past medical history"
is itself a cue, so "presents" could not close the "no". The other wordings were not in the reader's tables.

**Fix.** A cue that is a whole noun uses up the scopes before it, and a comma right after it ends its own. The tables gained the
shorthand that has one meaning. Hubs refuse markup, and a cross or slashed circle that the reader would skip.

New rules change scores, so a snapshot now records the edition that read its notes, and is asked by that edition. The fix reaches a
hospital with its next `node index` and the calibration after it.

**What failed.** At first I renumbered the rules for every snapshot. That changed the fingerprint of the stored sample, so every node
would have been missing from its upgrade until it was scored again. I also took a dash for the comma, which let "Family history -
asthma" count as the patient's.

A tester of the fix then found that it had caused three new faults, each with 50 of 50 sets wrong or a refused file. `No PMH` alone on a line had
become a heading, and denied the lines below. A leading "Negative" ran on through "except for" and "and". It now denies one word, or a list after a
colon. And `node cases` wrote cases with the signs that hubs now refuse, so it drops such sentences. I also took out a guess that ", 2 days of"
ends a denial, since a screen for tuberculosis has just those words.

**Cost.** Compiling the cues takes about 0.10 s for each process, against 0.04. Nodes with an embedding model, and plug-ins that use
`READING_RULES`, are scored again once. Callers must send plain text. In an earlier draft with the same phrases, no denial changed in
NegEx's 1,059 sentences or in Phenopackets' findings.

A second tester found that `No hx: X` had become present, so a colon after a denied history acts as it did in 0.5.0, and can deny a complaint.

**Left.** The reader is a table, and no table has all of English. In "no fever, cough" it can't know whether the cough is denied.
`tests/known_issues/test_misread_text.py` shows that.

**Tests.** `tests/reading/test_everyday_wording.py`, of which 44 of 55 failed before, and `tests/search/test_formats.py`. The
tester's cases gave 0 of 180 and 0 of 11, before that narrowing. Since then, `Neg high glucose` is misread again.
