"""Retrieval over reference documents, which are about no patient and so need no privacy floor.

Nothing here can be given a note. files/references.py makes the only objects that it takes, they
have files of their own in a snapshot, and a hub says of each batch which scorer it is for.

1. `passages` cuts each document into passages, each under its heading.
2. `indexing` stores each passage's words with their BM25 weights, and where each word occurs.
3. `_search` finds a bounded number of passages about each candidate, and matches the question
   with those alone. So a question's cost does not grow with the number of documents.
4. `scorer` turns the matches into weights that depend little on which rivals this hospital holds.

Every step gives the same bits on every machine. journal/reference-documents.md has the reasons.
"""
