/* A question's chances in a frozen model, as model.py defines them. Include phrases.h first. */

#include <math.h>

enum { PER_BIT = 128, WHOLE = 256, LEAST_LOG = -64 * PER_BIT };
enum { KNOWN_WORD = 4, NEW_WORD = 8 }; /* beside the sense, in a key's last bits */
enum { ANY_WORD = 12 };                /* with no sense */
enum { LONGEST_SHARE = 8 };

typedef struct {
    uint32_t row;
    int32_t times;
} Use;

typedef struct {
    uint16_t place;
    int16_t weight;
} Posting;

/* model.py has checked that every start, row and place is in range. */
typedef struct {
    Lexicon lexicon;
    const uint64_t *keys;
    size_t key_count;
    const uint32_t *use_starts;
    const Use *uses;
    const uint32_t *row_starts;
    const Posting *postings;
    const int32_t *biases;
    size_t size;
    const int32_t *gains;
    size_t gain_count;
} Model;

static uint64_t powers[PER_BIT]; /* 2^40 times 2^(-at / PER_BIT) */

/* IEEE 754 fixes the last bit of a square root and of a product. */
static void fill_powers(void)
{
    double step = 0.5, power = 0x1p40;
    for (int parts = 1; parts < PER_BIT; parts *= 2)
        step = sqrt(step);
    for (int at = 0; at < PER_BIT; at++, power *= step)
        powers[at] = power;
}

/* A key, or later a row, and how many times it counts. */
typedef struct {
    uint64_t key;
    int64_t times;
} Counted;

static int by_key(const void *one, const void *other)
{
    const Counted *first = one, *second = other;
    return first->key != second->key ? (first->key > second->key ? 1 : -1)
                                     : (first->times < second->times) - (first->times > second->times);
}

static inline size_t place_of(const Model *model, uint64_t key)
{
    size_t low = 0;
    for (size_t left = model->key_count; left > 1; left -= left / 2)
        low += model->keys[low + left / 2] <= key ? left / 2 : 0;
    return model->key_count && model->keys[low] == key ? low : SIZE_MAX;
}

/* The places of the question's keys that the model has, each once, with its largest share. */
static size_t known_keys(const Model *model, const Phrase *phrases, size_t count, const uint32_t *words,
                         Counted *found)
{
    static const int shares[LONGEST_SHARE + 1] = {0, 256, 181, 148, 128, 114, 105, 97, 91}; /* WHOLE / root */
    size_t length = 0, kept = 0;
    for (const Phrase *phrase = phrases; phrase < phrases + count; words += phrase++->length) {
        size_t at = place_of(model, phrase->key | phrase->sense);
        uint64_t kind = (at == SIZE_MAX ? NEW_WORD : KNOWN_WORD) | phrase->sense;
        if (at != SIZE_MAX)
            found[length++] = (Counted){at, WHOLE};
        for (size_t word = 0; word < phrase->length; word++) {
            if ((at = place_of(model, key_of(words[word]) | kind)) != SIZE_MAX)
                found[length++] = (Counted){at, shares[Py_MIN(phrase->length, LONGEST_SHARE)]};
            if ((at = place_of(model, key_of(words[word]) | ANY_WORD)) != SIZE_MAX)
                found[length++] = (Counted){at, WHOLE};
        }
    }
    qsort(found, length, sizeof *found, by_key);
    for (size_t at = 0; at < length; at++)
        if (!at || found[at].key != found[kept - 1].key)
            found[kept++] = found[at];
    return kept;
}

/* Adds each row once, however many keys use it. It returns 0 if there is no memory. */
static int add_rows(const Model *model, const Counted *keys, size_t count, int64_t *restrict sums)
{
    size_t length = 0;
    for (size_t at = 0; at < count; at++)
        length += model->use_starts[keys[at].key + 1] - model->use_starts[keys[at].key];
    Counted *rows = PyMem_New(Counted, length + 1), *row = rows;
    if (!rows)
        return 0;
    for (size_t at = 0; at < count; at++)
        for (size_t use = model->use_starts[keys[at].key]; use < model->use_starts[keys[at].key + 1]; use++)
            *row++ = (Counted){model->uses[use].row, keys[at].times * model->uses[use].times / WHOLE};
    qsort(rows, length, sizeof *rows, by_key);
    int64_t times = 0;
    for (size_t at = 0; at < length; at++) {
        times += rows[at].times;
        if (at + 1 < length && rows[at + 1].key == rows[at].key)
            continue;
        const Posting *last = model->postings + model->row_starts[rows[at].key + 1];
        for (const Posting *each = model->postings + model->row_starts[rows[at].key]; each < last; each++)
            sums[each->place] += times * each->weight;
        times = 0;
    }
    return PyMem_Free(rows), 1;
}

/* From scores to the logarithms of chances that add up to 1 or a little less. */
static void normalise(const int64_t *scores, size_t size, int32_t *logs)
{
    int64_t best = INT64_MIN, shift = 0;
    uint64_t total = 0;
    for (size_t at = 0; at < size; at++)
        best = Py_MAX(best, scores[at]);
    for (size_t at = 0; at < size; at++) {
        uint32_t shortfall = Py_MIN(best - scores[at], -LEAST_LOG - 1);
        total += powers[shortfall % PER_BIT] >> shortfall / PER_BIT;
        logs[at] = shortfall;
    }
    for (; total > powers[0]; total >>= 1)
        shift += PER_BIT;
    for (int at = 1; at < PER_BIT && powers[at] >= total; at++)
        shift--;
    for (size_t at = 0; at < size; at++)
        logs[at] = Py_MAX(-logs[at] - shift, LEAST_LOG);
}

/* It returns 0 if there is no memory. */
static int score(const Model *model, const uint32_t *terms, const uint8_t *marks, size_t length, int32_t *logs)
{
    int64_t *sums = PyMem_Calloc(8 * model->size + length * (sizeof(Phrase) + 3 * sizeof(Counted) + 4), 1);
    if (!sums)
        return 0;
    Phrase *phrases = (Phrase *)(sums + model->size);
    Counted *keys = (Counted *)(phrases + length);
    uint32_t *words = (uint32_t *)(keys + 3 * length);
    size_t count = phrases_of(terms, marks, length, model->lexicon, phrases, words), affirmed = 0;
    for (size_t at = 0; at < count; at++)
        affirmed += phrases[at].sense == AFFIRMED;
    int is_done = add_rows(model, keys, known_keys(model, phrases, count, words, keys), sums);
    int64_t gain = model->gains[Py_MIN(affirmed, model->gain_count - 1)];
    for (size_t at = 0; at < model->size; at++)
        sums[at] = model->biases[at] + sums[at] * gain / (WHOLE * WHOLE);
    normalise(sums, model->size, logs);
    return PyMem_Free(sums), is_done;
}
