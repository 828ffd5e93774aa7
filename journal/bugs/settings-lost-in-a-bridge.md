# A second change of settings in a bridge lost the calibrated scorer

**Found by** the part `changes` of [the outside check](../promises-checked-070.md). No set was wrong.

**How it showed.** Two hospitals changed their scorer, were calibrated, and restarted with a third scorer within the minute. Both were then missing. Hubs tried
to take each back on the only scorer that it had, which nobody had calibrated. They saved that for one, though it was the poor scorer that a night should
have held back. The other stayed missing for three minutes, until the next calibration.

**Cause.** `in-use.toml` held one earlier set of settings. During a bridge, hubs name the outgoing scorer as the one in use, and the epoch's own as one to keep.
So the file had the first scorer, the configuration had the third, and the second was gone.

**Fix.** The file also has the settings of the version to keep. Stricter privacy ends both at once, as does deleting the file.

**Not built.** Storing only the epoch's own scorer needs no new field. But a plain restart in a bridge would then lose the outgoing one, and fill sets for that minute.

**Test.** `test_both_of_a_bridges_settings_serve_through_a_further_change` in `tests/node/test_versions.py`.
