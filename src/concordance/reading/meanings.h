/* A lexicon, as meanings.py makes one. */

enum { SKIPPED = 1, JOINER = 2 }; /* meanings that no word has */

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
