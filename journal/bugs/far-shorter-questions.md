# Questions far shorter than typed cases got a set that claimed 95%

**Found by** the benchmark of first cases: after a typed calibration, the shortest questions were covered 83% under attack.

**Cause.** Only cases that were drawn from notes set a word limit. Typed cases of 12 to 40 words let a question of one word by.

**Fix.** `hub/epochs/word_limit.py` gives every epoch a limit: three quarters of the length that 99% of its cases reach, or nearer if their lengths hardly vary. With a guide in use, its teachers
don't count, since they set no bar. The limit is worked out and not stored, so it holds for an older release's calibration at once.

**Wrong guess.** At first a sampled answer noted only the drawn cases' limit, as I feared that an export would inflate the other. Exports have no confirmed cases. A tester of the fix then
joined answers that were confirmed under the limit to a file with terse cases, and got 89.8%. A sampled answer now notes the limit in force, which lasts while it counts.

**What is left.** The 95% is still an average over the lengths that are let by. In a toy clinic whose cases have 20 to 38 words, questions of just the limit's 15 were covered 73%.
With all cases at 24 words, the limit is 24, and coverage holds. `tests/known_issues/test_low_coverage.py` has the rest. Two tighter limits were weighed and not built:

- The shortest case's length would refuse some questions of the very population that was calibrated on, and the shortest are the hardest all the same.
- A limit chosen by which lengths the cases miss would let liars choose whom hubs refuse. [Cutoffs for each length](../first-cases.md#coverage-by-the-length-of-a-question) were tried before, and rule nothing out.

**Cost.** No set changes. On `synth`'s workloads the limit is 10 or 11 words, and refuses none of 3,000 held-out questions. It did refuse the tutorial's own question, of 9 words.

**Tests.** `tests/hub/test_fewest_words.py` and `tests/end_to_end/test_short_questions.py`.
