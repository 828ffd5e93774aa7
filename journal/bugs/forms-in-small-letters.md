# A checklist with headings in small letters was read as if all of it were present

**Found by** a review of the journal, where [the work on slow forms](../slow-forms.md) had noted it.

**How it showed.** Under `yes` and `no`, a fever that was marked `no` counted as present. Under `Yes` and `No` it was denied.

**Cause.** The quick hints that a text may be a form wanted capitals.

**Fix.** Notes no longer pass through those hints. Questions still do, since any change to their reading would change every fingerprint.
So hubs refuse a question of several lines that the hints miss and the rules would rewrite.

**Test.** `test_a_form_in_small_letters_is_read_in_a_note_and_refused_in_a_question` in `tests/reading/test_skipped_forms.py`.

**Cost.** Of 200,000 random awkward layouts, nodes rewrite all as before, and hubs newly refuse 53. Indexing time is unmeasured.

**Still open**, in `tests/known_issues/test_misread_text.py`. No fix was built for these. Negations in other languages, and
`ROS: -fever, +cough`, need a new reader, which would make every node missing until a calibration. A title in the style of its items has the
same bytes as an item, and a drug under `Name` has the form of a surname.
