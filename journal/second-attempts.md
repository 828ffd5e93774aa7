# Second attempts at wrong answers

Each of these still has its expected failure. The arguments are written out for a second reader.

## The shortest questions

In the tests' clinic, 2,000 typed cases had 20 to 39 words, and then 8 to 27. Each cell is the coverage of 2,000 new patients of one length.

| Cutoffs from | A quarter under the shortest case | As short as it | 10 words longer |
|---|---|---|---|
| All cases, as today | 55%, 72% | 86%, 87% | 98%, 99% |
| The shortest 200 | Refused | 97%, 99.5% | 99%, 99.9% |

So cutoffs from the shortest cases work in the toy. They were not built, for these reasons.

1. A cutoff for a length is proved only by cases that are no longer, and by at least 135 of them: 0.95^134 is over 0.001. So the shortest 134 cases' lengths can never be proved, and the second row is luck there.
   A sound rule must refuse those lengths, or give them every candidate. With 200 cases that is two patients in three.
2. With the real scorer, cases cut to 16 words [gave a cutoff of zero](bugs/short-questions.md), and those of 20 doubled the sets.

The 95% is promised over questions like the cases, and that holds. [Refusing the lengths that their cases show to be poorly covered](bugs/far-shorter-questions.md#a-limit-from-the-scores) was tried, and undone.

## Unfair calibrations of 0.5.0

Take any stored calibration whose cases all differ, and have six words or more. Release 0.5.0 stored the same bytes for that file, and for one in which five or more of its hardest cases each came a hundred times.
The first is sound, and the second is not. So a test that passes such a calibration passes an unsound one, and no finite charge mends it, as the hundred could be any number.

The one safe rule is to answer from no older calibration, nor from any that keeps its cases, until the operator gives a file. It was not built. Every consortium would have to calibrate in the middle of its upgrade, or stop.
The upgrade asks for those files once the hubs are done.

## Cases seen in other words

[Replaced files are now compared too](bugs/seen-cases-counted-as-secret.md#a-second-attempt). Of anything else, hubs have a keyed hash, which says nothing of other wordings.
A sketch that did would show what a question was about, after it was erased or pruned. Even whole texts would miss a patient who is told in wholly other words, or whom a hacked hospital treated.
Only having no guide is safe from that, and that is the default.

## Statements that are believed

Removing an option makes nothing safe, since each false statement can also be made with a plain file, which hubs must believe.

| A false | Gives the same calibration as |
|---|---|
| `--no-splits` or `--origins` | A file whose cases still have the broad answer |
| `--diagnoses-arrive-regardless` | A file of just the confirmed cases |
| `--lag-days` | A file of those cases, whose patients nobody excluded |
| `--new-guide --force` | A file that a hospital was shown outside the hubs |

The options are [checked against names, dates and diagnoses](bugs/unchecked-statements.md), and such files are not. So they stay.

## A node that is restored whole

Take a node that excluded a list, and was restored before any hub heard, and one that never had the list. All their bytes are alike, and so are the hubs'. The second must index, so the first does.
Making `node index` wait for a hub would only withhold its word, and would stop hospitals from indexing before they join. Only the cases can tell the two apart, by a `draw_mark`, which [is now safe to type](bugs/mistyped-mark-barred-a-node.md).
Hubs can't demand one, since a typed case's patient may have no notes.

## Misses that are seldom confirmed

Sets that cover 80%, with every hit confirmed and a tenth of the misses, give 80% hits, 2% misses and 18% unconfirmed. Sets that cover 97.6%, with 82% confirmed at random, give just the same.
So any alert rises as often for the sound sets as for the others. The status shows the whole interval, and spot checks need no confirming.
