# One floor for a table's words, and fillers that no catalogue moves

**The problem.** A table listed single patients' surnames as fillers: [the bug](bugs/fillers-of-single-patients.md). Fillers were the only
words of a table that were judged within the catalogue, and the only ones that passed no count of distinct patients.

| Option | Verdict |
|---|---|
| Keep the catalogue's groups, and also ask for 5 distinct patients | Not built. A surname of five patients, one with the repeated diagnosis, would still be listed. |
| Ask for 200 distinct patients, or count each patient under one name | Not built. It is an exact threshold that a catalogue can tune: add names until 199 have a word, and then the target. |
| Find fillers from the blurred cells | Not built. Steps of 20 would swamp a test of flatness. |
| Group by the hospital's own conditions, with `find_cases` | Not built. It reads the whole index a second time. |
| **Group the hospital's sample by each note's first diagnosis or verdict** | Chosen. The sample is read anyway, has four notes of a patient at most, and knows no catalogue. |

`_Floor` in `node/search/tables.py` is now the only source of a table's words. It takes a feature only with its count of distinct patients.
A hospital whose notes have neither diagnoses nor a heading for a verdict now lists no fillers. That was not measured.

**Other counts of notes.** Three more stood in for patients: `_is_main`, `are_out_of_order` and `find_own`. One patient's 300 notes cut
another condition's patients from 40 to 10. Each now hears four notes of a patient. That alters scores, so only snapshots with `caps_patients` do it.
The other counts of notes already had that cap. `users_as_written` may count a patient twice, but only chooses where to look.

**Cost.** `synth --uneven --hospitals 20 --documents 6000 --seed 4242`, then `benchmarks/harvest.py` and
`benchmarks/shared_model.py --labelled 2000`, once each. These are mean sets with three nodes missing. Public sets were not measured.

| | 0.7.0 | First try | Now |
|---|---|---|---|
| No guide, at 95% | 14.5 | 17.5 | 14.5 |
| A guide with its floor, honest tables | 7.0 | 7.0 | 6.9 |
| The same, under `widen:1:1` | 8.7 | 8.4 | 8.9 |

The first try put the flag inside the fingerprint's digest, which draws the lots. I took its 17.5 for the price of the cap, but it was
only another draw. The flag now follows the digest, so the same notes keep their lots, and give a snooper no second draw to average.
