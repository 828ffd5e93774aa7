# Padded findings borrowed a longer question's proof

**Found by** a second reader of findings, before any release had it. Seven simulated nodes were calibrated on 300 cases of
seven findings or more. All of 40 further patients were covered, and all were refused when cut to their first finding. With
ten `sought` diagnoses after that one finding, or with it sent ten times, all 40 got a set that claimed 95%, and 30 were covered.

**Cause.** A question's length counted every finding. The built-in scorer is given none that is `sought` or `relative`.

**Fix.** The length counts the distinct findings that are present or absent, in cases and questions alike. All 80 padded
questions are now refused as too short.

**Test.** `test_p1_findings_that_tell_nodes_nothing_make_no_question_longer`. **What is left.** Typed text still counts all the
words that are read, whatever their marks, and no count can tell how much a finding says.
