# A hospital's table of counts

**Decision:** a table depends only on the snapshot, the catalogue and the floor. It passes the same rules as a fit's cells, in the same code.

## One round

The first design had three rounds: nodes vote on fillers, count, and count again with the hub's synonyms. A hospital could then not see
beforehand what would leave, and a hub could join a surname to a finding. So each node finds its own fillers and spells its phrases out, and
the hub joins wordings in the sums.

## What a chosen catalogue could have shown

Both were found by reading the first design, and each has a test in `tests/search/test_tables.py`.

- It counted how usual a feature is among the catalogue's cases. With a catalogue of one condition, that is the condition's own count, with
  no test of coincidence. It now comes from a survey of the whole hospital.
- It counted each condition's patients together. Adding one useless synonym after another would have drawn new lots each time. Each name is
  now counted alone, with the lots of the node's own fit, and the rounded counts are added.
