/* Phrases, as features.py defines them. Include meanings.h and marks.h first. */

enum { AFFIRMED = 1, PAST = 2, DENIED = 3 };
enum { KIND_BITS = 4 }; /* a key's last bits, which no word sets */
static const uint32_t ALONE = 1u << 31, NUMBER = ALONE | 1, AS_AGE = 2; /* bits of a meaning */

typedef struct {
    uint64_t key;
    uint32_t text;
    uint16_t length, sense;
} Phrase;

/* A phrase's key is the sum of its words' keys, so their order doesn't matter. 0 is no word. */
static inline uint64_t key_of(uint64_t word)
{
    word *= 0x9E3779B97F4A7C15u;
    word = (word ^ word >> 32) * 0xD6E8FEB86659FD93u;
    return (word ^ word >> 32) << KIND_BITS;
}

/* Writes a text's phrases, and their words end to end. Each takes at most one place for a term. */
static size_t phrases_of(const uint32_t *terms, const uint8_t *marks, size_t length, Lexicon lexicon,
                         Phrase *phrases, uint32_t *words)
{
    /* By `Context`, with 0 for what is not about the patient. */
    static const uint16_t senses[CONTEXTS] = {AFFIRMED, AFFIRMED, PAST, 0, 0, DENIED};
    size_t count = 0;
    uint16_t open = 0; /* the sense of the phrase that the next word may join */
    for (size_t at = 0; at < length; at++) {
        uint32_t word = meaning_of(lexicon, terms[at] >> 1);
        uint16_t sense = senses[Py_MAX(from_earlier(marks[at]), from_later(marks[at]))];
        if (sense != open || word == JOINER || word & ALONE || marks[at] & BREAK)
            open = 0;
        if (!sense || word <= JOINER)
            continue;
        if ((word & NUMBER) == NUMBER && is_age(terms, marks, at, length, lexicon))
            word ^= AS_AGE;
        if (!open || phrases[count - 1].length == UINT16_MAX)
            phrases[count++] = (Phrase){.sense = sense};
        phrases[count - 1].key += key_of(*words++ = word);
        phrases[count - 1].length++;
        open = word & ALONE ? 0 : sense;
    }
    return count;
}
