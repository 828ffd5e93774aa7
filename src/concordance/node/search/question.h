/* A question's vector, as rarity.py defines it. Include features.h first. */

#include <math.h>

#define NO_ROW SIZE_MAX

typedef struct {
    uint64_t key;
    double weight;
} Weighted;

/* Finds a feature's row in about one read of memory, where a binary search waits for ten. A slot is 0,
   or has the row plus 1 in its low `bits`, under more bits of the hash. With no slots, it is not used. */
typedef struct {
    uint32_t *slots;
    int bits;
} RowIndex;

/* The features that reach the privacy floor, rising, and the rarity of each. */
typedef struct {
    const uint64_t *features;
    const float *rarities;
    size_t count;
    double of_others, pair_weight, pivot;
    RowIndex index;
} Rarities;

/* A merge sort that never branches on a key. `qsort` took a third of a long question's time.
   Returns whichever of the two arrays holds the result. */
static uint64_t *sorted(uint64_t *keys, uint64_t *spare, size_t count)
{
    for (size_t width = 1; width < count; width *= 2) {
        for (size_t out = 0; out < count;) {
            size_t left = out, middle = Py_MIN(left + width, count);
            size_t right = middle, end = Py_MIN(middle + width, count);
            while (left < middle && right < end) {
                size_t takes_right = keys[right] < keys[left];
                spare[out++] = Py_MIN(keys[right], keys[left]);
                right += takes_right, left += !takes_right;
            }
            for (size_t rest = left < middle ? left : right; out < end;)
                spare[out++] = keys[rest++];
        }
        uint64_t *merged = spare;
        spare = keys, keys = merged;
    }
    return keys;
}

/* Fills in the vector's keys, rising, and returns how many. `features` has room for twice `count`. */
static size_t distinct(uint64_t *features, size_t count, Weighted *vector)
{
    size_t kept = 0;
    features = sorted(features, features + count, count);
    for (size_t at = 0; at < count; at++)
        if (!at || features[at] != features[at - 1])
            vector[kept++] = (Weighted){features[at], 1};
    return kept;
}

/* Of a text with so many of a model's features, as a multiple of a usual question's. */
static inline float length_of(size_t features) { return Py_MAX(features, 10) / 30.f; }

/* Its slots are NULL if there is no memory. */
static inline RowIndex index_of(const uint64_t *features, size_t stored)
{
    int bits = 1;
    while ((size_t)1 << bits < 2 * stored)
        bits++;
    uint32_t *slots = bits < 32 ? PyMem_RawCalloc((size_t)1 << bits, sizeof *slots) : NULL;
    for (size_t row = 0, mask = ((size_t)1 << bits) - 1; slots && row < stored; row++) {
        size_t hash = hash_of(features[row]), at = hash >> (64 - bits);
        while (slots[at])
            at = (at + 1) & mask;
        slots[at] = (hash & ~mask) | (row + 1);
    }
    return (RowIndex){slots, bits};
}

static inline size_t row_in(RowIndex index, const uint64_t *features, uint64_t key, int is_a_guess)
{
    uint32_t mask = (1u << index.bits) - 1, slot;
    for (size_t hash = hash_of(key), at = hash >> (64 - index.bits); (slot = index.slots[at & mask]); at++)
        if (!((slot ^ (uint32_t)hash) & ~mask) && (is_a_guess || features[(slot & mask) - 1] == key))
            return (slot & mask) - 1;
    return NO_ROW;
}

/* Each key's row among rising features, or NO_ROW. The searches go in step. */
static void find_rows(const uint64_t *features, size_t stored, RowIndex index, const Weighted *vector,
                      size_t count, size_t *rows)
{
    if (index.slots) {
        for (size_t at = 0; at < count; at++)
            __builtin_prefetch(index.slots + (hash_of(vector[at].key) >> (64 - index.bits)));
        for (size_t at = 0; at < count; at++)
            if ((rows[at] = row_in(index, features, vector[at].key, 1)) != NO_ROW)
                __builtin_prefetch(features + rows[at]);
        for (size_t at = 0; at < count; at++)
            if (rows[at] != NO_ROW && features[rows[at]] != vector[at].key)
                rows[at] = row_in(index, features, vector[at].key, 0);
        return;
    }
    memset(rows, 0, count * sizeof *rows);
    for (size_t left = stored; left > 1; left -= left / 2)
        for (size_t at = 0; at < count; at++)
            rows[at] += left / 2 * (features[rows[at] + left / 2] <= vector[at].key);
    for (size_t at = 0; at < count; at++)
        if (!stored || features[rows[at]] != vector[at].key)
            rows[at] = NO_ROW;
}

/* A rarity is a whole number of 4,096ths under 32, so no square has a bit below 2^-90, and their
   sum in 128 bits is exact. The length therefore equals that of `length` in arithmetic.py. */
static inline void weigh_features(const Rarities *known, Weighted *vector, size_t count, size_t *rows)
{
    unsigned __int128 squares = 0;
    find_rows(known->features, known->count, known->index, vector, count, rows);
    for (size_t at = 0; at < count; at++) {
        double rarity = rows[at] == NO_ROW ? known->of_others : known->rarities[rows[at]];
        double weight = vector[at].weight = rarity * (vector[at].key >> 32 ? known->pair_weight : 1);
        if (rows[at] != NO_ROW)
            squares += (unsigned __int128)(weight * weight * 0x1p90);
    }
    double factor = 1 / sqrt((double)squares * 0x1p-90 + known->pivot);
    for (size_t at = 0; at < count; at++)
        vector[at].weight *= factor;
}
