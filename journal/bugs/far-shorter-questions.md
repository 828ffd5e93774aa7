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

## A limit from the scores

**How it showed.** With 50 typed cases of 6 words among 950 of 24, hubs took questions of 6 words and covered 71.5%. The fewer such cases, the worse: of 40 in 2,500, the sets missed 36 to 40.

**A fix that was undone.** The rule notes which of its own cases it misses. From the shortest length up, hubs weigh a miss rate of 5% against eight times those odds. If the likelihood ratio passes 1,000, they refuse
the lengths up to its peak, and set the usual margin from the other cases. If every length is covered as promised, that happens to one calibration in 1,000 at most. It is worked out when the table is built, and nothing is stored.

**Liars.** The fear above was mostly wrong. A case that the rule misses is missed by every group, so the honest one misses it. Liars can only bring out lengths at which they could already cause those misses.
The table has 2,500 cases and a catalogue. The liars back every answer but those of the short cases that the honest group misses.

| `synth` workload | Limit before | Now, and the cases under it | With liars | The honest group's coverage of those |
|---|---|---|---|---|
| The tutorial's | 11 | 11, none | 11, none | |
| 10 hospitals of 40,000 notes | 11 | 11, none | 11, none | |
| 40 of 4,000 | 11 | 11, none | 11, none | |
| `--plain`, 10 of 4,000 | 10 | 13, 0.3% | 15, 1.2% | 59% |
| `--plain`, 40 of 600 | 10 | 10, none | 16, 3.6% | 72% |

**What failed.** `experiments/cases/limit_by_scores.py` and `limit_in_a_clinic.py` have the first three.

- The shortest case's length refused next to nothing, and left the coverage as it was.
- The 135th shortest case's refused 5% of sound questions with 2,500 cases, and 16 to 25% with 500.
- Refusing every length that is clearly under 95% feeds on itself. Confirmed cases have no refused length, so the cutoffs tighten, and the next lengths fall short. With 8 to 27 words it refused 10%, and 40% after five calibrations.
- The ratio at four times the odds crept too, from 10 words to 14 in eight calibrations. At eight times it stayed at 9, and with 20 to 39 words at 21.
- **Wrong guess.** A ratio against a miss rate of 10% was built first. It did not find the test's 13 misses in 50, so the odds were chosen after seeing that test. They then found all 40 of such clinics, of five shapes.

**Why it was undone.** It refused sound questions. With six liars in the calibration, a fault test of 40 nodes had a question of 15 words refused. A tester of the fix then gave 3.5% of
the cases one vague wording of 9 words. Hubs refused 19% of questions, among them all the shorter ones, of which 0.5.0 covered 88 of 88. Misses at one length take every shorter length with them.
The old fault leaves the promised average at 95%, so it is not the worse one. `tests/known_issues/test_low_coverage.py` still shows it. The code is in b5e89b74.
