"""The index that lost: exact BM25 by tantivy, with Snowball stems, and mentions found in Python."""

import zlib
from collections import defaultdict
from functools import cache

import tantivy

from concordance.node.search.words import words

COMMON_SHARE, SMALL_CORPUS = 0.3, 1000
STEMS = (
    tantivy.TextAnalyzerBuilder(tantivy.Tokenizer.whitespace())
    .filter(tantivy.Filter.stemmer("english"))
    .build()
)


class TantivyIndex:
    def __init__(self, directory, documents):
        schema = tantivy.SchemaBuilder()
        schema.add_text_field("words", stored=True, tokenizer_name="stems", index_option="freq")
        schema.add_unsigned_field("patient", stored=True)
        index = tantivy.Index(schema.build(), str(directory))
        index.register_tokenizer("stems", STEMS)
        # With more threads, the order of documents, and so of ties, would differ between builds.
        writer = index.writer(1_500_000_000, num_threads=1)
        for document in documents:
            entry = tantivy.Document(words=" ".join(words(document.text)))
            entry.add_unsigned("patient", zlib.crc32((document.patient or document.id).encode()))
            writer.add_document(entry)
        writer.commit()
        writer.wait_merging_threads()
        index.reload()
        self.schema, self.searcher = index.schema, index.searcher()
        self.query, self.phrase = cache(self.stem_query), cache(words)

    def stem_query(self, stem):
        common = max(SMALL_CORPUS, COMMON_SHARE * self.searcher.num_docs)
        if not 0 < self.searcher.doc_freq("words", stem) <= common:
            return None
        return tantivy.Query.term_query(self.schema, "words", stem, index_option="freq")

    def mentions(self, question, candidates, limit):
        queries = map(self.query, sorted(set(STEMS.analyze(" ".join(words(question))))))
        clauses = [(tantivy.Occur.Should, query) for query in queries if query is not None]
        if not clauses:
            return
        by_first_word = defaultdict(list)
        for number, phrase in enumerate(map(self.phrase, candidates)):
            by_first_word[phrase[0]].append((phrase, number))
        found = self.searcher.search(tantivy.Query.boolean_query(clauses), limit, count=False)
        for score, address in found.hits:
            stored = self.searcher.doc(address)
            for candidate in mentioned(stored["words"][0].split(), by_first_word):
                yield candidate, stored["patient"][0], score


def mentioned(text, by_first_word):
    covered = 0
    for start, word in enumerate(text):
        if word in by_first_word:
            ends = [
                (start + len(phrase), number)
                for phrase, number in by_first_word[word]
                if text[start : start + len(phrase)] == phrase
            ]
            if ends and max(ends)[0] > covered:
                covered = max(ends)[0]
                yield from (number for end, number in ends if end == covered)
