# A code that several tests share named them, and joined them

**How it showed.** Some EHRs add LOINC 8716-3, "Vital signs", to every vital sign. Where it came first, a high pulse and a
high respiratory rate both became "High Vital signs". Wherever it stood, a later normal pulse put a fever in doubt.

**Cause.** The name was the first public display, though FHIR gives the order of codings no meaning. Any shared code
counted as the same test.

**Fix.** `cds/codings.py` takes broad codings off before anything else looks at them. A code is broad if it is a known heading,
or if the chart puts it beside different codes of one system. Among the rest, the `text` chooses, then `userSelected`, then a fixed
order of systems. Two unrelated codes of one system with nothing to choose between them are left out and counted.

**Options.** A list of headings alone misses local and unknown ones. The chart's evidence alone misses a chart with one vital sign.
Joining all the displays never loses the narrow one, but a normal result would then deny the broad one too.

**Tests.** The last two in `tests/cds/test_chart_senses.py`, in both orders of codings.

**Cost.** The wording's tag changed, so an epoch that was calibrated on charts must be calibrated again.
