/* A question's levels in a fitted model, as model.py defines them. Include weighing.h and wording.h first. */

enum { LEVELS_PER_E = 64, LONGEST_CLAUSE = 4 };

static inline void add_square(Table *table, uint64_t feature, double square)
{
    ((Weighted *)enter(table, feature))->weight += square;
}

/* Leaves the question's vector at the start of the table, and returns its length. The table must
   have over two slots for each feature. */
static size_t weigh_wording(const uint64_t *features, const uint32_t *clauses, size_t count, Table *table)
{
    /* By sense: the square of a feature's weight, and of its weight as if it were affirmed. */
    static const double own[] = {0, 1, 0.36, 0.72}, affirmed[] = {0, 0, 0.16, 0.09};
    for (size_t first = 0, last; first < count; first = last) {
        size_t words = 0;
        for (last = first; last < count && clauses[last] == clauses[first]; last++)
            words += !(features[last] << 2 >> (WORD_BITS + 2));
        double share = 1.0 / Py_MIN(words, LONGEST_CLAUSE);
        for (size_t at = first; at < last; at++) {
            uint64_t feature = features[at], sense = feature >> SENSE_SHIFT;
            add_square(table, feature, share * own[sense]);
            if (sense != AFFIRMED)
                add_square(table, feature ^ (sense ^ AFFIRMED) << SENSE_SHIFT, share * affirmed[sense]);
        }
    }
    Weighted *vector = (Weighted *)table->slots;
    size_t kept = 0;
    for (size_t at = 0; at < room_of(table); at++) {
        vector[kept] = vector[at];
        kept += vector[at].key != 0;
    }
    for (size_t at = 0; at < kept; at++)
        vector[at].weight = sqrt(vector[at].weight);
    return kept;
}

typedef struct {
    double fit, profile;
} Gains;

/* From the profiles' shortfalls to the whole model's, given the fit's levels. */
static void blend(const double *levels, Gains gains, size_t size, Standing *restrict standings)
{
    int64_t best = INT64_MIN;
    for (size_t at = 0; at < size; at++) {
        standings[at].level = gains.fit * levels[at] - gains.profile * standings[at].shortfall;
        best = Py_MAX(best, standings[at].level);
    }
    for (size_t at = 0; at < size; at++)
        standings[at].shortfall = best - standings[at].level;
}
