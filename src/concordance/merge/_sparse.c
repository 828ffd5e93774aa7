/* The loops over sparse replies that run for every question. sparse.py has the format. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

#include "unit.h"

enum { PAIR_BYTES = 4, PLACES = 1 << 16, WORDS = PLACES / 64 };

static unsigned read16(const char *at) { return (uint8_t)at[0] | (uint8_t)at[1] << 8; }

static void write16(char *at, unsigned value) { at[0] = value & 255, at[1] = value >> 8; }

static PyObject *zeros(Py_ssize_t candidates) {
    PyObject *dense = PyBytes_FromStringAndSize(NULL, 2 * candidates);
    if (dense) memset(PyBytes_AS_STRING(dense), 0, 2 * candidates);
    return dense;
}

static PyObject *fits_sparse(PyObject *module, PyObject *args) {
    const char *reply;
    Py_ssize_t size, candidates, most_named, total = 0, last = -1;
    if (!PyArg_ParseTuple(args, "y#nn", &reply, &size, &candidates, &most_named)) return NULL;
    if (size % PAIR_BYTES || size / PAIR_BYTES > most_named) Py_RETURN_FALSE;
    for (Py_ssize_t at = 0; at < size; at += PAIR_BYTES) {
        Py_ssize_t place = read16(reply + at), support = read16(reply + at + 2);
        if (place <= last || place >= candidates || !support) Py_RETURN_FALSE;
        last = place, total += support;
    }
    return PyBool_FromLong(total <= UNIT);
}

static PyObject *compact(PyObject *module, PyObject *args) {
    const char *dense;
    Py_ssize_t size, named = 0;
    if (!PyArg_ParseTuple(args, "y#", &dense, &size)) return NULL;
    if (size % 2 || size / 2 > PLACES) return PyErr_Format(PyExc_ValueError, "not a dense reply");
    for (Py_ssize_t at = 0; at < size; at += 2) named += read16(dense + at) != 0;
    PyObject *sparse = PyBytes_FromStringAndSize(NULL, named * PAIR_BYTES);
    if (!sparse) return NULL;
    char *pair = PyBytes_AS_STRING(sparse);
    for (Py_ssize_t at = 0; at < size; at += 2) {
        if (!read16(dense + at)) continue;
        write16(pair, at / 2), memcpy(pair + 2, dense + at, 2);
        pair += PAIR_BYTES;
    }
    return sparse;
}

static PyObject *at_places(PyObject *module, PyObject *args) {
    const char *dense;
    Py_ssize_t size, named = 0;
    PyObject *places;
    if (!PyArg_ParseTuple(args, "y#O!", &dense, &size, &PyTuple_Type, &places)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(places);
    if (size != 2 * count) return PyErr_Format(PyExc_ValueError, "each place needs its support");
    PyObject *sparse = PyBytes_FromStringAndSize(NULL, count * PAIR_BYTES);
    if (!sparse) return NULL;
    char *pairs = PyBytes_AS_STRING(sparse);
    for (Py_ssize_t i = 0; i < count; i++) {
        if (!read16(dense + 2 * i)) continue;
        long place = PyLong_AsLong(PyTuple_GET_ITEM(places, i));
        if (place < 0 || place >= PLACES) {
            Py_DECREF(sparse);
            return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "not a place");
        }
        char *pair = pairs + named++ * PAIR_BYTES;
        for (; pair > pairs && read16(pair - PAIR_BYTES) > place; pair -= PAIR_BYTES)
            memcpy(pair, pair - PAIR_BYTES, PAIR_BYTES);
        write16(pair, place), memcpy(pair + 2, dense + 2 * i, 2);
    }
    Py_SETREF(sparse, PyBytes_FromStringAndSize(pairs, named * PAIR_BYTES));
    return sparse;
}

static PyObject *expand(PyObject *module, PyObject *args) {
    const char *reply;
    Py_ssize_t size, candidates;
    if (!PyArg_ParseTuple(args, "y#n", &reply, &size, &candidates)) return NULL;
    bool sound = size % PAIR_BYTES == 0 && 0 <= candidates && candidates <= PLACES;
    for (Py_ssize_t at = 0; sound && at < size; at += PAIR_BYTES)
        sound = read16(reply + at) < candidates;
    if (!sound) return PyErr_Format(PyExc_ValueError, "not a sparse reply to these candidates");
    PyObject *dense = zeros(candidates);
    for (Py_ssize_t at = 0; dense && at < size; at += PAIR_BYTES)
        memcpy(PyBytes_AS_STRING(dense) + 2 * read16(reply + at), reply + at + 2, 2);
    return dense;
}

/* A set of places, in which a place's column is the number of places before it. */
typedef struct {
    uint64_t words[WORDS];
    uint32_t before[WORDS];
} Named;

static void name(Named *named, unsigned place) { named->words[place / 64] |= 1ull << place % 64; }

static unsigned column(const Named *named, unsigned place) {
    uint64_t earlier = named->words[place / 64] & ((1ull << place % 64) - 1);
    return named->before[place / 64] + __builtin_popcountll(earlier);
}

static bool name_all(Named *named, PyObject *replies, PyObject *also) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(also); i++) {
        long place = PyLong_AsLong(PyTuple_GET_ITEM(also, i));
        if (place < 0 || place >= PLACES) return false;
        name(named, place);
    }
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(replies); i++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, i);
        if (reply == Py_None) continue;
        if (!PyBytes_Check(reply) || PyBytes_GET_SIZE(reply) % PAIR_BYTES) return false;
        for (Py_ssize_t at = 0; at < PyBytes_GET_SIZE(reply); at += PAIR_BYTES)
            name(named, read16(PyBytes_AS_STRING(reply) + at));
    }
    return true;
}

/* Lists the places, and fills in `before`. */
static PyObject *list_places(Named *named) {
    PyObject *places = PyList_New(0);
    for (int word = 0; places && word < WORDS; word++) {
        named->before[word] = PyList_GET_SIZE(places);
        for (uint64_t left = named->words[word]; places && left; left &= left - 1) {
            PyObject *place = PyLong_FromLong(64 * word + __builtin_ctzll(left));
            if (!place || PyList_Append(places, place) < 0) Py_CLEAR(places);
            Py_XDECREF(place);
        }
    }
    return places;
}

static PyObject *dense_replies(const Named *named, Py_ssize_t columns, PyObject *replies) {
    PyObject *all = PyList_New(PyTuple_GET_SIZE(replies));
    for (Py_ssize_t i = 0; all && i < PyTuple_GET_SIZE(replies); i++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, i);
        PyObject *dense = reply == Py_None ? Py_NewRef(Py_None) : zeros(columns);
        if (!dense) {
            Py_CLEAR(all);
            break;
        }
        PyList_SET_ITEM(all, i, dense);
        for (Py_ssize_t at = 0; reply != Py_None && at < PyBytes_GET_SIZE(reply); at += PAIR_BYTES) {
            const char *pair = PyBytes_AS_STRING(reply) + at;
            memcpy(PyBytes_AS_STRING(dense) + 2 * column(named, read16(pair)), pair + 2, 2);
        }
    }
    return all;
}

static PyObject *gather(PyObject *module, PyObject *args) {
    PyObject *replies, *also, *places = NULL, *dense = NULL;
    if (!PyArg_ParseTuple(args, "OO", &replies, &also)) return NULL;
    replies = PySequence_Tuple(replies);
    also = replies ? PySequence_Tuple(also) : NULL;
    Named named = {0};
    if (also && name_all(&named, replies, also))
        places = list_places(&named);
    else if (!PyErr_Occurred())
        PyErr_SetString(PyExc_ValueError, "not sparse replies and places");
    if (places) dense = dense_replies(&named, PyList_GET_SIZE(places), replies);
    PyObject *both = dense ? PyTuple_Pack(2, places, dense) : NULL;
    Py_XDECREF(replies);
    Py_XDECREF(also);
    Py_XDECREF(places);
    Py_XDECREF(dense);
    return both;
}

static PyMethodDef methods[] = {
    {"fits_sparse", fits_sparse, METH_VARARGS, NULL},
    {"compact", compact, METH_VARARGS, NULL},
    {"at_places", at_places, METH_VARARGS, NULL},
    {"expand", expand, METH_VARARGS, NULL},
    {"gather", gather, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sparse", NULL, 0, methods};

PyMODINIT_FUNC PyInit__sparse(void) { return PyModule_Create(&definition); }
