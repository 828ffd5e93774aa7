# Patients who were drawn from another export were indexed

**Found by** a reader of the fix to draws by another column.

**Cause.** With other ids and other wording, nothing ties a drawn patient to the export that is indexed. Ids that matched nothing were only reported.

**Fix.** After a draw, an index is refused if it excludes nobody and shares no patient with the last snapshot. A list of the drawn patients, as the new export names them, ends that.
Refusing whenever the drawn are absent would have stopped hospitals that filter their own export.

A tester found that the first refusal left no way to index wholly other patients, or none. An empty export now passes, and the refusal names two ways that work.

**Left.** A list that matches anyone is believed to be whole.

**Cost.** Such an index reads the new snapshot once more, which was not timed. A hospital that filters its export must index the unfiltered one first, and again after a lost disk.

**Tests.** The last three in `tests/node/test_drawn_patients.py`.
