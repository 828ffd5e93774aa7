# Answers of earlier editions were misread, or not read

Found by the testers of the calibration fixes, the last three as leads.

| How it showed | Cause | Fix |
|---|---|---|
| New cases with an earlier edition's row numbers took other conditions | Only a file that repeated stored cases was noticed | Any id that has meant another condition is refused. Exports give texts for those. |
| `evaluate` and spot checks dropped cases that a map had renamed | They knew only the catalogue | They read answers as `calibrate` does. `evaluate` gets the names from `GET /v1/edition`. |
| `evaluate` labelled cases by a cut-off hub's catalogue | It took any hub's | It asks for the newest epoch that any hub shows, and checks again by its answers' epochs |
| A map that came after a split put all of I50 under I50.9 | A split was remembered only if the broad condition stayed, and waiting cases were not checked | Both are refused |
| A merged condition came back reworded, and a file's cases with its old text stayed merged | The old text still led to the condition that took it in, and no map could change that | Such a name is refused, and a later map corrects an earlier one |
| A confirmed case cost a rank after its text and id changed in separate editions | Neither name was in the catalogue | It follows the names that editions gave up |
| A new row took the cases of the retired one whose number it had (found by reading) | Only an id that went to another old condition was distrusted | No row number is followed once any row has moved, or its condition has left |
| A split with no codes, or answers given by synonym, covered 92% (the tester of operators' tasks) | Such cases were lacking, at no cost | A retired condition's cases cost a rank once conditions have been added. Synonyms are read. |
| Extra cases that were given again were said to be dropped (the outside check) | They were counted before the new ones joined | They are counted after |

The tests are in `tests/hub/test_later_editions.py` and `tests/end_to_end/test_cases_at_a_stale_hub.py`.

**Cost.** Where an edition has reused an id, a file with the new edition's ids is refused too.
Nothing in a file tells the two apart. `evaluate` and `bench` wait for a hub that hangs. There is one new endpoint, and no new format.

## An id that two conditions had given up

Found by the tester of the fixes to cases, with row numbers that an edition changed and a third edition replaced by codes. Four confirmed cases and
three exported ones were read as other conditions, and `evaluate` gave 65.9% by the first edition's numbers and 98.6% by texts.

Hubs remembered only an id's last owner, and doubted the id only while the catalogue had it. Now `former` holds an empty text for an id that
several conditions have given up. A file with one is refused, confirmed and lacking cases go by their texts, and an export gives the text.

The tester's fuzz also showed that a condition which is reworded as a map merges another into it lost its cases at no cost in rank, since
nothing seemed to be added. Such an edition now counts as adding conditions. **Cost:** so does one that renames a condition by a map, without keeping its code,
and retires another, since the two look alike.

Over the fuzz's 1,500 histories, wrong readings fell from 627 to 0 for a file's ids, from 74 to 0 for exports and from 10 to 0 for confirmed cases. Editions that left
cases out uncharged fell from 13 to 0. The tests are in `tests/hub/test_later_editions.py`.
