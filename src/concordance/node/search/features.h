/* The features of a text, as layout.py defines them, and a table that counts their patients. */

#include "../../reading/rules/marks.h"

enum { NEGATED = 5 }; /* `Context.NEGATED` */
#define NEGATION 0x9E3779B9u /* a negated term is the term XOR this */

typedef struct {
    const uint32_t *terms;
    const uint8_t *marks;
    const int64_t *ends;
    const uint32_t *patients;
    size_t term_count, segment_count;
} Corpus;

/* Returns 0 if the segment lies outside the arrays. */
static int bounds_of(const Corpus *corpus, uint64_t segment, size_t *start, size_t *end)
{
    if (segment >= corpus->segment_count)
        return 0;
    *start = segment ? corpus->ends[segment - 1] : 0;
    *end = corpus->ends[segment];
    return *start <= *end && *end <= corpus->term_count;
}

static inline size_t longest_segment(const Corpus *corpus)
{
    size_t longest = 0, start, end;
    for (size_t segment = 0; bounds_of(corpus, segment, &start, &end); segment++)
        longest = Py_MAX(longest, end - start);
    return longest;
}

static inline void release(Py_buffer *buffers, size_t count)
{
    while (count--)
        PyBuffer_Release(buffers++);
}

/* A word's or a pair's key as it is written, and its feature, which negation changes. */
typedef struct {
    uint64_t written, feature;
} Keys;

static inline uint32_t signed_term(const Corpus *corpus, size_t at)
{
    uint8_t marks = corpus->marks[at];
    int negated = from_earlier(marks) == NEGATED || from_later(marks) == NEGATED;
    uint32_t term = corpus->terms[at];
    return negated && term != NEGATION ? term ^ NEGATION : term; /* never 0, as no term is */
}

/* The word at `at`, and the pair that it ends unless punctuation comes first. Returns how many. */
static inline int keys_at(const Corpus *corpus, size_t start, size_t at, Keys keys[2])
{
    keys[0] = (Keys){corpus->terms[at], signed_term(corpus, at)};
    if (at == start || corpus->marks[at] & BREAK)
        return 1;
    keys[1] = (Keys){(uint64_t)corpus->terms[at - 1] << 32 | keys[0].written,
                     (uint64_t)signed_term(corpus, at - 1) << 32 | keys[0].feature};
    return 2;
}

/* Writes a text's features, some more than once, and returns how many: at most two for a term. */
static inline size_t exact_features(const Corpus *text, size_t start, size_t end, uint64_t *features)
{
    size_t count = 0;
    for (size_t at = start; at < end; at++) {
        Keys keys[2];
        for (int found = keys_at(text, start, at, keys); found--;)
            features[count++] = keys[found].feature;
    }
    return count;
}

/* Open addressing, over slots of any type that starts with its key. A key of 0 is a free slot. */
typedef struct {
    char *slots;
    size_t slot_size, count;
    int bits;
} Table;

static inline uint64_t *slot_at(const Table *table, size_t at)
{
    return (uint64_t *)(table->slots + at * table->slot_size);
}

static inline size_t room_of(const Table *table) { return (size_t)1 << table->bits; }

static inline uint64_t hash_of(uint64_t key) { return (key ^ key >> 29) * 0x9E3779B97F4A7C15u; }

/* The key's slot, or the free one where it belongs. */
static inline uint64_t *slot_of(const Table *table, uint64_t key)
{
    size_t at = hash_of(key) >> (64 - table->bits);
    while (*slot_at(table, at) && *slot_at(table, at) != key)
        at = (at + 1) & (room_of(table) - 1);
    return slot_at(table, at);
}

/* Its slots are NULL if there is no memory. */
static Table new_table(size_t slot_size, int bits)
{
    return (Table){PyMem_RawCalloc((size_t)1 << bits, slot_size), slot_size, 0, bits};
}

/* Makes room for a few more keys. Returns 0 if there is no memory. */
static inline int make_room(Table *table)
{
    if (!table->slots || 2 * table->count < room_of(table))
        return table->slots != NULL;
    Table larger = new_table(table->slot_size, table->bits + 1);
    for (size_t at = 0; larger.slots && at < room_of(table); at++)
        if (*slot_at(table, at))
            memcpy(slot_of(&larger, *slot_at(table, at)), slot_at(table, at), table->slot_size);
    PyMem_RawFree(table->slots);
    larger.count = table->count;
    *table = larger;
    return table->slots != NULL;
}

/* The key's slot, which is taken for it if need be. */
static inline void *enter(Table *table, uint64_t key)
{
    uint64_t *slot = slot_of(table, key);
    table->count += !*slot;
    *slot = key;
    return slot;
}

typedef struct {
    uint64_t key;
    uint32_t patients;
    uint32_t latest; /* the last patient counted, from 1 */
} Tally;

/* A patient's segments must come together. */
static inline void count_patient(Tally *tally, uint32_t patient)
{
    tally->patients += tally->latest != patient + 1;
    tally->latest = patient + 1;
}
