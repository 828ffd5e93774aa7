# Cases left a calibration for what they said, and the rank did not pay

Found by the review that opened the round, as five bugs. Following every way in and out gave six more.

| How it showed | Cause | Fix | The review's script afterwards |
|---|---|---|---|
| `--confirmed` covered 86-89% | One token's second "fever" in 10 minutes was dropped as a repeat | Copies are told as in files, also for `coverage_low` | 100% of 4,000, as with a file |
| A wider catalogue covered 92% | Cases that an edition lacked were thrown away | They are stored unscored. Where they never were, the edition is refused. | 98.4%, as with the file |
| `--map` covered 93% | The map skipped confirmed cases, at no cost | Maps are stored and composed. A diagnosis that is still unknown costs a rank. | 98.1% |
| `--candidates NEW` covered 94% | A case kept the old default list as its own | It follows the default, also from an export. A list with new names is refused. | Refused |
| Liars who forced refusals got 92% | Only answers were drawn | Refused and shed questions are drawn too, and cost a rank | Refused: 284 of the sample were refusals |

The six others were found by reading, and their effect on coverage was not measured:

- `cases remove` cost no rank. Nor did stored cases that were dropped for an identifier.
- Confirmed cases were not checked for identifiers again.
- A catalogue could replace lists, though cases whose lists lacked their answers had been left out.
- An edition could add I50.1, while its patients stayed stored under I50.
- A stratum could gain conditions that its extra cases were not collected for.
- `--diagnoses-arrive-regardless` outlived an edition that added conditions, whose diagnoses hubs had refused.

The tests are `tests/hub/test_editions.py`, the alarm's test on patients who read alike, and
`test_refused_questions_are_sampled_too_and_lower_the_rank`.

**Wrong guess.** The first check for split conditions also fired when an edition gave an old id to another condition.
An existing test caught that. Drawing before the question is sent proved needless: the draw reads nothing of the
question, so it is enough that every ending is drawn.

**Costs.** A calibration of format 2 has one more optional field, `unasked`, which 0.3.0 ignores. A refused question
is a draw whose `cases` is `refused`, which 0.3.0 takes as unconfirmed. Each retry of a refused question counts, so a
period with much overload can't be calibrated on. Some changes of list or catalogue now need the file again.
One assertion of `test_confirming.py` was reversed: a hundred alike questions that all miss may now raise `coverage_low`.
