# A plug-in's error put a note in the node's log

**Found by** a tester of privacy.

**How it showed.** A `UnicodeEncodeError` in `for_catalogue` logged a whole note at each retry. A `warnings.warn` logged the question that it quoted.

**Cause.** The error went into a trusted logger's message. Python prints warnings, and threads' errors, past the log's filter.

**Fix.** That error goes through the filter as a traceback. A failure to open had the same mistake, and now gives its kind and place. Warnings and
uncaught errors of threads and finalizers give only theirs. `logging.captureWarnings` would have lost the warning's place.

**Tests.** `tests/wire/test_logging.py`, `tests/node/test_catalogues.py` and `tests/node/test_opening_errors.py`.

**Cost.** A plug-in's author sees no error's words there, but for an `ImportError`, or a `ConcordanceError` as it opens.
