# The first cases, and keeping them

A pilot could not start: nothing made labelled cases, nothing showed or removed the stored ones, and one answer
that a catalogue lacked stopped a whole calibration. docs/operator.md describes what was built.

## Do cases from notes stand in for typed questions?

Not reliably. `benchmarks/first_cases.py` draws 250 cases at each of 10 general hospitals of about 50,000 notes,
indexes the rest, calibrates an open epoch with a budget of 2, and asks 4,000 typed questions. The labels are
model-labelled. Each cell has the coverage and the mean set size of every draw that was made.

| Calibrated on 2,500 | The generator as it is | With no wrong or shuffled codes |
|---|---|---|
| Typed questions | 96.9%, 43; 96.7%, 33 | 96.3%, 31; 96.5%, 32; 96.6%, 34 |
| Cases, with a catalogue | 95.8%, 26; 96.8%, 36 | 92.5%, 14; 92.1%, 13; 91.5%, 13 |
| Cases, without one | 97.1%, 40; 97.0%, 40 | 91.9%, 12; 92.1%, 15; 91.5%, 12 |
| Their first 32 words | 98.2%, 86 | 95.6%, 24; 96.3%, 32 |

The first column was measured first, and looked like a success. It is two errors cancelling: a note tells more findings
than a question does, and a wrong code makes a case hard. The second column sets `MISCODED` to 0 and `MAIN_FIRST` to 1 in the
generator, and the 95% then fails. A hospital that codes well would get the worse guarantee.

Cutting each case to the length of a typed question restores it here, and with wrong codes makes sets 2.4 times as large.
It was first only an option, since the number 32 came from the very questions that were then asked, and a real note's first
32 words may be a letterhead. But that mistake costs size, and shows at once in the report. Whole cases cost coverage, in silence.
So 32 is the default.

With 10,000 notes a hospital, typed questions gave a zero cutoff, and every set was the whole catalogue. Cases from notes gave
96.2% with 110. So that size says little, and was dropped.

## Short questions

**Decision: the refusal stays.** The plan was a band for each length, with cases cut to its shortest. An earlier run seemed to allow that, at 96.4% and 96.6%. But no node lied in it, and the
rule's slack for liars hid the shortfall. `benchmarks/first_cases.py WORKLOAD --asked 20000` now also has the budget's liars back each case's answer and hide each question's.

These are 10 general hospitals of about 40,000 notes, seed 78, with every code right. Each cell is the mean set, the coverage, and the coverage under that attack, for one draw of 2,500 cases.

| Cases cut to | Typed questions of under 16 words: 1.6% | 16 to 23: 14.5% | 24 to 31: 32% | 32 or more: 52% |
|---|---|---|---|---|
| 32 words, the default | 46, 83.1%, 78.4% | 34, 90.6%, 87.4% | 24, 95.5%, 93.8% | **16, 98.8%, 97.9%** |
| 24 | 81, 88.4%, 82.8% | 56, 93.7%, 91.2% | **38, 96.8%, 95.6%** | 23, 99.2%, 98.7% |
| 16 | 183, 93.1%, 90.0% | **138, 96.7%, 94.8%** | 93, 98.5%, 97.6% | 50, 99.7%, 99.3% |
| 8 | **Every condition** | Every condition | Every condition | Every condition |
| Typed questions instead | 97, 89.7%, 83.4% | 69, 94.2%, 91.4% | 46, 97.1%, 95.8% | 26, 99.3%, 98.7% |

The bold cells are what bands would give. Under 16 words they rule nothing out. From 16 to 23 the guarantee is not shown, with a standard error of 0.4 points, and the sets are too long to read.
Only 24 to 31 holds. `--words 24` already answers those, and is not the default because it makes the other half's sets over 40% larger. With no refusal at all, the default would cover 94.7%.

That is one generator, whose notes open with the complaint. Other notes could do worse.

A typed calibration needs no refusal. It covered 96.5% of all under attack, since its lengths are a fair sample.

## A bare code has no name

The first version looked for a diagnosis's name only in the record's words and the catalogue. With bare codes and no
catalogue, 309 of 2,000 cases still named their diagnosis, mostly in the past history, and `calibrate` would have refused
the file. Now a code's names are the sentences with which 3% or more of its notes' assessments open. That leaves 11 to 44 of
2,500, against 4 to 23 with a catalogue. A symptom that often opens an assessment is taken for a name, so a catalogue turns this off.

It also left out symptoms' and external causes' codes when it had no catalogue. Every code of the `synth` workload looks like
one, so it made no case at all. Only a catalogue can say what is no answer.

## Choices that were not measured

- **Drop the sentence, not the case.** 12% of the cases name their diagnosis before the assessment. Those are largely
  patients who have come before, so leaving them out would change the mixture. Nothing replaces a case that is left out.
- **A lot for each note, and each patient's lowest.** Drawing patients evenly would under-count those who come often.
- **Removal is a calibration.** A client that exported, edited and replaced would lose what another hub added meanwhile.
  The request names ids, and is planned again from the newest epoch like any other. A slow replacement used to take
  any missing case as a sign that another file had replaced them all. It now needs half to be missing.
- **An id is a hash of the wording and the answer.** A position would name another case after a concurrent change.
- **An export numbers like cases.** Copies are otherwise estimated from wordings, and estimating again can drop patients.
- **Confirmed cases are not exported.** Read back as a file, they would escape erasure and the charge for unconfirmed answers.

## How a note is cut in 0.5.0

| Step | What happens |
|---|---|
| The answer | It is the first confirmed diagnosis, by any of its codes. Another takes its place only if it is the assessment's very subject, as in "Acute gout, left foot" or "Probable gout", and no assessment opens by naming the first. What stands under a heading such as `Past diagnoses:` or `DDx:`, a history, a mere possibility or a stable condition never does. With no catalogue's entry, the answer is its ICD code if it has one. |
| The cut | Everything goes from the first heading such as `Assessment:`, `Impression`, `Diagnosis:` or `Plan:`, but not from the finding `Pain assessment: 3/10`. With no heading, the cut is at words such as "consistent with", or where the diagnosis is named after the first 40%. |
| A title such as `Discharge Summary` | What follows may know the diagnosis, so the run stops until `node.toml` lists the headings that come before one: `sections_before_diagnosis = ["Presenting complaint", "Examination"]`. Each is taken from wherever it stands, up to the next heading. List the title itself only if findings come right below it. A note with nothing but a letterhead left gives no case. |
| Lines | Wrapped lines are joined, and any other line is a sentence. A sentence is dropped if it would read differently on its own, as an item parted from "Denies:" would. The cut at `--words` never parts a finding from its denial. |
| Giveaways | An earlier sentence that names the diagnosis is dropped. |
| Identifiers | So is one with a [plain identifier](../docs/caller.md#writing-a-question) or the patient's id. Most names with no title are not seen, unless the record gives them. |
| The patient's record | A FHIR export's Patient resource gives the patient's and their contacts' names, which are taken out. A sentence is dropped instead if the name could be an ordinary word. A sentence with one of its numbers, street addresses or its date of birth, as written there, is dropped. |
| Visits that can't be used | One is left out if nothing remains, or an identifier does. No other takes its place. |
| A diagnosis that the catalogue lacks | The case keeps it as recorded, for [later editions](../docs/operator.md#labelled-cases). |

### Coverage by the length of a question

| Calibrated on 2,500 | Under 16 words | 16 to 23 | 24 to 31 | 32 or more |
|---|---|---|---|---|
| Share of typed questions | 1.5% | 15% | 33% | 51% |
| Typed questions | 91.4%, 116 | 94.7%, 78 | 97.4%, 53 | 99.4%, 28 |
| Cases of 32 words, the default | (82.2%, 51) | (91.5%, 36) | (96.0%, 27) | 98.7%, 17 |
| 24 words | (86.2%, 77) | (92.6%, 51) | 96.4%, 35 | 98.9%, 20 |
| 16 words | (93.4%, 184) | 96.6%, 134 | 98.6%, 90 | 99.7%, 46 |
| 8 words | Every condition | Every condition | Every condition | Every condition |

Each cell is the coverage and the mean set of those among 10,000 typed questions, and hubs refuse the ones in brackets. So the default refuses half of these
questions, and `--words 24` a sixth. The rows are single draws of `python benchmarks/first_cases.py WORKLOAD --asked 10000`. The workload is model-labelled: 10 general hospitals of about
40,000 notes, about 1,000 conditions, and every code right. Wrong codes make sets larger, and can give a zero cutoff at 24 words. The epoch is open, the budget is 2, and no node lies. No real notes have been tried.

## Left

Documents have no visit or date, so a stay's later note can be drawn. A map does not reach confirmed cases.
`bench`, `node score` and `compare` still stop at an answer that the catalogue lacks.
