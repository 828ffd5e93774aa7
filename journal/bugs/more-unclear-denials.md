# Three more wordings are misread or refused

**Found by** a tester of the fixes to reading. **They are open,** with expected failures in `tests/known_issues/test_misread_text.py`. No fix was tried, since each of the last three rounds of rules broke other wordings.

| Wording | What happens | Cause | In 0.5.0 |
|---|---|---|---|
| `Chest x-ray, negative findings: cough` | The cough is denied | A comma starts a heading, and hubs refuse that only for one word on one line | Read rightly |
| `Pos: cough, Neg: rash` | Refused | Only a sentence that opens with `Positive:` or the like, and has no full stop, is excepted | Misread |
| `Denies rash or c/o fever` | The fever is present | `c/o` ends a denial unless it comes right after it | The same |
