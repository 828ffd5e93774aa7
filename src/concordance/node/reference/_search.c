/* Finds passages about each candidate, and matches the question with them. layout.py has the files.
 *
 * A general search engine walks the lists of the question's words, which grow with the index. This
 * reads the start of one or two lists for each candidate, and then the rows of the passages that it
 * chose there. It never leaps from list to list, since each leap would wait for memory. Every sum is
 * of integers, and the few other operations come in a fixed order.
 * It keeps the GIL, so threads may share the table. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

#include "../search/features.h"

enum {
    IN_HEADING = 128,
    FULL_COUNT = 127,
    NEAR = 3,
    MOST_WORDS = 32,  /* of a candidate */
    MOST_READ = 8192, /* items of one list, and of the question's lists together */
    MOST_WHOLE = 128, /* passages that seem to have all of a candidate's words */
    MOST_ASKED = 32,  /* further ones, which also have a rare word of the question */
    FEW = 12,         /* passages of each kind that have only some of its words */
    AHEAD = 8,        /* rows that are fetched while one is read */
    BEST = 3,
};
static const double SHARES[BEST] = {1, 0.3, 0.15}; /* that the best passages count for */
static const double MENTION = 0.5; /* how much a passage is about what is only in its body */

typedef struct {
    uint32_t passage, near;
} Item;

typedef struct {
    const uint32_t *words, *rows;
    const Item *lists;
    const uint16_t *rarities;
    const int64_t *row_starts, *list_starts;
    uint32_t word_count, passage_count;
    uint32_t *table; /* by number: a word's rarity if it is asked, and 16 bits up if it is named */
    uint8_t *marked; /* a bit for each passage that has a rare word of the question */
} Index;

typedef struct {
    uint32_t count, numbers[MOST_WORDS]; /* the rarest first */
} Words;

typedef struct {
    uint32_t count, whole, asked, passages[MOST_WHOLE + MOST_ASKED + 8 * FEW];
} Found;

/* The number of a text's word, or the count of words if the index lacks it. */
static uint32_t number_of(const Index *index, const char *terms, const uint8_t *marks, size_t at)
{
    uint32_t word, low = 0, count = index->word_count;
    memcpy(&word, terms + 4 * at, 4);
    if (from_earlier(marks[at]) == NEGATED || from_later(marks[at]) == NEGATED)
        word ^= NEGATION;
    for (; count > 1; count -= count / 2)
        low += index->words[low + count / 2] <= word ? count / 2 : 0;
    return count && index->words[low] == word ? low : index->word_count;
}

/* Keeps the rarest, if there are too many. */
static void insert(const Index *index, Words *words, uint32_t number)
{
    uint32_t at = words->count;
    for (; at && index->rarities[words->numbers[at - 1]] < index->rarities[number]; at--)
        if (at < MOST_WORDS)
            words->numbers[at] = words->numbers[at - 1];
    if (at < MOST_WORDS)
        words->numbers[at] = number;
    words->count += words->count < MOST_WORDS;
}

static inline uint32_t bit_of(const Index *index, uint32_t number)
{
    return 1u << index->words[number] % 32;
}

/* Marks the passages of the rarest words, or clears those marks. They are so few that chance alone
 * does not fill a candidate's room for them. */
static void mark(const Index *index, const Words *asked, int is_set)
{
    int64_t left = Py_MIN(FEW + index->passage_count / (MOST_READ / MOST_ASKED), MOST_READ);
    for (uint32_t at = 0; at < asked->count; at++) {
        const int64_t *start = index->list_starts + 2 * (size_t)asked->numbers[at];
        if ((left -= start[2] - start[0]) < 0)
            return;
        for (const Item *item = index->lists + start[0]; item < index->lists + start[2]; item++) {
            uint8_t *byte = index->marked + item->passage / 8;
            *byte = is_set ? *byte | 1 << item->passage % 8 : 0;
        }
    }
}

/* Takes passages from a list: those with `all` the bits, a few with just `some`, and a few more. */
static void take(const Index *index, size_t list, uint32_t all, uint32_t some, Found *found)
{
    const Item *item = index->lists + index->list_starts[list];
    const Item *end = item + Py_MIN(index->list_starts[list + 1] - index->list_starts[list], MOST_READ);
    uint32_t partial[2][FEW], counts[2] = {0};
    for (uint32_t least = 0; item < end && found->whole < MOST_WHOLE; item++) {
        if ((item->near & least) != least)
            continue;
        int kind = (item->near & some) != some;
        if ((item->near & all) == all)
            found->passages[found->count++] = item->passage, found->whole++;
        else if (counts[kind] < FEW) {
            partial[kind][counts[kind]++] = item->passage;
            least = counts[0] == FEW ? all : counts[1] == FEW ? some & all : 0;
        }
    }
    for (; item < end; item++)
        if (index->marked[item->passage / 8] >> item->passage % 8 & ((item->near & all) == all)) {
            if (found->asked == MOST_ASKED)
                break;
            found->passages[found->count++] = item->passage, found->asked++;
        }
    for (int kind = 0; kind < 2 && found->whole < FEW; kind++)
        for (uint32_t at = 0; at < counts[kind]; at++)
            found->passages[found->count++] = partial[kind][at];
}

/* From the lists of its rarest word, and of the next if that gives few. `spelt` is its words in
 * their order. A heading must have them all, and a body those that are near in the candidate. */
static void find(const Index *index, const Words *named, const uint32_t *spelt, Found *found)
{
    found->count = found->whole = found->asked = 0;
    for (uint32_t turn = 0; turn < Py_MIN(named->count, 2) && found->whole < FEW; turn++) {
        uint32_t number = named->numbers[turn], place = 0, all = 0, near = 0;
        uint32_t other = bit_of(index, named->numbers[named->count > 1 && !turn]);
        while (spelt[place] != number)
            place++;
        for (uint32_t at = 0; at < named->count; at++) {
            all |= bit_of(index, spelt[at]);
            near |= at + NEAR >= place && at <= place + NEAR ? bit_of(index, spelt[at]) : 0;
        }
        take(index, 2 * (size_t)number + 1, all, other, found);
        take(index, 2 * (size_t)number, near, other, found);
    }
}

/* The question's BM25 score for the passage, times how much that is about the candidate. */
static inline double match(const Index *index, uint32_t passage, double named)
{
    const uint32_t *entry = index->rows + index->row_starts[passage], *table = index->table;
    const uint32_t *end = index->rows + index->row_starts[passage + 1];
    uint64_t score = 0, heading = 0, covered = 0;
    for (; entry < end && *entry & IN_HEADING; entry++) {
        uint32_t both = table[*entry >> 8];
        score += (both & 0xFFFF) * (*entry & FULL_COUNT), covered += both >> 16;
        heading += index->rarities[*entry >> 8];
    }
    double as_heading = heading ? covered / named * covered / heading : 0;
    for (; entry < end; entry++) {
        uint32_t both = table[*entry >> 8];
        score += (both & 0xFFFF) * (*entry & FULL_COUNT), covered += both >> 16;
    }
    double share = covered / named, as_mention = MENTION * share * share;
    return score * Py_MAX(as_heading, as_mention);
}

static double weigh(const Index *index, const Found *found, double named, long *best_passage)
{
    double best[BEST] = {0};
    long passages[BEST] = {-1, -1, -1};
    for (uint32_t at = 0; at < found->count; at++)
        __builtin_prefetch(index->row_starts + found->passages[at]);
    for (uint32_t at = 0, fetched = 0; at < found->count; at++) {
        for (; fetched < Py_MIN(at + AHEAD, found->count); fetched++) {
            const uint32_t *row = index->rows + index->row_starts[found->passages[fetched]];
            __builtin_prefetch(row), __builtin_prefetch(row + 16), __builtin_prefetch(row + 32);
        }
        long passage = found->passages[at];
        double value = match(index, passage, named);
        if (value <= best[BEST - 1] || passage == passages[0] || passage == passages[1])
            continue;
        int place = BEST - 1;
        for (; place && best[place - 1] < value; place--)
            best[place] = best[place - 1], passages[place] = passages[place - 1];
        best[place] = value, passages[place] = passage;
    }
    *best_passage = passages[0];
    return SHARES[0] * best[0] + SHARES[1] * best[1] + SHARES[2] * best[2];
}

static int text_in(PyObject *pair, const char **terms, const uint8_t **marks, Py_ssize_t *count)
{
    Py_ssize_t bytes;
    if (!PyTuple_Check(pair) || !PyArg_ParseTuple(pair, "y#y#", terms, &bytes, marks, count) ||
        bytes != 4 * *count) {
        PyErr_SetString(PyExc_ValueError, "a text is its terms and their marks");
        return 0;
    }
    return 1;
}

/* Puts the candidate's evidence and its best passage at `place` in the two lists. */
static int judge(const Index *index, PyObject *candidate, PyObject *evidence, PyObject *passages,
                 Py_ssize_t place)
{
    const char *terms;
    const uint8_t *marks;
    Py_ssize_t count;
    Words named = {0};
    uint32_t spelt[MOST_WORDS];
    Found found;
    uint64_t rarity = 0;
    long passage;
    if (!text_in(candidate, &terms, &marks, &count))
        return 0;
    for (Py_ssize_t at = 0; at < count && named.count < MOST_WORDS; at++) {
        uint32_t number = number_of(index, terms, marks, at);
        if (number < index->word_count && index->table[number] >> 16)
            continue;
        rarity += index->rarities[number];
        if (number < index->word_count) {
            index->table[number] |= (uint32_t)index->rarities[number] << 16;
            spelt[named.count] = number;
            insert(index, &named, number);
        }
    }
    find(index, &named, spelt, &found);
    double weight = weigh(index, &found, rarity, &passage);
    for (uint32_t at = 0; at < named.count; at++)
        index->table[named.numbers[at]] &= 0xFFFF;
    PyList_SET_ITEM(evidence, place, PyFloat_FromDouble(weight));
    PyList_SET_ITEM(passages, place, PyLong_FromLong(passage));
    return !PyErr_Occurred();
}

static PyObject *search_in(const Index *index, PyObject *question, PyObject *candidates)
{
    const char *terms;
    const uint8_t *marks;
    Py_ssize_t count, listed = PyList_GET_SIZE(candidates), done = 0;
    Words asked = {0};
    /* Making a list may run other threads, so these come before the table is in use. */
    PyObject *evidence = PyList_New(listed), *passages = PyList_New(listed);
    if (!evidence || !passages || !text_in(question, &terms, &marks, &count))
        return Py_XDECREF(evidence), Py_XDECREF(passages), NULL;
    for (Py_ssize_t at = 0; at < count; at++) {
        uint32_t number = number_of(index, terms, marks, at);
        if (number < index->word_count && !index->table[number]) {
            index->table[number] = index->rarities[number];
            insert(index, &asked, number);
        }
    }
    mark(index, &asked, 1);
    while (done < listed &&
           judge(index, PyList_GET_ITEM(candidates, done), evidence, passages, done))
        done++;
    mark(index, &asked, 0);
    for (Py_ssize_t at = 0; at < count; at++)
        index->table[number_of(index, terms, marks, at)] = 0;
    if (done < listed)
        return Py_DECREF(evidence), Py_DECREF(passages), NULL;
    return Py_BuildValue("NN", evidence, passages);
}

/* The arrays must be those that indexing.py wrote, which their digest shows. */
static PyObject *search(PyObject *module, PyObject *arguments)
{
    Py_buffer in[7];
    PyObject *question, *candidates, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "(y*y*y*y*y*y*)w*OO!", in, in + 1, in + 2, in + 3, in + 4,
                          in + 5, in + 6, &question, &PyList_Type, &candidates))
        return NULL;
    Index index = {in[0].buf, in[2].buf, in[4].buf, in[1].buf, in[3].buf, in[5].buf,
                   in[0].len / 4, in[3].len / 8 - 1, in[6].buf,
                   (uint8_t *)in[6].buf + in[0].len + 4};
    if (in[6].len != in[0].len + 4 + index.passage_count / 8 + 1)
        PyErr_SetString(PyExc_ValueError, "the table has the wrong size");
    else
        result = search_in(&index, question, candidates);
    for (int at = 0; at < 7; at++)
        PyBuffer_Release(in + at);
    return result;
}

static PyMethodDef methods[] = {{"search", search, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_search", NULL, 0, methods};

PyMODINIT_FUNC PyInit__search(void) { return PyModuleDef_Init(&definition); }
