# Code systems, and when words may stand in for a code

**Decision:** match codes by keys that carry their system, and decide what else labels a note from the entry's
own system alone.

## The problem

Codes were compared as bare strings, so ICD-9's `E8490` was cystic fibrosis. A code's display name was searched as
text, so pulmonary hypertension was hypertension. And any diagnosis at all, even `unknown`, hid the note's text.
Each is now a case in `tests/search/test_codes.py`.

## Where a catalogue names its system

| Option | Why not |
|---|---|
| A `system` field in `Condition` | Released nodes and hubs refuse unknown fields, so they could not read the catalogue during an upgrade |
| The system inside the id | Callers see ids, and labelled cases give them |
| A synonym `SYSTEM\|id`: chosen | |

The synonym changes no format and no digest, and an old node just finds no mention of it. It also lets one condition
have codes in several systems. ICD-10 needs none, so most catalogues are as they were.

## When the text counts

The natural rule is that the text counts if none of the note's codes is in the catalogue. I did not build it, for two
reasons. A note coded I27.20 says "pulmonary hypertension" in its text too, which would bring back the display name's
fault. And one entry would then change another's group, so an added code could take one patient out of it.

So the rule asks only whether the note's diagnoses *could* have matched this entry. Indexing stores a few signs with
each note, and an entry's systems say which signs hide which part. With lists, whose candidates have no code, the text of a
note that has only codes now counts in full. Sets on `concordance synth` went from 4.88 to 4.56 at 4,000 notes a
hospital, and from 3.09 to 2.86 at 20,000.

My first design let any code override a display name. That breaks a catalogue whose ids are row numbers, which can
only be matched by name. So a code decides only for an entry whose system is named or is plain from its shape.

## The matching in 0.5.0

| The catalogue's id | It matches an export's codes that |
|---|---|
| Has a system | Are in that system, or name none |
| Has none, and looks like ICD-10 | Are in ICD-10, or name no system |
| Has none, and looks like `428.0` | Are in ICD-9, or name no system. `4280` matches too. |
| Has none, otherwise | Are in any system but ICD-10, or name none |

FHIR names its codes' systems, and OMOP does with its CONCEPT table. A plain file may name each row's in a column
called `code_system`, `vocabulary_id` or `icd_version`, with one of the names above, `9` or `10`.

Where nothing names it, `E8490` could be ICD-9's `E849.0` or ICD-10's `E84.90`, and `V58.61` could be in either too.
Such a code takes its system from the first of these that shows just one, as `4280` and `I50.9` do:

1. The note's other codes.
2. All the codes of its source, which is the file or folder that you name.

Otherwise `node index` stops and names the code. It also stops at such a code in an ICD-9 source whose first 200 notes show
no system. Name the system in a column or as `ICD9:E8490`, or give each system's files as sources of their own.

### Codes, names and text

A note can show that it is about a condition in three ways.

1. **A code** counts for every entry that it belongs to.
2. **A diagnosis's name** counts, unless that condition has a named or described code in the entry's own system. The
   code then decides, so `I27.20`, "Pulmonary hypertension", does not count for `I10`, "hypertension". A plain file does not
   say which of its codes are one condition's, so there any such code hides the names of all the codes. A name with no code counts.
3. **The note's text** counts if its diagnoses could not have matched the entry. That is so if it has none, or only
   these: placeholders such as `unknown` and concept 0, ICD's codes for symptoms, external causes and visits, and
   codes of another system that come with no name.

A snapshot keeps what these rules need from when it was indexed.

## What is not solved

- The signs are for a whole note. If one diagnosis has a described ICD-10 code, another that has only a name is ignored
  for entries in ICD-10.
- A bare `E8490` has a valid shape in both ICD-9 and ICD-10, and some codes, such as `E8411`, are in both lists. The first
  rule asked the note's other codes and then those of 200 notes. In a table of both systems it counted for both, in silence,
  and a rare ICD-9 row among ICD-10 ones was never noticed. Now the whole source must agree, or the run stops. The reading
  is still a stream: it assumes a system, and stops when a later code contradicts that. Dropping such codes with a report
  would lose common ones such as `E860`, dehydration. `V` codes follow the same rule, so an ICD-9 catalogue must name its system
  for its `V58.61` to match. A source with nothing but such codes still counts them for both.
- SNOMED CT's hierarchy is not known, so a SNOMED entry matches only its own code and those in its synonyms.
