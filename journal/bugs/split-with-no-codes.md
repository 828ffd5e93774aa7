# A split with no codes left stored cases with the broad answer

**Found by** the tester of operators' tasks, and listed as a known issue.

**How it showed.** An edition added thalassaemia beside anaemia. All 100 of 1,000 stored cases that had it stayed under anaemia, at no cost in rank.

**Cause.** Only nested codes linked a part to its whole. Any other added condition was taken to be new.

**Fix.** Nothing in the two catalogues can tell, so the operator must. Unless the added condition and every earlier one share a nested code system,
stored cases are refused without `--no-splits`. A file is taken instead. That leaves earlier confirmed cases with the broad answer, so such
an edition is remembered as a split of any condition, and they are refused as after a coded split.

**Dropped.** The idea was to refuse only a condition for which no case is stored. But one `--add` of finely labelled cases gives it a waiting case,
while the older files still have the broad answer. The test has that sequence.

**Tests.** `tests/hub/test_splits.py`. Tests of other matters that add an uncoded condition now give `no_splits`.

**Cost.** Each edition that adds conditions to a catalogue of texts, row numbers or SNOMED ids needs the option or a file. A file without the option
gives up the earlier confirmed answers. The request has one more optional field. `split_ms` may hold an empty text, which is no new format.

## Codes that were not the ids

**Found by** the tester of the coverage fixes. With SNOMED ids and ICD-10 synonyms, a split was saved on the broad cases and covered 94.0%, from 97.9%.
With local ids such as `C101` it covered 92.2%.

**Cause.** Every code could vouch that a split would show, but only the id was searched for one. And any letter with digits passed for ICD-10.

**Fix.** Every nesting code of an added condition is looked up, also where it is the same as an earlier one's, or several share it. A code vouches only
if it has a dot or names its system, or is an id beside such ICD-10 ids. The script's editions are all refused now. The tests are in the same file.

**Cost.** A catalogue of bare three-character ICD-10 codes needs `--no-splits` to grow. An added condition that shares an earlier one's code needs a file.
