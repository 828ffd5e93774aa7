/* From a question to a catalogue's best conditions, as model.py defines them. Include blending.h first. */

enum { POSTINGS_AHEAD = 128 };

typedef struct {
    uint32_t owner;
    float weight;
} Posting;

typedef struct {
    const uint64_t *features, *starts;
    const Posting *entries;
    size_t feature_count, entry_count;
    RowIndex index;
} Postings;

typedef struct {
    size_t size;
    Rarities rarities;
    Postings profiles, weights;
    const Prior *priors;
    Scale scale;
    Lexicon lexicon;
    const float *baselines; /* NULL if nothing was fitted */
    Gains gains;
} Ranker;

/* Adds to the owners' sums. Leaves the rows of the features that it found, and returns how many. */
static size_t add_matches(const Postings *postings, const Weighted *asked, size_t count, size_t *rows,
                          double *restrict sums, size_t size)
{
    size_t held = 0;
    find_rows(postings->features, postings->feature_count, postings->index, asked, count, rows);
    for (size_t each = 0; each < count; each++)
        if (rows[each] != NO_ROW)
            __builtin_prefetch(postings->starts + rows[each]);
    for (size_t each = 0; each < count; each++)
        if (rows[each] != NO_ROW) {
            size_t at = postings->starts[rows[each]];
            for (size_t end = Py_MIN(postings->starts[rows[each] + 1], at + POSTINGS_AHEAD); at < end; at += 8)
                __builtin_prefetch(postings->entries + at);
        }
    for (size_t each = 0; each < count; each++) {
        if (rows[each] == NO_ROW)
            continue;
        size_t end = Py_MIN(postings->starts[rows[each] + 1], postings->entry_count);
        double weight = asked[each].weight;
        for (size_t at = postings->starts[rows[each]]; at < end; at++)
            if (postings->entries[at].owner < size)
                sums[postings->entries[at].owner] += postings->entries[at].weight * weight;
        rows[held++] = rows[each];
    }
    return held;
}

/* Leaves each condition's level by the fit alone in `sums`, which has one more item and starts as 0.
   The table must be empty, with five slots for each term. The other two need room for four. */
static void fitted_levels(const Ranker *ranker, const Corpus *text, Table *table, uint64_t *features,
                          size_t *rows, double *sums)
{
    uint32_t *clauses = (uint32_t *)(features + 2 * text->term_count);
    size_t asked = loose_features(text, 0, text->term_count, ranker->lexicon, features, clauses);
    asked = weigh_wording(features, clauses, asked, table);
    add_matches(&ranker->weights, (const Weighted *)table->slots, asked, rows, sums, ranker->size + 1);
    const float *biases = ranker->baselines, *slopes = biases + ranker->size;
    double length = sums[ranker->size], damping = sqrt(30 / (24 + length));
    for (size_t at = 0, size = ranker->size; at < size; at++)
        sums[at] = LEVELS_PER_E * (damping * (sums[at] + length * slopes[at]) + biases[at]);
}

/* As zlib's. */
static uint32_t crc_of(const uint8_t *bytes, size_t count)
{
    static uint32_t table[256];
    for (uint32_t byte = 0; !table[255]; byte++) {
        uint32_t crc = byte;
        for (int bit = 0; bit < 8; bit++)
            crc = crc >> 1 ^ (crc & 1) * 0xEDB88320;
        table[byte] = crc;
    }
    uint32_t crc = UINT32_MAX;
    while (count--)
        crc = crc >> 8 ^ table[(crc ^ *bytes++) & 255];
    return ~crc;
}

/* A counting sort by shortfall. Equals come in order of their rows, moved round by `turn`. */
static void choose_best(Standing *standings, size_t size, size_t turn, uint32_t *starts, size_t steps,
                        uint32_t *chosen, size_t count)
{
    memset(starts, 0, steps * sizeof *starts);
    for (size_t row = 0; row < size; row++)
        starts[standings[row].shortfall = Py_MIN((uint64_t)standings[row].shortfall, steps - 1)]++;
    size_t limit = 0;
    for (size_t before = 0, here; before < count; before += here)
        here = starts[limit], starts[limit++] = before;
    uint32_t *near = chosen + count, found = 0;
    for (size_t turned = 0; turned < size; turned++) {
        size_t row = near[found] = turned - turn + (turned < turn ? size : 0);
        found += standings[row].shortfall < limit;
    }
    for (size_t each = 0; each < found; each++) {
        size_t at = starts[standings[near[each]].shortfall]++;
        if (at < count)
            chosen[at] = near[each];
    }
}

/* The places and weights of the best `count` conditions, best first, in memory that the caller
   frees. It is NULL if there is none. */
static Weighted *rank(const Ranker *ranker, const Corpus *text, size_t count)
{
    size_t size = ranker->size, terms = text->term_count;
    Table table = {NULL, sizeof(Weighted), 0, 1};
    while (room_of(&table) < 5 * terms)
        table.bits++;
    size_t words = 2 * (count + room_of(&table)) + 8 * terms + 3 * size + 1 + ranker->scale.count;
    Weighted *best = PyMem_Malloc(8 * words);
    if (!best)
        return NULL;
    Weighted *vector = best + count;
    uint64_t *features = (uint64_t *)(vector + room_of(&table));
    size_t *rows = (size_t *)(features + 4 * terms);
    Standing *standings = (Standing *)(rows + 4 * terms);
    double *sums = (double *)(standings + size);
    uint32_t *chosen = (uint32_t *)(sums + size + 1), *starts = chosen + 2 * size;
    memset(standings, 0, (2 * size + 1) * 8);

    size_t asked = distinct(features, exact_features(text, 0, terms, features), vector);
    weigh_features(&ranker->rarities, vector, asked, rows);
    size_t held = add_matches(&ranker->profiles, vector, asked, rows, &standings->similarity, size);
    size_t turn = crc_of((const uint8_t *)rows, held * sizeof *rows) % size;
    to_shortfalls(&ranker->scale, ranker->priors, standings, size);
    if (ranker->baselines) {
        table.slots = memset(vector, 0, room_of(&table) * sizeof *vector);
        fitted_levels(ranker, text, &table, features, rows, sums);
        blend(sums, ranker->gains, size, standings);
    }
    choose_best(standings, size, turn, starts, ranker->scale.count, chosen, count);
    for (size_t at = 0; at < count; at++)
        best[at] = (Weighted){ranker->priors[chosen[at]].place,
                              weight_of(&ranker->scale, standings[chosen[at]].shortfall)};
    return best;
}
