# A removed patient's words stayed in a confirmed case

**Found by** a tester of the core, with a file that was collected from live questions.

**Cause.** The check for copies saw only the cases from files.

**Fix.** The removal is refused while the period has a confirmed question with that detailed wording. The message gives its caller and time, so that it can be erased.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** One more command for such a patient.
