/* A question's vector, as rarity.py defines it. Include features.h first. */

#include <math.h>

#define NO_ROW SIZE_MAX

typedef struct {
    uint64_t key;
    double weight;
} Weighted;

/* The features that reach the privacy floor, rising, and the rarity of each. */
typedef struct {
    const uint64_t *features;
    const float *rarities;
    size_t count;
    double of_others, pair_weight, pivot;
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

/* Each key's row among rising features, or NO_ROW. The binary searches go in step. */
static void find_rows(const uint64_t *features, size_t stored, const Weighted *vector, size_t count,
                      size_t *rows)
{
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
    find_rows(known->features, known->count, vector, count, rows);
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
