# Five small faults of a hospital's tools

**Found by** a tester of a hospital's tools, who found the third by reading. A tester of the core found the last.

| How it showed | Cause and fix | Test |
|---|---|---|
| Excel's lone `_x000D_` glued two words together, and HL7's `\.br\` let a denial run on. `{"heart failure",asthma}` was one diagnosis. | The readers lacked those forms, and have them now. | `tests/files/test_exported_cells.py` |
| A draw that met a full disk gave no cases, but excluded 200 patients for good. | It excluded first. It now flushes a draft of the cases before that. | `tests/node/test_drawn_and_excluded.py` |
| Raising `min_patients` did nothing beside a lower one in `[scorer.options]`. | The node now refuses that pair. | The same |
| `node index` stopped after a draw, naming 21 strangers whose short notes came from one template. | **Not fixed.** Five drawn notes with twins are taken for a second source that renames its patients. Comparing with how often other notes have twins would not tell them apart, since such a source doubles those too. The stop is the safe side. | `tests/known_issues/test_templated_notes.py` |
| `Merger` and `scale` raised Python's own errors for a wrong type or a missing file. | They raise `ConcordanceError`, as the reference says. | `tests/merge/test_odd_types.py` |

None of the fixes costs anything but the new refusal.
