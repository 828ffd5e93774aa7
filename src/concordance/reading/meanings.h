/* A lexicon, as meanings.py makes one. Include marks.h first. */

enum { SKIPPED = 1, JOINER = 2, OF_AGE = 3 }; /* meanings that no word has */
static const uint64_t MAY_BE_AGE = 1u << 31;  /* a bit of a number's meaning */

typedef struct {
    uint32_t word, meaning;
} Meaning;

/* Open addressing. The count is a power of 2, and some slot is free. */
typedef struct {
    const Meaning *slots;
    size_t count;
} Lexicon;

static inline uint64_t meaning_of(Lexicon lexicon, uint32_t word)
{
    for (size_t tried = 0; tried < lexicon.count; tried++) {
        Meaning slot = lexicon.slots[(word + tried) & (lexicon.count - 1)];
        if (slot.word == word || !slot.word)
            return slot.word ? slot.meaning : word;
    }
    return word;
}

/* As in "aged 45", "45 yo" and "45 years old". */
static inline int is_age(const uint32_t *terms, const uint8_t *marks, size_t at, size_t length, Lexicon lexicon)
{
    for (size_t next = at + 1; next < Py_MIN(at + 3, length) && !(marks[next] & BREAK); next++)
        if (meaning_of(lexicon, terms[next] >> 1) == OF_AGE)
            return 1;
    return at && meaning_of(lexicon, terms[at - 1] >> 1) == OF_AGE;
}
