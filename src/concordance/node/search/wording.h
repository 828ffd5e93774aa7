/* The fitted model's features, as wording.py defines them. Include features.h first. */

enum { LITTLE_SLOTS = 512, FEATURES_PER_TERM = 3 };

/* Each of these terms lies at its remainder by LITTLE_SLOTS. */
typedef struct {
    uint32_t skipped[LITTLE_SLOTS], joiners[LITTLE_SLOTS];
} LittleWords;

/* Writes a text's features, some more than once, and returns how many. */
static size_t loose_features(const Corpus *text, size_t start, size_t end, const LittleWords *little,
                             uint64_t *features)
{
    /* By `Context`: affirmed, past or denied, or 0 for what is not about the patient. */
    static const uint64_t senses[CONTEXTS] = {1, 1, 2, 0, 0, 3};
    size_t count = 0;
    uint64_t before = 0;
    for (size_t at = start; at < end; at++) {
        uint32_t term = text->terms[at];
        uint8_t marks = text->marks[at];
        uint64_t sense = senses[Py_MAX(from_earlier(marks), from_later(marks))];
        int parts = !sense || little->joiners[term % LITTLE_SLOTS] == term;
        if (parts || marks & BREAK)
            before = 0;
        if (parts || little->skipped[term % LITTLE_SLOTS] == term)
            continue;
        uint64_t word = sense << 32 | term;
        features[count++] = term;
        features[count++] = word;
        if (before >> 32 == sense)
            features[count++] =
                (Py_MIN(before, word) * 0x9E3779B97F4A7C15u + Py_MAX(before, word)) >> 2 | 1ull << 62;
        before = word;
    }
    return count;
}
