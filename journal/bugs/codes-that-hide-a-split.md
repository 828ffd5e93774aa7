# A range, or an "unspecified" code, hid a split

**Found by** a tester of clients and connectors. With ids such as `ICD10|A00-A01`, an edition that added `A00.1` was saved on the
stored cases, and covered 92.5%. With I50.9 for "Heart failure" and a new I50.1, it covered 91.3% and 93.9%. Relabelled files gave 97.7%.

**Cause.** Any code in a nesting system was taken for proof that a split would show. But nothing is filed under a range, and the parts of an
"unspecified" code are its siblings.

**Fix.** A range vouches for nothing. An added code beside an "other" or "unspecified" one is a possible part, unless it is filed under some earlier
condition, which is then the one that was split. Both need `--no-splits` or a relabelled file. The tests are in `tests/hub/test_splits.py`.

**Cost.** Some editions that split nothing now need `--no-splits`. A broad condition that is given a specific code, such as I50.0, still hides a split,
since hubs must take a code to mean what it says.

## A neighbouring category

**Found by** the next tester of clients, by reading: the fix looked only within one category, so thalassaemia, D56.1, could be added beside "Anaemia", D64.9. Coverage was not measured for that.

**Fix.** The remainder of a whole category now stands for every code with its first character, which is roughly its chapter. Three more cases of the same test failed before.

**Cost.** Most editions that add conditions to a real ICD catalogue now need `--no-splits` or a file.

**Left.** A part in another chapter, and the narrow code above: `tests/known_issues/test_hidden_splits.py`. Asking at every edition that adds a condition would close both. It was not tried,
since it would end the documented way to add a coded condition with no more words, just before a release.
