# Escaped line breaks hid identifiers

**Found by** a second reader of findings, before any release had it. `cough\nMRN 4417702`, with a backslash and an `n`, passed the
check for identifiers, and so would have gone to every hospital. So did labels after a spreadsheet's `_x000D_`, and in RTF.

**Cause.** The check saw the word `nMRN`. Release 0.6.0 refused all such text as markup. That refusal went with those that guarded
the rules for text, though it had guarded this check too.

**Fix.** The check also reads each text as the program that escaped it would show it, with no RTF commands or HTML tags.

**Test.** `test_no_markup_space_or_accent_hides_an_identifier`.
