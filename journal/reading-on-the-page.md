# The reading on the page, and charts as findings

## The problem

A misread denial changed a set, and the clinician could not see it. Charts had the same weakness: the service wrote sentences, and left
out any denial that a node might end early, such as "No pain due to injury".

## The page

Each finding is a button. A click turns present into absent, or any other mark into present, and asks again with `findings`. A small
menu has the other marks. A row of five buttons for each finding would make every mark one click, but would not fit a phone.

When every mark is back as it was read, the page asks the typed question again. Otherwise undoing a slip would leave a question that
typed cases don't prove.

Leads come only on request, and the request lasts for that question alone. They are a sentence in a dashed box. We did not reuse the set's
rows without their bars, since precautions are already drawn that way and are part of a set.

Hubs keep no text, so a later confirmation must give the corrected findings again. The form shows them as JSON. The hubs' own string for
findings is easier to read, but the page would then hold a second copy of that format.

## Charts

The service sends findings, with the old sentences beside them. Those are for plug-ins, and carry the tag that names the way of reading.
The tag alone would have left plug-ins with no question. As a finding, it would have shown in every reading.

We first had the card compare the answer's `wording` with its own tag. Once the tag became part of a cohort's form, hubs refuse any other
chart as `not_proven`, so that check went. One epoch can now prove both typed questions and charts.

The check on a name's own sense stays. A mark outranks the words, so "pain free" marked present would count as pain.

`benchmarks/cds_coverage.py --seed 7 --cases 600`, on ten made-up hospitals, gave 98.8% and sets of 3.4 for cards, and 98.2% and 2.0 for the
same patients' typed questions. There is no figure for 0.6.0, whose benchmark stopped on that seed at a chart that was too short.
