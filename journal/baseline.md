# The baseline

The tag `baseline` is commit `7fb2f77e5405be314fdd4068464ff509aef115ef`: the first whole Concordance. Later versions are measured
against it.

It has the exact rule with its table, tantivy search, three replicas with the fence, the scripted
liars, `bench` and the demo. It has no sharpening, no muting but of nodes that were down at
calibration, and no tuning for speed: questions that arrive in one turn of the event loop share a
write, and that is all.

Nothing was held back to make it slow. It was tagged when the 43-process coverage tests passed.
