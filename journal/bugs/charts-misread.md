# The CDS Hooks service reversed, invented and lost findings

**Found by** a tester of the clients and connectors, with valid FHIR R4 on a toy consortium.

| How it showed | Cause | Fix |
|---|---|---|
| A swollen right calf and a normal left one gave "No Calf swelling" | Findings were one if their names were, and ties went by the bundle's order | Only a strictly later result of the same test at the same place replaces one. Nothing is denied that a standing finding may affirm. |
| A pending troponin and a donor's culture were present, and "Not done" was absent | No value meant present, codes were matched in any system, and `focus` was not read | Only listed forms say anything, and they must agree |
| A denied "O/E - calf swelling" was present at the hospitals | Nodes end a denial at a dash, a colon or a dot | Punctuation goes, and the service has the nodes' own reader check each sentence |
| Part of a chart got a set | Warnings and `total` were ignored, and paging stopped before undated findings that one bundle would have given | Warnings and a short total are refused. Undated findings, and those that began before the window, are left out on both paths. Paging stops early only if the EHR says that it sorted. |
| Cases held later results, and cards then covered 200 of 400 | A `time` with no zone was UTC, a date was its midnight, and a period's end was ignored | Times are spans. Cases and live charts share one test of time, and a case that can't be settled is refused. |

The tag is now `cds2`, so an epoch of the old cases claims nothing for the new wording.

**Tests.** `tests/cds/test_chart_senses.py`. One property draws names from every cue and mark that the reader knows, and checks the
sense that a node reads, the count of what was left out, and that a case is worded alike. It also passed 30,000 random charts.

**What failed.** Taking punctuation out is not enough: "pain due to injury" ends a denial too. Checking each sentence alone was not
either, as the property showed, since "hepatitis A." ends no sentence and the next one's cue reached back over it. "High free T4" denies
its own "High", so a measured "free" is now "unbound".

A tester of the fix found that "↓ glucose" lost its arrow as punctuation, and that a retracted entry hid a final one. Now only listed marks
may be taken out, and a retracted entry is not read.

**Cost.** `benchmarks/cds_coverage.py` gave the same before and after, in one run each: 98.2% covered and sets of 2.3. Its charts are
clean, so real ones will lose more findings, which is unmeasured. Wording 200 Observations takes 16 ms where it took 4, and 5,000 take
about 210 where they took 84. An EHR that warns with every search gets no set. One that doesn't say that it sorts has all its pages read.
