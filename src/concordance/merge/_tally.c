/* A live question, before and after the cutoffs. _tally.pyi describes each function. */
#include "replies.h"

typedef struct {
    PyObject *replies;
    const uint16_t *seats, *ramps;
    size_t rows, candidates, ramp_stride;
} Heard;

static PyObject *reply_in(const Heard *heard, size_t row) {
    return PyTuple_GET_ITEM(heard->replies, heard->seats[row]);
}

static const uint16_t *ramp_in(const Heard *heard, size_t row) {
    return heard->ramps + heard->seats[row] * heard->ramp_stride;
}

/* Lists the rows that have no reply. A total is twice the votes, plus 1 if any reply names it. */
static bool add_up(const Heard *heard, int32_t *totals, PyObject *gone) {
    for (size_t row = 0; row < heard->rows; row++) {
        if (heard->seats[row] >= PyTuple_GET_SIZE(heard->replies)) return false;
        PyObject *reply = reply_in(heard, row);
        if (reply == Py_None) {
            PyObject *number = PyLong_FromSize_t(row);
            bool is_listed = number && PyList_Append(gone, number) == 0;
            Py_XDECREF(number);
            if (is_listed) continue;
        }
        if (!is_reply(reply)) return false;
        const uint8_t *at = contents(reply), *end = at + PyBytes_GET_SIZE(reply);
        const uint16_t *ramp = ramp_in(heard, row);
        for (; at < end; at += ENTRY_BYTES) {
            if (read16(at) >= heard->candidates) return false;
            totals[read16(at)] = (totals[read16(at)] + 2 * ramp[at[2]]) | 1;
        }
    }
    return true;
}

/* `columns` has each place's, or `count` for one that is passed over. */
static void fill_rows(const Heard *heard, const int32_t *columns, size_t count, uint8_t *levels,
                      uint16_t *votes) {
    for (size_t row = 0; row < heard->rows; row++, levels += count, votes += count) {
        PyObject *reply = reply_in(heard, row);
        uint8_t named[count + 1];
        memset(named, UNNAMED, count);
        for (Py_ssize_t at = 0; reply != Py_None && at < Py_SIZE(reply); at += ENTRY_BYTES)
            named[columns[read16(contents(reply) + at)]] = contents(reply)[at + 2];
        memcpy(levels, named, count);
        const uint16_t *ramp = ramp_in(heard, row);
        for (size_t y = 0; y < count; y++) votes[y] = reply == Py_None ? UNIT : ramp[named[y]];
    }
}

static PyObject *tabulated(const Heard *heard, int32_t *totals, int cutoff, PyObject *gone) {
    int32_t least = Py_MAX(2 * (cutoff - UNIT * PyList_GET_SIZE(gone)), 1);
    totals[heard->candidates] = INT32_MAX;
    size_t count = 0;
    for (size_t place = 0; place <= heard->candidates; place++) count += totals[place] >= least;
    PyObject *places = PyBytes_FromStringAndSize(NULL, count * sizeof(uint16_t));
    PyObject *levels = places ? PyBytes_FromStringAndSize(NULL, heard->rows * count) : NULL;
    PyObject *votes = levels ? PyBytes_FromStringAndSize(NULL, heard->rows * count * 2) : NULL;
    PyObject *result = NULL;
    if (votes) {
        for (size_t place = 0, column = 0; place <= heard->candidates; place++) {
            bool counts = totals[place] >= least;
            if (counts) ((uint16_t *)contents(places))[column] = place;
            totals[place] = counts ? column++ : count;
        }
        fill_rows(heard, totals, count, contents(levels), (uint16_t *)contents(votes));
        result = PyTuple_Pack(4, places, levels, votes, gone);
    }
    Py_XDECREF(places), Py_XDECREF(levels), Py_XDECREF(votes);
    return result;
}

static PyObject *tally(PyObject *module, PyObject *args) {
    Heard heard;
    Py_ssize_t seats_size, ramp_size, candidates;
    int cutoff;
    if (!PyArg_ParseTuple(args, "O!y#y#ni", &PyTuple_Type, &heard.replies, &heard.seats, &seats_size,
                          &heard.ramps, &ramp_size, &candidates, &cutoff))
        return NULL;
    Py_ssize_t one_ramp = (UNNAMED + 1) * sizeof(uint16_t);
    Py_ssize_t ramps = ramp_size > one_ramp ? PyTuple_GET_SIZE(heard.replies) : 1;
    heard.ramp_stride = ramps > 1 ? UNNAMED + 1 : 0;
    if (ramp_size != ramps * one_ramp || candidates < 0 || candidates >= PLACES)
        return refuse("the ramp or the candidates are out of range");
    heard.rows = seats_size / sizeof(uint16_t), heard.candidates = candidates;
    int32_t *totals = PyMem_Calloc(candidates + 1, sizeof(int32_t));
    PyObject *gone = totals ? PyList_New(0) : PyErr_NoMemory(), *result = NULL;
    if (gone)
        result = add_up(&heard, totals, gone) ? tabulated(&heard, totals, cutoff, gone)
                                              : refuse("not replies to these candidates");
    Py_XDECREF(gone);
    PyMem_Free(totals);
    return result;
}

/* The sum of one column's chances, without its `liars` highest. */
static uint64_t assured(const uint8_t *column, size_t rows, size_t stride, unsigned liars) {
    uint16_t counts[UNNAMED + 1] = {0};
    uint64_t total = 0;
    unsigned first = UNNAMED;
    for (size_t row = 0; row < rows; row++, column += stride)
        counts[*column]++, total += chances[*column], first = Py_MIN(first, *column);
    for (unsigned level = first; liars && level < FULL_REACH; level++) {
        unsigned dropped = Py_MIN(liars, counts[level]);
        total -= (uint64_t)dropped * chances[level], liars -= dropped;
    }
    return total;
}

/* A key sorts by being a precaution, then by falling assured support, and then by place. */
static const uint64_t PRECAUTION = 1ull << 63, MOST_ASSURED = (1ull << 47) - 1;

static int by_key(const void *first, const void *second) {
    return (*(uint64_t *)first > *(uint64_t *)second) - (*(uint64_t *)first < *(uint64_t *)second);
}

static PyObject *listed(const uint64_t *keys, size_t count) {
    PyObject *kept = PyList_New(count), *precautions = kept ? PyFrozenSet_New(NULL) : NULL;
    for (size_t i = 0; precautions && i < count; i++) {
        unsigned long long support = ~keys[i] >> 16 & MOST_ASSURED;
        PyObject *pair = Py_BuildValue("(iK)", (int)(keys[i] % PLACES), support);
        if (pair) PyList_SET_ITEM(kept, i, pair);
        if (!pair || (keys[i] >= PRECAUTION && PySet_Add(precautions, PyTuple_GET_ITEM(pair, 0)) < 0))
            Py_CLEAR(precautions);
    }
    PyObject *both = precautions ? PyTuple_Pack(2, kept, precautions) : NULL;
    Py_XDECREF(kept), Py_XDECREF(precautions);
    return both;
}

static PyObject *ranked(PyObject *module, PyObject *args) {
    const uint16_t *places;
    const uint8_t *levels, *kept, *firm;
    Py_ssize_t places_size, levels_size, count, firm_size;
    unsigned liars;
    if (!PyArg_ParseTuple(args, "y#y#y#y#I", &places, &places_size, &levels, &levels_size, &kept,
                          &count, &firm, &firm_size, &liars))
        return NULL;
    if (!count || places_size != 2 * count || firm_size != count || levels_size % count)
        return refuse("the columns don't match");
    size_t others = count - 1, size = 0, rows = levels_size / count;
    size_t tried = kept[others] ? places[others] : others;
    uint64_t *keys = PyMem_Malloc(tried * sizeof(uint64_t));
    if (!keys) return PyErr_NoMemory();
    for (size_t i = 0, next = 0; i < tried; i++) {
        size_t place = kept[others] ? i : places[i];
        size_t y = next < others && places[next] == place ? next++ : others;
        if (!kept[y]) continue;
        uint64_t support = y == others ? 0 : assured(levels + y, rows, count, liars);
        keys[size++] = (firm[y] ? 0 : PRECAUTION) | (MOST_ASSURED - support) << 16 | place;
    }
    qsort(keys, size, sizeof(uint64_t), by_key);
    PyObject *result = listed(keys, size);
    PyMem_Free(keys);
    return result;
}

static PyObject *unexcluded(PyObject *module, PyObject *args) {
    Heard heard = {0};
    PyObject *kept;
    const uint16_t *places;
    Py_ssize_t seats_size, ramp_size, candidates, places_size;
    if (!PyArg_ParseTuple(args, "O!y#y#ny#O!", &PyTuple_Type, &heard.replies, &heard.seats, &seats_size,
                          &heard.ramps, &ramp_size, &candidates, &places, &places_size, &PyList_Type,
                          &kept))
        return NULL;
    if (ramp_size != (UNNAMED + 1) * sizeof(uint16_t) || candidates < 0 || candidates >= PLACES)
        return refuse("the ramp or the candidates are out of range");
    heard.rows = seats_size / sizeof(uint16_t), heard.candidates = candidates;
    int32_t *totals = PyMem_Calloc(candidates + 1, sizeof(int32_t) + sizeof(bool));
    if (!totals) return PyErr_NoMemory();
    bool *is_left = (bool *)(totals + candidates + 1);
    PyObject *gone = PyList_New(0);
    bool is_sound = gone && add_up(&heard, totals, gone);
    for (size_t i = 0; is_sound && i < places_size / sizeof(uint16_t); i++)
        if ((is_sound = places[i] < candidates)) is_left[places[i]] = true;
    for (Py_ssize_t i = 0; is_sound && i < PyList_GET_SIZE(kept); i++) {
        PyObject *pair = PyList_GET_ITEM(kept, i);
        bool is_pair = PyTuple_Check(pair) && PyTuple_GET_SIZE(pair) == 2;
        long place = is_pair ? PyLong_AsLong(PyTuple_GET_ITEM(pair, 0)) : -1;
        if ((is_sound = 0 <= place && place < candidates)) is_left[place] = false;
    }
    PyObject *found = is_sound ? PyList_New(0) : refuse("not replies and places of these candidates");
    for (int is_backed = 1; is_backed >= 0; is_backed--)
        for (Py_ssize_t place = 0; found && place < candidates; place++) {
            if (!is_left[place] || (totals[place] >= 2 * UNIT) != is_backed) continue;
            PyObject *number = PyLong_FromSsize_t(place);
            PyObject *pair = number ? PyTuple_Pack(2, number, is_backed ? Py_True : Py_False) : NULL;
            if (!pair || PyList_Append(found, pair) < 0) Py_CLEAR(found);
            Py_XDECREF(number), Py_XDECREF(pair);
        }
    Py_XDECREF(gone);
    PyMem_Free(totals);
    return found;
}

static PyMethodDef methods[] = {
    {"unexcluded", unexcluded, METH_VARARGS, NULL},
    {"tally", tally, METH_VARARGS, NULL},
    {"ranked", ranked, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tally", NULL, 0, methods};

PyMODINIT_FUNC PyInit__tally(void) {
    fill_chances();
    return PyModule_Create(&definition);
}
