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

/* Fills in the keys, rising, and returns how many. `vector` has room for two for each term. */
static size_t distinct_features(const Corpus *text, Weighted *vector)
{
    size_t count = 0, distinct = 0;
    for (size_t at = 0; at < text->term_count; at++) {
        Keys keys[2];
        for (int found = keys_at(text, 0, at, keys); found--;)
            vector[count++].key = keys[found].feature;
    }
    qsort(vector, count, sizeof *vector, rising);
    for (size_t at = 0; at < count; at++)
        if (!distinct || vector[at].key != vector[distinct - 1].key)
            vector[distinct++] = vector[at];
    return distinct;
}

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
static void weigh_features(const Rarities *known, Weighted *vector, size_t count, size_t *rows)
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
