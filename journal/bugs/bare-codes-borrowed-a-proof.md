# Bare codes borrowed the proof of worded findings

**Found by** a second reader of cohorts, before any release had it. Seven simulated nodes were calibrated on 300 cases of
findings with `text`. Of 60 further patients, 58 were covered. Sent with only a made-up `code` for each finding, all 60
got an empty set that claimed 95%. Those answers were marked `unusual`.

**Cause.** All findings were one form. The built-in scorer reads a bare code as a word, which these notes never had.

**Fix.** Findings of which most have only a code are a form of their own. A question's length counts only the findings of
its form, so codes can't pad a short question into a longer cohort either.

**Test.** `test_p1_bare_codes_and_worded_findings_prove_nothing_for_each_other`. **Cost.** Callers who send bare codes
need cases of that form. Codes of another system than the cases' still share their form, and show only as `unusual`.
