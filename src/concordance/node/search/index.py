"""The on-disk index: BM25 search over a hospital's documents, by tantivy."""

import hashlib
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import tantivy

from concordance.files.documents import Document
from concordance.node.search.words import words

_HEAP_BYTES = 1_500_000_000
_COMMON_SHARE = 0.3
_SMALL_CORPUS = 1000
_STEMS = (
    tantivy.TextAnalyzerBuilder(tantivy.Tokenizer.whitespace())
    .filter(tantivy.Filter.stemmer("english"))
    .build()
)


class Hit(NamedTuple):
    score: float
    patient: int
    words: list[str]


def write_index(directory: Path, documents: Iterable[Document]) -> str:
    """Index the documents into an empty folder. Returns a digest of all that affects a score."""
    schema = tantivy.SchemaBuilder()
    schema.add_text_field("words", stored=True, tokenizer_name="stems", index_option="freq")
    schema.add_unsigned_field("patient", stored=True, fast=True)
    # With more threads, the order of documents, and so of ties, would differ between builds.
    index = tantivy.Index(schema.build(), str(directory))
    index.register_tokenizer("stems", _STEMS)
    writer = index.writer(_HEAP_BYTES, num_threads=1)
    digest = hashlib.sha256()
    patients: dict[str | int, int] = {}
    for number, document in enumerate(documents):
        patient = patients.setdefault(document.patient or number, len(patients))
        text = " ".join(words(document.text))
        digest.update(f"{patient} {text}\n".encode())
        entry = tantivy.Document(words=text)
        entry.add_unsigned("patient", patient)
        writer.add_document(entry)
    writer.commit()
    writer.wait_merging_threads()
    return digest.hexdigest()


class Index:
    """A finished index. Words that fewer than `min_patients` patients share are not searched."""

    def __init__(self, directory: Path, min_patients: int) -> None:
        index = tantivy.Index.open(str(directory))
        index.config_reader("manual")
        self._schema, self._searcher = index.schema, index.searcher()
        self._min_patients = min_patients
        self._query = lru_cache(maxsize=100_000)(self._word_query)

    def search(self, question: list[str], limit: int) -> list[Hit]:
        """The best documents for these words, best first."""
        queries = map(self._query, sorted(set(_STEMS.analyze(" ".join(question)))))
        clauses = [(tantivy.Occur.Should, query) for query in queries if query is not None]
        if not clauses:
            return []
        found = self._searcher.search(tantivy.Query.boolean_query(clauses), limit, count=False)
        stored = [(score, self._searcher.doc(address)) for score, address in found.hits]
        return [Hit(score, each["patient"][0], each["words"][0].split()) for score, each in stored]

    def _word_query(self, word: str) -> tantivy.Query | None:
        documents = self._searcher.doc_freq("words", word)
        common = max(_SMALL_CORPUS, _COMMON_SHARE * self._searcher.num_docs)
        if not self._min_patients <= documents <= common:
            return None
        query = tantivy.Query.term_query(self._schema, "words", word, index_option="freq")
        for limit in (4 * self._min_patients, documents):
            addresses = [hit[1] for hit in self._searcher.search(query, limit, count=False).hits]
            if (
                len(set(self._searcher.fast_field_values("patient", addresses)))
                >= self._min_patients
            ):
                return query
        return None
