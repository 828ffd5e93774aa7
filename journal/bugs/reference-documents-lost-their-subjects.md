# Markdown and HTML lost their subjects, or their text

**Found by** a tester who tried public reports.

**How it showed.** Text under `## Gout` and `### Signs` counted for no condition. One `<br>` flattened a whole Markdown file, and front
matter made `---` the title. HTML's headings named no subject.

**Cause.** Reference documents went through the reader of notes, which takes any text with one tag for HTML, and a passage kept only its nearest heading.

**Fix.** `files/outlines.py` has markdown-it-py find the blocks, and changes only headings and blocks with tags. Rich already needs that library.
Pages keep the notes' reader of HTML, which is the standard library's parser and knows what is hidden or struck out. A passage mentions the headings above it.

**Tests.** `tests/files/test_outlines.py`.

**Cost.** Such documents give another index at the next `node index`, and so need a calibration. Existing snapshots are not read again.
