# Three holes in this round's fixes to calibration

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| The tester of those fixes | An edition that replaces a code with its children was accepted, and coverage was 92.8-93.3% | A split was noticed only if the broader code stayed | It is refused either way, until the file is given again | `test_an_edition_that_splits_a_condition_or_widens_a_stratum_needs_new_cases` |
| The same | A slow node was never taken back while a node that an operator had muted was off | That node counted as newly down | It is left out of the comparison | `test_a_node_is_taken_back_while_one_that_an_operator_muted_is_off` |
| The core's tester | During an upgrade, a hub of 0.3.0 lost 57 stored cases, and raised the rank from 17 to 23 | It drops the new field `unasked` when it calibrates | No upgraded hub calibrates while a replica last linked as 0.3.0 | `test_no_calibration_starts_until_an_older_replica_is_upgraded` |

**Cost.** An upgraded hub refuses to calibrate until every replica is upgraded. It knows only of replicas that have linked
since it started, so the changelog also says not to calibrate until then.

The tester of the second fixes found two more, where ids are row numbers. An export gave a retired condition's cases their old id, so
41 of 41 came back as another condition: it now gives the text. And a new row that took a freed number was refused as a split: only a
text, or an id that a map named, now counts as coming back. Both are in
`test_row_numbers_that_shift_relabel_no_exported_case_and_refuse_no_new_row`.

That last change went too far, as its own tester found. A condition that a map of texts had merged could come back reworded under its id, and
229 of 2,500 cases kept the wrong label. An id now counts if a map merged its condition into another:
`test_a_merged_condition_that_returns_reworded_under_its_id_needs_the_file`.
