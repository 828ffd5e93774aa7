"""Reads clinical text, the same way for hubs and nodes.

- `terms/` splits text into words, and makes one term of each word's forms.
- `forms` rewrites checklists and tables into words, by a site's `conventions`.
- `rules/` says of each term whether it is present, denied, a relative's or only sought.
- `identifiers` finds what would identify a patient, also behind a pasted `layout`.
"""
