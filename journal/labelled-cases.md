# Which labelled cases count

The proof needs cases that are drawn as live questions are. An independent check found two ordinary files that
broke this with no warning. The figures are from `experiments/cases/coverage.py` on `synth`: 2,500 cases, lists
of 50, and 8 liars that support the answer at calibration and not afterwards.

## Patients who read alike

A hub counted each wording once, so that a file pasted twice could not pass for twice the evidence. But 15% of
patients may come with only "chest pain" or "fever". They shrank to two cases, and they are the hard ones.

| Counting | Cases | Covered | With liars |
|---|---|---|---|
| Once for each wording | 2,135 | 84.2% | 82.2% |
| Once for each wording and answer | 2,409 | 98.5% | 95.5% |
| Each patient, from three copies of the file | 2,500 | 98.8% | 96.2% |

The second row passes only because these patients have hundreds of different answers. With a few common
ones it shrinks them just as the first does. On the general hospital with 3,000 notes each, all three rows
were alike, at 96.6%: its cutoffs are so low that a question with no evidence keeps most of its list anyway.

Counting every row is simple, but 27 cases pasted five times would then earn a guarantee. These were reasoned
through:

| Option | Why not |
|---|---|
| An id for each case | Exact, but files in use have none, and stored cases would need them too |
| Divide by the greatest common divisor of the counts | One further row defeats it |
| Look for repeated runs of rows | Sorting or shuffling defeats it |
| Count short wordings each time, and long ones once | Copies still multiply the short ones, and a form's stock phrase counts once |
| Let the detailed wordings show how often the file was copied, and divide the rest by that | Shipped |

I first divided by the largest of three estimates, one of them the median count. Where two thirds of a file came
three times, that left 1,442 of 1,500 patients, and all those lost were the terse ones. The mean is right there,
so the median now serves only where no wording is detailed.

Joining two files asks the same question, and `--add`, extra cases, score files, spot checks and `evaluate`'s
check for seen cases all use one function for it. Before, one "chest pain" at calibration took all of them out
of the spot checks and out of `evaluate`'s verdict, so both were blind to this very fault.

## What counts as a copy in 0.5.0

Each case is a patient. If 300 patients came with just "chest pain", give 300 cases, and all of them count.
A copy does not count again, in `calibrate`, `evaluate`, score files or spot checks. Without an export's [ids](../docs/operator.md#stored-cases),
copies are told by their wording, without regard to case, accents or spacing:

| Cases | Count |
|---|---|
| A wording of 6 words or more, always with one answer | Once, unless it is a stock phrase: it comes over 3 times, and under 5 such wordings come equally often |
| A shorter wording, a stock phrase, or a wording with several answers | Each time, divided by how often the rest of the file was copied |
| A file that was added before, or a later export that holds the earlier one | Once |
| A wording that a file and the stored cases each have once | Once, with the file's answer. Under 6 words, only if at least half of either's patients are shared. |

Where files overlap only in part, the number of same-worded patients is an estimate.

## Cases that name their diagnosis

| Cases that end in "Impression:" and their answer | Clean questions covered | With liars | Now |
|---|---|---|---|
| None | 98.3% | 95.9% | Accepted |
| 4% | 98.2% | 95.7% | Accepted |
| 25% | 97.6% | 94.5% | Refused |
| All | 59.8% | 46.1% | Refused |

On the general hospital the last row was 1.5%. The limit is 5%, since the rank for 50,000 cases misses 4.7%, and
4.7 of 95 is still under 5%. Cutting the names out was the other option. It would leave the rest of a finished
note, with its treatment and results, and hide that the file is of the wrong kind.

A name counts if all its words appear in any order, since notes write "type 2 diabetes mellitus" for "Diabetes
mellitus, type 2". Long notes match that by chance, and a question may list every option. So the count is less
the matches with another case's answer. The general hospital then has 11 in 10,000. `synth`, Banking77, CLINC150
and Phenopackets have none. The last three have a code in each label, which their questions never hold.

The operator's word needs no field in the record. Cases in an epoch of format 3 have passed this check, so if
many name their diagnosis, the operator allowed it. Those of an older epoch are checked at the next calibration.
