/* The arrays of an index, as layout.py describes them, and a table keyed by their numbers. */

#include <stdint.h>
#include <string.h>

typedef struct {
    uint32_t passage;
    float density; /* the stem's count in the passage, over the passage's relative length */
} Posting;

typedef struct {
    uint64_t end; /* in the words; a passage starts where the one before it ends */
    uint32_t patient;
    float relative_length;
} Passage;

typedef struct {
    const uint32_t *at;
    size_t count;
} Words;

typedef struct {
    const Posting *postings;
    const Passage *passages;
    const uint32_t *words;
    size_t posting_count, passage_count, word_count;
} Index;

/* A passage's words, or NULL in `at` if a damaged file puts them out of bounds. */
static Words words_of(const Index *index, uint32_t passage)
{
    if (passage >= index->passage_count)
        return (Words){NULL, 0};
    uint64_t start = passage ? index->passages[passage - 1].end : 0;
    uint64_t end = index->passages[passage].end;
    if (start > end || end > index->word_count)
        return (Words){NULL, 0};
    return (Words){index->words + start, end - start};
}

/* Open addressing. A value of zero marks a free slot. */
typedef struct {
    uint32_t key, value;
} Slot;

typedef struct {
    Slot *slots;
    int bits;
} Table;

static Table new_table(size_t least_slots)
{
    int bits = 4;
    while ((size_t)1 << bits < least_slots)
        bits++;
    return (Table){PyMem_Calloc((size_t)1 << bits, sizeof(Slot)), bits};
}

/* The key's slot, or the free one where it belongs. The table must never fill up. */
static inline Slot *slot_of(Table table, uint32_t key)
{
    uint32_t at = key * 2654435769u >> (32 - table.bits);
    while (table.slots[at].value && table.slots[at].key != key)
        at = (at + 1) & ((1u << table.bits) - 1);
    return &table.slots[at];
}
