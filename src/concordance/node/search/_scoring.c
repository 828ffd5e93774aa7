/* What the built-in scorer computes for every question. _scoring.pyi describes the functions.

   A node wakes for a question or two at a time, with little of its memory in the processor's cache.
   So everything here is bytes, and reads that don't depend on each other are started together. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "features.h"
#include "nesting.h"
#include "question.h"
#include "weighing.h"
#include "wording.h"
#include "blending.h"

/* The items of a bytes object, for the "O&" format. */
typedef struct {
    const void *items;
    size_t size;
} Bytes;

#define COUNT(bytes, type) ((bytes).size / sizeof(type))

static int as_bytes(PyObject *object, Bytes *bytes)
{
    return !PyBytes_AsStringAndSize(object, (char **)&bytes->items, (Py_ssize_t *)&bytes->size);
}

static PyObject *question_vector(PyObject *module, PyObject *arguments)
{
    Bytes terms, marks, features, rarities;
    Rarities known;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&ddd", as_bytes, &terms, as_bytes, &marks, as_bytes,
                          &features, as_bytes, &rarities, &known.of_others, &known.pair_weight,
                          &known.pivot))
        return NULL;
    known.features = features.items, known.rarities = rarities.items;
    known.count = Py_MIN(COUNT(features, uint64_t), COUNT(rarities, float));
    Corpus text = {terms.items, marks.items, .term_count = Py_MIN(terms.size / 4, marks.size)};
    Weighted *vector = PyMem_New(Weighted, 2 * text.term_count);
    size_t *rows = PyMem_New(size_t, 2 * text.term_count);
    uint64_t *scratch = PyMem_New(uint64_t, 4 * text.term_count);
    PyObject *result = NULL;
    if (vector && rows && scratch) {
        size_t count = distinct(scratch, exact_features(&text, 0, text.term_count, scratch), vector);
        weigh_features(&known, vector, count, rows);
        result = PyBytes_FromStringAndSize((char *)vector, count * sizeof *vector);
    } else
        PyErr_NoMemory();
    PyMem_Free(vector);
    PyMem_Free(scratch);
    PyMem_Free(rows);
    return result;
}

static PyObject *loose_vector(PyObject *module, PyObject *arguments)
{
    Bytes terms, marks, meanings;
    if (!PyArg_ParseTuple(arguments, "O&O&O&", as_bytes, &terms, as_bytes, &marks, as_bytes, &meanings))
        return NULL;
    Corpus text = {terms.items, marks.items, .term_count = Py_MIN(terms.size / 4, marks.size)};
    Lexicon lexicon = {meanings.items, COUNT(meanings, Meaning)};
    int bits = 1;
    while ((size_t)1 << bits < 5 * text.term_count)
        bits++;
    Table table = new_table(sizeof(Weighted), bits);
    uint64_t *features = PyMem_New(uint64_t, 2 * text.term_count);
    uint32_t *clauses = PyMem_New(uint32_t, 2 * text.term_count);
    PyObject *result = NULL;
    if (table.slots && features && clauses) {
        size_t count = loose_features(&text, 0, text.term_count, lexicon, features, clauses);
        count = weigh_wording(features, clauses, count, &table);
        result = PyBytes_FromStringAndSize(table.slots, count * sizeof(Weighted));
    } else
        PyErr_NoMemory();
    PyMem_RawFree(table.slots);
    PyMem_Free(features);
    PyMem_Free(clauses);
    return result;
}

static int as_scale(PyObject *tuple, Scale *scale)
{
    Bytes weights;
    if (!PyArg_Parse(tuple, "(dLO&)", &scale->sharpness, &scale->most_credit, as_bytes, &weights))
        return 0;
    scale->weights = weights.items, scale->count = COUNT(weights, double);
    return scale->count || PyErr_Format(PyExc_ValueError, "a scale needs weights");
}

/* Sets an item of a new list, and drops the list if the item could not be made. */
static void set_item(PyObject **list, size_t at, PyObject *item)
{
    if (*list && item)
        PyList_SET_ITEM(*list, at, item);
    else {
        Py_XDECREF(item);
        Py_CLEAR(*list);
    }
}

static PyObject *look_up(PyObject *module, PyObject *arguments)
{
    PyObject *dictionary, *keys;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyDict_Type, &dictionary, &PyList_Type, &keys))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(keys);
    PyObject *values = PyList_New(count);
    for (Py_ssize_t at = 0; at < count; at++)
        __builtin_prefetch(PyList_GET_ITEM(keys, at));
    /* Taking a reference would wait for the value's memory, so the first round takes none. */
    for (int round = 0; round < 2; round++)
        for (Py_ssize_t at = 0; values && at < count; at++) {
            PyObject *key = Py_XNewRef(PyList_GetItem(keys, at));
            PyObject *value = key ? PyDict_GetItemWithError(dictionary, key) : NULL;
            if (!value) {
                Py_XDECREF(key);
                Py_DECREF(values);
                return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
            }
            if (round)
                PyList_SET_ITEM(values, at, Py_NewRef(value));
            __builtin_prefetch(value), __builtin_prefetch((char *)value + 64);
            Py_DECREF(key);
        }
    return values;
}

static PyObject *weigh_list(PyObject *module, PyObject *arguments)
{
    Bytes vector;
    PyObject *profiles;
    Scale scale;
    if (!PyArg_ParseTuple(arguments, "O&O!O&", as_bytes, &vector, &PyList_Type, &profiles, as_scale,
                          &scale))
        return NULL;
    size_t count = PyList_GET_SIZE(profiles);
    for (size_t at = 0; at < count; at++)
        for (size_t ahead = 0; ahead < 256; ahead += 64)
            __builtin_prefetch((char *)PyList_GET_ITEM(profiles, at) + ahead);
    for (size_t at = 0; at < count; at++) {
        Bytes profile;
        if (!as_bytes(PyList_GET_ITEM(profiles, at), &profile))
            return NULL;
        if (profile.size < sizeof(Prior))
            return PyErr_Format(PyExc_ValueError, "not a profile");
    }
    Asked asked;
    Standing *standings = PyMem_New(Standing, count);
    Prior *priors = PyMem_New(Prior, count);
    int ready = prepare(&asked, vector.items, COUNT(vector, Weighted)) && standings && priors;
    PyObject *weights = ready ? PyList_New(count) : PyErr_NoMemory();
    for (size_t at = 0; weights && at < count; at++) {
        PyObject *profile = PyList_GET_ITEM(profiles, at);
        const Prior *prior = (const Prior *)PyBytes_AS_STRING(profile);
        standings[at].similarity = product(&asked, prior, PyBytes_GET_SIZE(profile));
        priors[at] = *prior;
    }
    if (weights)
        to_shortfalls(&scale, priors, standings, count);
    for (size_t at = 0; weights && at < count; at++)
        set_item(&weights, at, PyFloat_FromDouble(weight_of(&scale, standings[at].shortfall)));
    PyMem_RawFree(asked.table.slots);
    PyMem_Free(standings);
    PyMem_Free(priors);
    return weights;
}

typedef struct {
    uint32_t owner;
    float weight;
} Posting;

static PyObject *match_catalogue(PyObject *module, PyObject *arguments)
{
    Bytes vector, features, start_bytes, posting_bytes;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&n", as_bytes, &vector, as_bytes, &features, as_bytes,
                          &start_bytes, as_bytes, &posting_bytes, &size))
        return NULL;
    const Weighted *asked = vector.items;
    const uint64_t *starts = start_bytes.items;
    const Posting *postings = posting_bytes.items;
    size_t count = COUNT(vector, Weighted), stored = COUNT(features, uint64_t), held = 0;
    if (COUNT(start_bytes, uint64_t) <= stored || size < 0 || size > MOST_PLACES)
        return PyErr_Format(PyExc_ValueError, "not a catalogue");
    size_t *rows = PyMem_New(size_t, count);
    PyObject *similarities = rows ? PyBytes_FromStringAndSize(NULL, size * 8) : PyErr_NoMemory();
    if (!similarities)
        return PyMem_Free(rows), NULL;
    double *sums = memset(PyBytes_AS_STRING(similarities), 0, size * 8);
    find_rows(features.items, stored, asked, count, rows);
    for (size_t each = 0; each < count; each++)
        if (rows[each] != NO_ROW)
            __builtin_prefetch(postings + starts[rows[each]]);
    for (size_t each = 0; each < count; each++) {
        if (rows[each] == NO_ROW)
            continue;
        size_t end = Py_MIN(starts[rows[each] + 1], COUNT(posting_bytes, Posting));
        double weight = asked[each].weight;
        for (size_t at = starts[rows[each]]; at < end; at++)
            if (postings[at].owner < size)
                sums[postings[at].owner] += postings[at].weight * weight;
        rows[held++] = rows[each];
    }
    PyObject *result = Py_BuildValue("Ny#", similarities, rows, held * sizeof *rows);
    PyMem_Free(rows);
    return result;
}

static PyObject *weigh_best(PyObject *module, PyObject *arguments)
{
    Bytes similarities, prior_bytes, sums, baselines;
    PyObject *fitted;
    Py_ssize_t turn, count;
    Scale scale;
    double profile_gain;
    if (!PyArg_ParseTuple(arguments, "O&O&OnnO&", as_bytes, &similarities, as_bytes, &prior_bytes,
                          &fitted, &turn, &count, as_scale, &scale))
        return NULL;
    int is_fitted = fitted != Py_None;
    if (is_fitted && !PyArg_Parse(fitted, "(O&O&d)", as_bytes, &sums, as_bytes, &baselines, &profile_gain))
        return NULL;
    const Prior *priors = prior_bytes.items;
    Py_ssize_t size = COUNT(prior_bytes, Prior);
    if (size > MOST_PLACES || COUNT(similarities, double) != size ||
        (is_fitted && (COUNT(sums, double) != size + 1 || COUNT(baselines, float) != 2 * size)))
        return PyErr_Format(PyExc_ValueError, "not a catalogue");
    if (turn < 0 || turn >= size || count < 1 || count > size)
        return PyErr_Format(PyExc_ValueError, "the turn or the count is outside the catalogue");
    uint64_t *keys = PyMem_New(uint64_t, count);
    Standing *standings = PyMem_New(Standing, size);
    if (!keys || !standings)
        return PyMem_Free(keys), PyMem_Free(standings), PyErr_NoMemory();
    memcpy(standings, similarities.items, size * sizeof *standings);
    to_shortfalls(&scale, priors, standings, size);
    if (is_fitted)
        blend(sums.items, baselines.items, profile_gain, size, standings);
    choose_best(standings, size, turn, keys, count);
    PyMem_Free(standings);
    PyObject *places = PyList_New(count), *weights = PyList_New(count);
    for (Py_ssize_t at = 0; places && weights && at < count; at++) {
        size_t turned = keys[at] % MOST_PLACES, row = turned - turn + (turned < turn ? size : 0);
        set_item(&places, at, PyLong_FromLong(priors[row].place));
        set_item(&weights, at, PyFloat_FromDouble(weight_of(&scale, keys[at] / MOST_PLACES)));
    }
    PyMem_Free(keys);
    return Py_BuildValue("NN", places, weights);
}

static PyMethodDef methods[] = {{"look_up", look_up, METH_VARARGS, NULL},
                                {"with_longer", with_longer, METH_VARARGS, NULL},
                                {"question_vector", question_vector, METH_VARARGS, NULL},
                                {"weigh_list", weigh_list, METH_VARARGS, NULL},
                                {"match_catalogue", match_catalogue, METH_VARARGS, NULL},
                                {"loose_vector", loose_vector, METH_VARARGS, NULL},
                                {"weigh_best", weigh_best, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scoring", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scoring(void) { return PyModuleDef_Init(&definition); }
