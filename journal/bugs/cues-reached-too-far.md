# The new reader's cues marked words that they did not govern

**Found by** a tester of the new reader, with aimed probes, before its release. `findings-1` had all of them right.

| How it showed | Cause | Fix |
|---|---|---|
| `HIV-negative 34 year old with fever` had HIV present and fever absent | A piece was parted at "with" after its cues were merged, so their order was lost | A trailing cue ends its piece at "with" or an age. A symptom after it leaves the piece unread. |
| `Husband witnessed seizure` was the husband's | A relative took all that followed, but for a few verbs | Verbs of seeing give it to the patient. Other past tenses, and a verb before "him", leave it and its list unread, unless they are known to be the relative's own, as `died` is. |
| `Fever after MMR vaccine` was only sought | The noun trailed over its whole piece | It reaches back only to the last preposition. |
| `Developed jaundice 3 weeks ago` was past | Only "started" and "began" gave an onset | Verbs of arising make weeks or months ago present, and other times unread. A bare `persisting` after a time keeps it present. |

**Test.** `READINGS` in `tests/reading/test_clauses.py`.

**Cost.** Of the project's snippets, two testers' files, and the questions of the general, uneven and plain synthetic workloads, one reading changed:
`Daughter found him on the floor` is now the patient's. `Husband found her unresponsive` is unread, since "her" may be a possessive.
A relative's verb in the present tense that is on no list still gives the finding to the relative.
