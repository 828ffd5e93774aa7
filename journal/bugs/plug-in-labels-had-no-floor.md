# `labels` had no privacy floor unless a plug-in asked for one

**Found by** a second reading of the docs' caveats.

**How it showed.** With the default of 1, a catalogue that joined a diagnosis to chosen surnames got one group of all their 6 documents.

**Fix.** The default is 5, as a node's is. A plug-in at a hospital with another floor must still pass it. Taking the node's own
floor was considered, but one snapshot can be open under two floors at once.

**Test.** `test_with_a_floor_a_plug_ins_labels_follow_one_name` in `tests/search/test_privacy.py`.

**Cost.** A plug-in that left the argument out scores differently. `READING_RULES` has changed in this release anyway.
