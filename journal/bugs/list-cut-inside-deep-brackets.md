# A pasted name was cut inside three levels of brackets

**Found** while the pasted lists' lost inputs were put back into the page's tests. Those all passed, and one level more did not.

**How it showed.** Once the clinician said that commas separate names, `flu (A (H1 [2009, 2010], H3), B)` became two rows. The table showed both.

**Cause.** A regular expression matched brackets, and knew two levels.

**Fix.** `closersIn` in `pasted.js` pairs them with a stack, in one pass. **Test.** `DEEPER` in `tests/page/test_pasted_lists.py`. **Cost.** None.
