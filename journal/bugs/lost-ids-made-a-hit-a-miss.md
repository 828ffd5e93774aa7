# A summary that had lost its list's ids made a hit a miss

**Found by** a tester of the fixes to saved data.

**How it showed.** A diagnosis that was confirmed by the id at the head of its set was saved as a miss: 30 of 30 after files of replies were returned to a restored hub,
10 of 10 at a replica that had sealed on 0.7.0, and 3 in a rolling upgrade in which 0.7.0 packed a killed hub's summaries.

**Cause.** A summary with no ids could mean that its list had none, or that they were lost. A copy without them also passed for as full as the original.

**Fix.** 0.7.0 can't mark what it drops, so new hubs mark what they know: a list with no ids has an empty `ids`. For any other summary, a name that is no text in its set is refused,
and counts as turned away. A copy with ids is preferred, and is stored even if one without them is there.

**Why some misses are still taken.** Refusing every one would leave only hits confirmed. So a default candidate is taken for a text, as is any that the calibration's cases list beside their own diagnoses.
An id that is spelled just like another candidate's text would still be a miss.

**Tests.** The last in `tests/hub/test_confirmed_names.py`, and two on ids in `tests/hub/test_segments.py`.

**Cost.** The ids stay lost, and a real miss outside those texts can't be confirmed for such an answer. Every new segment with no catalogue has format 2.
