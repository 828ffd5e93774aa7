def search(
    postings: memoryview,
    passages: memoryview,
    words: memoryview,
    terms: list[tuple[float, int, int, bytes]],
    candidates: list[bytes],
    shortlist: int,
    patients: int,
    /,
) -> list[tuple[int, int, float]]:
    """(candidate, patient, score) for each mention in the best patients' passages, best first.

    A term is its rarity, its first posting, how many to read, and the words that have its stem.
    Words are packed as uint32. Raises ValueError if the arrays contradict each other.
    """

def postings_follow(
    postings: memoryview,
    passages: memoryview,
    words: memoryview,
    stem_of: memoryview,
    stems: bytes,
    /,
) -> bool:
    """Whether intact words give these postings. A stem is (passages, first, stored), as int64."""
