/* From profiles and a question to weights, as weighing.py defines them. Include question.h first. */

enum { MOST_PLACES = 1 << 20, TAGS = 1 << 16, HITS_AT_ONCE = 512 };

typedef struct {
    double sharpness; /* levels for a similarity of 1 */
    long long most_credit;
    const double *weights; /* by shortfall */
    size_t count;
} Scale;

/* `_PRIOR` in weighing.py. In a packed profile, its entries follow it in two arrays: their tags, and
   then the entries themselves. */
typedef struct {
    double level;
    uint32_t is_unknown, place;
} Prior;

typedef struct __attribute__((packed)) {
    uint64_t key;
    float weight;
} ProfileEntry;

static inline uint16_t tag_of(uint64_t key) { return key ^ key >> 40; }

/* A question, ready to be compared with profiles. */
typedef struct {
    uint64_t tags[TAGS / 64];
    Table table;
} Asked;

/* Returns 0 if there is no memory. */
static int prepare(Asked *asked, const Weighted *vector, size_t count)
{
    int bits = 1;
    while ((size_t)1 << bits < 3 * count)
        bits++;
    asked->table = new_table(sizeof(Weighted), bits);
    memset(asked->tags, 0, sizeof asked->tags);
    for (size_t at = 0; asked->table.slots && at < count; at++) {
        uint16_t tag = tag_of(vector[at].key);
        asked->tags[tag / 64] |= 1ull << tag % 64;
        ((Weighted *)enter(&asked->table, vector[at].key))->weight = vector[at].weight;
    }
    return asked->table.slots != NULL;
}

/* Most of a profile is not in the question, and its tags show that in a seventh of its bytes. */
static double product(const Asked *asked, const Prior *profile, size_t size)
{
    size_t count = (size - sizeof *profile) / (sizeof(uint16_t) + sizeof(ProfileEntry));
    const uint16_t *tags = (const uint16_t *)(profile + 1);
    const ProfileEntry *entries = (const ProfileEntry *)(tags + count);
    double sum = 0;
    for (size_t at = 0; at < count;) {
        uint32_t hits[HITS_AT_ONCE], found = 0;
        for (size_t end = Py_MIN(count, at + HITS_AT_ONCE); at < end; at++) {
            hits[found] = at;
            found += asked->tags[tags[at] / 64] >> tags[at] % 64 & 1;
        }
        for (uint32_t each = 0; each < found; each++) {
            const ProfileEntry *entry = entries + hits[each];
            sum += entry->weight * ((Weighted *)slot_of(&asked->table, entry->key))->weight;
        }
    }
    return sum;
}

/* A number for each candidate, which `to_shortfalls` changes in place. */
typedef union {
    double similarity;
    int64_t level, shortfall;
} Standing;

static void to_shortfalls(const Scale *scale, const Prior *priors, Standing *standings, size_t count)
{
    int64_t by_chance = 0, known = 0, best = INT64_MIN;
    for (size_t at = 0; at < count; at++) {
        double scaled = standings[at].similarity * scale->sharpness;
        standings[at].level = scaled + priors[at].level;
        by_chance += priors[at].is_unknown ? 0 : (int64_t)scaled;
        known += !priors[at].is_unknown;
    }
    /* Rounded down, even below zero. */
    int64_t mean = by_chance / (known + 1) - (by_chance % (known + 1) < 0);
    int64_t credit = Py_MIN(mean, scale->most_credit);
    for (size_t at = 0; at < count; at++) {
        standings[at].level += priors[at].is_unknown * credit;
        best = Py_MAX(best, standings[at].level);
    }
    for (size_t at = 0; at < count; at++)
        standings[at].shortfall = best - standings[at].level;
}

static inline double weight_of(const Scale *scale, uint64_t shortfall)
{
    return scale->weights[Py_MIN(shortfall, scale->count - 1)];
}
