# One hub's `alpha` lowered the coverage at a routine calibration

**Found by** a second reading of the docs' caveats: "Keep it the same on every hub".

**How it showed.** With `alpha = 0.2` on the hub that took it, `calibrate` with no file replaced a 95% epoch with an 80% one. The
nightly timer would do so unattended.

**Cause and fix.** Every other setting is carried over from the newest epoch, but `alpha` came from the hub. A calibration that
keeps the stored cases now takes the lower of the two. A file that replaces them still takes the hub's.

**Test.** `tests/hub/test_alpha.py`.
