/* The first search, which intersected plain lists of passages. See journal/reference-documents.md. */

/* Finds passages about each candidate, and matches the question with them. layout.py has the files.
 *
 * A general search engine walks the lists of the question's words, which grow with the index. This
 * walks only enough of each candidate's lists to find a few hundred passages, and then reads those
 * passages' rows. Every sum is of integers, and the few other operations come in a fixed order.
 * It keeps the GIL, so threads may share the table. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

#include "../../../src/concordance/node/search/features.h"

enum {
    IN_HEADING = 128,
    FULL_COUNT = 127,
    MOST_WORDS = 32,    /* of a candidate */
    MOST_LISTS = 8,     /* its rarest words find its passages */
    MOST_WHOLE = 192,   /* passages that have all of those */
    FEW = 24,           /* passages that have only some, or one of the question's words too */
    RARE_ASKED = 3,     /* the question's words that choose among too many passages */
    MOST_LEAPS = 512,   /* in one meeting of lists */
    AHEAD = 6,          /* rows that are fetched while one is read */
    BEST = 3,
};
static const double SHARES[BEST] = {1, 0.3, 0.15}; /* that the best passages count for */
static const double MENTION = 0.5; /* how much a passage is about what is only in its body */

typedef struct {
    const uint32_t *words, *rows, *lists;
    const uint16_t *rarities;
    const int64_t *row_starts, *list_starts;
    uint32_t word_count;
    uint32_t *table; /* by number: a word's rarity if it is asked, and 16 bits up if it is named */
} Index;

typedef struct {
    const uint32_t *at, *end;
} List;

typedef struct {
    uint32_t count, numbers[MOST_WORDS]; /* those that the index has, the rarest first */
} Words;

typedef struct {
    uint32_t count, passages[MOST_WHOLE + RARE_ASKED * FEW];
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

/* Keeps the `most` rarest. */
static void insert(const Index *index, Words *words, uint32_t number, uint32_t most)
{
    uint32_t at = words->count;
    for (; at && index->rarities[words->numbers[at - 1]] < index->rarities[number]; at--)
        if (at < most)
            words->numbers[at] = words->numbers[at - 1];
    if (at < most)
        words->numbers[at] = number;
    words->count += words->count < most;
}

static List list_of(const Index *index, uint32_t number, int in_heading)
{
    const int64_t *start = index->list_starts + 2 * (size_t)number + in_heading;
    return (List){index->lists + start[0], index->lists + start[1]};
}

/* Moves to the first passage from `least` on, and says whether there is one. */
static inline int leap(List *list, uint32_t least)
{
    size_t left = list->end - list->at, step = 1, low = 0;
    if (!left || *list->at >= least)
        return left > 0;
    for (; low + step < left && list->at[low + step] < least; step *= 4)
        low += step;
    for (size_t count = Py_MIN(step, left - low); count > 1; count -= count / 2)
        low += list->at[low + count / 2] < least ? count / 2 : 0;
    list->at += low + 1;
    return list->at < list->end;
}

/* Adds the first passages that all the lists have, until `most` are found in all. */
static void meet(List *lists, uint32_t count, Found *found, uint32_t most)
{
    uint32_t least = 0;
    for (uint32_t leaps = 0; found->count < most && leaps < MOST_LEAPS;) {
        if (!leap(lists, least))
            return;
        uint32_t agreed = 1;
        for (least = *lists->at; agreed < count; agreed++) {
            if (!leap(lists + agreed, least))
                return;
            if (*lists[agreed].at > least)
                break;
        }
        if (agreed == count)
            found->passages[found->count++] = least++;
        else
            least = *lists[agreed].at, leaps++;
    }
}

static uint32_t open_lists(const Index *index, const Words *words, uint32_t count, int in_heading,
                           List *lists)
{
    for (uint32_t at = 0; at < count; at++)
        lists[at] = list_of(index, words->numbers[at], in_heading);
    return count;
}

/* Headings come before bodies, and all of its words before the two rarest, or the rarest. */
static void find(const Index *index, const Words *named, const Words *asked, Found *found)
{
    List lists[MOST_LISTS + 1];
    uint32_t all = Py_MIN(named->count, MOST_LISTS);
    found->count = 0;
    for (uint32_t count = all; count; count = Py_MIN(count - 1, 2))
        for (int in_heading = 1; in_heading >= 0; in_heading--) {
            uint32_t most = count == all ? MOST_WHOLE : found->count < FEW ? found->count + FEW : 0;
            meet(lists, open_lists(index, named, count, in_heading, lists), found, most);
        }
    for (uint32_t at = 0; found->count >= MOST_WHOLE && at < asked->count; at++) {
        uint32_t count = open_lists(index, named, all, 0, lists + 1);
        lists[0] = list_of(index, asked->numbers[at], 0);
        meet(lists, count + 1, found, found->count + FEW);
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
static int judge(const Index *index, const Words *asked, PyObject *candidate, PyObject *evidence,
                 PyObject *passages, Py_ssize_t place)
{
    const char *terms;
    const uint8_t *marks;
    Py_ssize_t count;
    Words named = {0};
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
            insert(index, &named, number, MOST_WORDS);
        }
    }
    find(index, &named, asked, &found);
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
            insert(index, &asked, number, RARE_ASKED);
        }
    }
    while (done < listed &&
           judge(index, &asked, PyList_GET_ITEM(candidates, done), evidence, passages, done))
        done++;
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
                   in[0].len / 4, in[6].buf};
    if (in[6].len != in[0].len + 4)
        PyErr_SetString(PyExc_ValueError, "the table needs four bytes for each word, and four more");
    else
        result = search_in(&index, question, candidates);
    for (int at = 0; at < 7; at++)
        PyBuffer_Release(in + at);
    return result;
}

static PyMethodDef methods[] = {{"search", search, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_search", NULL, 0, methods};

PyMODINIT_FUNC PyInit__search(void) { return PyModuleDef_Init(&definition); }
