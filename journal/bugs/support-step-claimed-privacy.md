# Raising `support_step` claimed privacy, and changed no reply

**Found by** a tester of the hospital's tools. From 8 to 16, the node logged "privacy is now stricter", and 30 of 30
replies stayed the same.

**Cause.** The setting rounds only replies in the form of 0.4.0, but still counted as a privacy setting.

**Fix.** I first meant to honour it by rounding levels to even numbers. But levels already lie at least as far apart as
its largest step, at every value: a step is at most a sixteenth of its value, and a level a twelfth. So a hospital that
had raised it lost no rounding in the upgrade. The node now says that raising it changes no reply, and points to
`min_patients`. It still ends the old scorer, which matters in an epoch of 0.4.0. New kits leave it out. This costs nothing.

**Tests.** The two on the support step in `tests/node/test_versions.py`.
