# `--allow-named-diagnoses` lifted the check for every later file

**Found by** a tester of the core. It was given once for extra cases, and a file of finished notes then gave 71%.

**Cause.** Any stored case's allowance excused the whole request.

**Fix.** It excuses only the stored rows, in their own pool. New rows are judged alone.

**Test.** `tests/hub/test_calibration_questions.py`. **Cost.** Each such file needs the option.
