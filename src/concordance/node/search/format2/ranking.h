/* BM25 in two steps: a fixed number of postings make a shortlist, which is then scored in full. */

#define SATURATION 1.2f /* BM25's k1 */

typedef struct {
    float rarity;
    Py_ssize_t first, count; /* the postings to read */
    Words spellings;         /* the words that have this stem */
} Term;

/* A score above a passage, so that comparing two entries breaks ties the same way every time. */
typedef uint64_t Entry;

static inline Entry entry_of(float score, uint32_t passage)
{
    uint32_t bits;
    memcpy(&bits, &score, sizeof bits);
    return (Entry)bits << 32 | ~passage;
}

static inline float score_of(Entry entry)
{
    uint32_t bits = entry >> 32;
    float score;
    memcpy(&score, &bits, sizeof score);
    return score;
}

static inline uint32_t passage_of(Entry entry) { return ~(uint32_t)entry; }

static inline float gain(float rarity, float density)
{
    return rarity * density / (density + SATURATION);
}

/* Moves the `wanted` highest entries to the front, in no order: quickselect without branches. */
static void select_best(Entry *entries, size_t count, size_t wanted)
{
    size_t low = 0, high = count;
    while (low < wanted && wanted < high) {
        size_t middle = low + (high - low) / 2, above = low;
        Entry pivot = entries[middle];
        entries[middle] = entries[--high];
        for (size_t at = low; at < high; at++) {
            Entry entry = entries[at];
            entries[at] = entries[above];
            entries[above] = entry;
            above += entry > pivot;
        }
        entries[high++] = entries[above];
        entries[above] = pivot;
        if (above < wanted)
            low = above + 1;
        else
            high = above;
    }
}

/* Sums the terms' postings into `entries`, which has room for them all. Returns how many differ. */
static Py_ssize_t accumulate(const Index *index, const Term *terms, size_t term_count,
                             Entry *entries, size_t postings)
{
    Table places = new_table(2 * postings);
    if (!places.slots)
        return PyErr_NoMemory(), -1;
    uint32_t count = 0;
    for (const Term *term = terms; term < terms + term_count; term++) {
        const Posting *posting = index->postings + term->first;
        for (const Posting *end = posting + term->count; posting < end; posting++) {
            Slot *slot = slot_of(places, posting->passage);
            float score = gain(term->rarity, posting->density);
            if (slot->value)
                score += score_of(entries[slot->value - 1]);
            else
                *slot = (Slot){posting->passage, ++count};
            entries[slot->value - 1] = entry_of(score, posting->passage);
        }
    }
    PyMem_Free(places.slots);
    return count;
}

/* Replaces each entry's score with the whole passage's, over every term. */
static int rescore(const Index *index, const Term *terms, size_t term_count, Entry *entries,
                   size_t count)
{
    size_t spellings = 0;
    for (size_t term = 0; term < term_count; term++)
        spellings += terms[term].spellings.count;
    Table term_of = new_table(32 * spellings); /* sparse, as most words are in no term */
    uint32_t *tallies = PyMem_Calloc(term_count + 1, sizeof *tallies);
    int status = term_of.slots && tallies ? 0 : (PyErr_NoMemory(), -1);
    for (size_t term = 0; !status && term < term_count; term++)
        for (size_t at = 0; at < terms[term].spellings.count; at++) {
            uint32_t word = terms[term].spellings.at[at];
            *slot_of(term_of, word) = (Slot){word, term + 1};
        }
    for (size_t at = 0; !status && at < count; at++) {
        Words words = words_of(index, passage_of(entries[at]));
        if (!words.at)
            status = (PyErr_SetString(PyExc_ValueError, "the index is damaged"), -1);
        for (size_t word = 0; word < words.count && word < 64; word += 16)
            __builtin_prefetch(words.at + word);
    }
    for (size_t at = 0; !status && at < count; at++) {
        uint32_t passage = passage_of(entries[at]);
        Words words = words_of(index, passage);
        for (size_t word = 0; word < words.count; word++)
            tallies[slot_of(term_of, words.at[word])->value]++;
        float score = 0, length = index->passages[passage].relative_length;
        for (size_t term = 0; term < term_count; term++) {
            score += gain(terms[term].rarity, tallies[term + 1] / length);
            tallies[term + 1] = 0;
        }
        entries[at] = entry_of(score, passage);
    }
    PyMem_Free(term_of.slots);
    PyMem_Free(tallies);
    return status;
}

static int best_first(const void *left, const void *right)
{
    return (*(const Entry *)left < *(const Entry *)right) -
           (*(const Entry *)left > *(const Entry *)right);
}
