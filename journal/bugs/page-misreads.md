# The page dropped parts of a pasted list, and misreported some states

**Found by** the review that opened the round.

| How it showed | Cause | Fix |
|---|---|---|
| `diabetes (type 1)` became diabetes, and `pneumonia (or COVID-19)` lost a name | Any bracket with a digit was taken for a code | A bracket is read only if the catalogue knows what it holds. Otherwise the name shows as not recognised |
| `250.00` vanished | Numbers under five digits were taken for row numbers | Only one or two digits, or a number before a line's first tab, are |
| "Use chronic migraine" on `"asthma, migraine"` lost asthma | The span that shared most letters won, whatever else it held | A span takes no word that is another name, or unlike this one |
| "Hidden by your list (1)" when 51 were | Only backed rare conditions were counted | All are counted and listed |
| A copy of the shown question could not be confirmed | The style collapsed spaces | It keeps them |
| A token of 0.2 calls a second was refused | Three tries, a second apart | The page waits for `Retry-After` |
| A barred clinician was told of a mistyped token | One text for every 401 | A bar has its own |
| A diagnosis of spaces showed a decoding error | It was trimmed after the browser's check | The page checks again |

**Tests.** In `tests/page/test_open_epoch.py`: `test_no_bracket_or_code_is_dropped_in_silence` and the tests beside it,
`test_what_a_list_hides_is_in_the_same_parts_as_the_set` and `test_a_token_with_a_low_rate_signs_in_and_asks`.

**Cost.** `asthma (J45)` needs one click to correct, if the catalogue has no such code.
