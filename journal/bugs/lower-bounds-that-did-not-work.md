# The oldest allowed msgspec and httptools did not work

**Found by** a tester of outside specs, who ran the tests on the lowest versions that `pyproject.toml` allowed.

**How it showed.** With msgspec 0.19, a damaged file stopped a hub from starting, since its errors are `ValueError` only from 0.21. With httptools 0.6.0, a hub served a header with a space before its colon.

**Fix.** The bounds are now 0.21 and 0.6.4, which that tester found to work.

**Test.** None is new. Thirteen existing tests fail on the older versions, but CI installs only the pinned ones.
