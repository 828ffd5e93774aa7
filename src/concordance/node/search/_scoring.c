/* What the built-in scorer computes for every question. _scoring.pyi describes the functions.

   A node wakes for a question or two at a time, with little of its memory in the processor's cache.
   So everything here is bytes, and reads that don't depend on each other are started together. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../merge/packing.h"
#include "features.h"
#include "nesting.h"
#include "question.h"
#include "weighing.h"
#include "wording.h"
#include "blending.h"
#include "ranking.h"
#include "linking.h"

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

static int as_rarities(PyObject *tuple, Rarities *known)
{
    Bytes features, rarities;
    if (!PyArg_Parse(tuple, "(O&O&ddd)", as_bytes, &features, as_bytes, &rarities, &known->of_others,
                     &known->pair_weight, &known->pivot))
        return 0;
    known->features = features.items, known->rarities = rarities.items;
    known->index = (RowIndex){NULL};
    known->count = Py_MIN(COUNT(features, uint64_t), COUNT(rarities, float));
    return 1;
}

static int as_text(PyObject *tuple, Corpus *text)
{
    Bytes terms, marks;
    if (PyBytes_Check(tuple) && as_bytes(tuple, &terms)) /* packed findings */
        marks = (Bytes){(char *)terms.items + terms.size / 5 * 4, terms.size / 5};
    else if (!PyArg_Parse(tuple, "(O&O&)", as_bytes, &terms, as_bytes, &marks))
        return 0;
    *text = (Corpus){terms.items, marks.items, .term_count = Py_MIN(terms.size / 4, marks.size)};
    return 1;
}

static PyObject *question_vector(PyObject *module, PyObject *arguments)
{
    Corpus text;
    Rarities known;
    if (!PyArg_ParseTuple(arguments, "O&O&", as_text, &text, as_rarities, &known))
        return NULL;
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

static int as_postings(PyObject *tuple, Postings *postings)
{
    Bytes features, starts, entries;
    if (!PyArg_Parse(tuple, "(O&O&O&)", as_bytes, &features, as_bytes, &starts, as_bytes, &entries))
        return 0;
    *postings = (Postings){features.items, starts.items, entries.items, COUNT(features, uint64_t),
                           COUNT(entries, Posting)};
    return COUNT(starts, uint64_t) > postings->feature_count ||
           PyErr_Format(PyExc_ValueError, "not a catalogue");
}

/* Sets the ranker's size too. */
static int as_fit(PyObject *tuple, Ranker *ranker)
{
    Bytes lexicon = {NULL}, baselines = {NULL};
    if (tuple != Py_None && !PyArg_Parse(tuple, "(O&O&O&dd)", as_bytes, &lexicon, as_postings,
                                         &ranker->weights, as_bytes, &baselines, &ranker->gains.fit,
                                         &ranker->gains.profile))
        return 0;
    ranker->lexicon = (Lexicon){lexicon.items, COUNT(lexicon, Meaning)};
    ranker->baselines = baselines.items, ranker->size = COUNT(baselines, float) / 2;
    return 1;
}

static PyObject *weigh_list(PyObject *module, PyObject *arguments)
{
    Bytes vector;
    PyObject *profiles;
    Ranker own;
    Corpus text;
    if (!PyArg_ParseTuple(arguments, "O&O!O&O&O&", as_bytes, &vector, &PyList_Type, &profiles, as_scale,
                          &own.scale, as_fit, &own, as_text, &text))
        return NULL;
    size_t count = PyList_GET_SIZE(profiles);
    for (size_t at = 0; at < count; at++)
        for (size_t ahead = 0; ahead < 256; ahead += 64)
            __builtin_prefetch((char *)PyList_GET_ITEM(profiles, at) + ahead);
    for (size_t at = 0; at < count; at++) {
        Bytes profile;
        if (!as_bytes(PyList_GET_ITEM(profiles, at), &profile))
            return NULL;
        if (profile.size < sizeof(Prior) + sizeof(Link))
            return PyErr_Format(PyExc_ValueError, "not a profile");
    }
    Asked asked;
    Standing *standings = PyMem_New(Standing, count);
    Prior *priors = PyMem_New(Prior, count);
    const Link **links = PyMem_New(const Link *, count);
    int ready = prepare(&asked, vector.items, COUNT(vector, Weighted)) && standings && priors && links;
    PyObject *weights = ready ? PyList_New(count) : PyErr_NoMemory();
    for (size_t at = 0; weights && at < count; at++) {
        PyObject *profile = PyList_GET_ITEM(profiles, at);
        const Prior *prior = (const Prior *)PyBytes_AS_STRING(profile);
        size_t size = PyBytes_GET_SIZE(profile) - sizeof(Link);
        standings[at].similarity = product(&asked, prior, size);
        priors[at] = *prior, links[at] = (const Link *)((const char *)prior + size);
    }
    if (weights)
        to_shortfalls(&own.scale, priors, standings, count);
    if (weights && own.baselines && !blend_list(&own, &text, links, count, standings))
        Py_SETREF(weights, PyErr_NoMemory());
    for (size_t at = 0; weights && at < count; at++)
        set_item(&weights, at, PyFloat_FromDouble(weight_of(&own.scale, standings[at].shortfall)));
    PyMem_RawFree(asked.table.slots);
    PyMem_Free(standings);
    PyMem_Free(priors);
    PyMem_Free(links);
    return weights;
}

static PyObject *match_catalogue(PyObject *module, PyObject *arguments)
{
    Bytes vector;
    Postings postings;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "O&O&n", as_bytes, &vector, as_postings, &postings, &size))
        return NULL;
    if (size < 0 || size > MOST_PLACES)
        return PyErr_Format(PyExc_ValueError, "not a catalogue");
    size_t *rows = PyMem_New(size_t, COUNT(vector, Weighted));
    PyObject *sums = rows ? PyBytes_FromStringAndSize(NULL, size * 8) : PyErr_NoMemory();
    if (sums)
        add_matches(&postings, vector.items, COUNT(vector, Weighted), rows,
                    memset(PyBytes_AS_STRING(sums), 0, size * 8), size);
    PyMem_Free(rows);
    return sums;
}

static int as_ranker(PyObject *tuple, Ranker *ranker)
{
    Bytes priors;
    if (!PyArg_Parse(tuple, "(O&O&O&O&O&)", as_rarities, &ranker->rarities, as_postings,
                     &ranker->profiles, as_bytes, &priors, as_fit, ranker, as_scale, &ranker->scale))
        return 0;
    size_t fitted = ranker->size;
    ranker->priors = priors.items, ranker->size = COUNT(priors, Prior);
    return !ranker->baselines || fitted == ranker->size || PyErr_Format(PyExc_ValueError, "not a catalogue");
}

static const char RANKER[] = "concordance.node.search.Ranker";

static void drop_ranker(PyObject *capsule)
{
    Py_XDECREF((PyObject *)PyCapsule_GetContext(capsule));
    Ranker *ranker = PyCapsule_GetPointer(capsule, RANKER);
    PyMem_RawFree(ranker->rarities.index.slots);
    PyMem_RawFree(ranker->profiles.index.slots);
    PyMem_RawFree(ranker->weights.index.slots);
    PyMem_Free(ranker);
}

static PyObject *new_ranker(PyObject *module, PyObject *parts)
{
    Ranker *ranker = PyMem_Calloc(1, sizeof *ranker);
    if (!ranker)
        return PyErr_NoMemory();
    PyObject *capsule = as_ranker(parts, ranker) ? PyCapsule_New(ranker, RANKER, drop_ranker) : NULL;
    if (!capsule)
        return PyMem_Free(ranker), NULL;
    PyCapsule_SetContext(capsule, Py_NewRef(parts));
    Py_BEGIN_ALLOW_THREADS
    ranker->rarities.index = index_of(ranker->rarities.features, ranker->rarities.count);
    ranker->profiles.index = index_of(ranker->profiles.features, ranker->profiles.feature_count);
    ranker->weights.index = index_of(ranker->weights.features, ranker->weights.feature_count);
    Py_END_ALLOW_THREADS
    return capsule;
}

static int from_capsule(PyObject *capsule, const Ranker **ranker)
{
    return (*ranker = PyCapsule_GetPointer(capsule, RANKER)) != NULL;
}

static PyObject *best(PyObject *module, PyObject *arguments)
{
    const Ranker *ranker;
    Corpus text;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "O&O&n", from_capsule, &ranker, as_text, &text, &count))
        return NULL;
    if ((count = Py_MIN(count, (Py_ssize_t)ranker->size)) < 1)
        return Py_BuildValue("[][]");
    Weighted *ranked = rank(ranker, &text, count);
    if (!ranked)
        return PyErr_NoMemory();
    PyObject *places = PyList_New(count), *weights = PyList_New(count);
    for (Py_ssize_t at = 0; places && weights && at < count; at++) {
        set_item(&places, at, PyLong_FromLong(ranked[at].key));
        set_item(&weights, at, PyFloat_FromDouble(ranked[at].weight));
    }
    PyMem_Free(ranked);
    return Py_BuildValue("NN", places, weights);
}

/* Their keys are places, and their weights are from a scale. It frees them. */
static PyObject *reply_with(Weighted *named, size_t count, int reach)
{
    double *weights = named ? PyMem_Malloc(count * (sizeof(double) + sizeof(uint16_t))) : NULL;
    if (!weights)
        return PyMem_Free(named), PyErr_NoMemory();
    /* No weight is over 1 or has a bit below 2^-112, so this sum is exact, as `with_total`'s is. */
    unsigned __int128 sum = 0;
    for (size_t at = 0; at < count; at++) {
        double scaled = named[at].weight * 0x1p56;
        int64_t high = scaled, low = (scaled - high) * 0x1p56;
        sum += ((unsigned __int128)high << 56) + low;
    }
    reach = Py_MIN(reach, FULL_REACH);
    double total = (double)sum * 0x1p-112, out_of_reach = ldexp(total, -1 - reach / 8);
    uint16_t *places = (uint16_t *)(weights + count);
    size_t kept = 0;
    for (size_t at = 0; at < count; at++) {
        places[kept] = named[at].key, weights[kept] = named[at].weight;
        kept += named[at].weight >= out_of_reach;
    }
    PyObject *reply = count < PLACES ? packed(places, weights, kept, total, reach)
                                     : refuse("too many candidates for a reply");
    PyMem_Free(weights);
    PyMem_Free(named);
    return reply;
}

static PyObject *reply(PyObject *module, PyObject *arguments)
{
    PyObject *weights;
    int reach;
    if (!PyArg_ParseTuple(arguments, "O!i", &PyList_Type, &weights, &reach))
        return NULL;
    size_t count = PyList_GET_SIZE(weights);
    Weighted *named = PyMem_New(Weighted, count);
    for (size_t at = 0; named && at < count; at++) {
        PyObject *weight = PyList_GET_ITEM(weights, at);
        if (!PyFloat_Check(weight))
            return PyMem_Free(named), refuse("each weight must be a float");
        named[at] = (Weighted){at, PyFloat_AS_DOUBLE(weight)};
    }
    return reply_with(named, count, reach);
}

static PyObject *replies(PyObject *module, PyObject *arguments)
{
    const Ranker *ranker;
    PyObject *texts;
    Py_ssize_t count;
    int reach;
    if (!PyArg_ParseTuple(arguments, "O&niO!", from_capsule, &ranker, &count, &reach, &PyList_Type, &texts))
        return NULL;
    if (ranker->size > PLACES || (count = Py_MIN(count, (Py_ssize_t)ranker->size)) < 1)
        return refuse("a reply can't name so many conditions, or so few");
    PyObject *made = PyList_New(PyList_GET_SIZE(texts));
    for (Py_ssize_t at = 0; made && at < PyList_GET_SIZE(texts); at++) {
        Corpus text;
        int is_text = as_text(PyList_GET_ITEM(texts, at), &text);
        set_item(&made, at, is_text ? reply_with(rank(ranker, &text, count), count, reach) : NULL);
    }
    return made;
}

static PyMethodDef methods[] = {{"look_up", look_up, METH_VARARGS, NULL},
                                {"with_longer", with_longer, METH_VARARGS, NULL},
                                {"question_vector", question_vector, METH_VARARGS, NULL},
                                {"weigh_list", weigh_list, METH_VARARGS, NULL},
                                {"match_catalogue", match_catalogue, METH_VARARGS, NULL},
                                {"ranker", new_ranker, METH_O, NULL},
                                {"replies", replies, METH_VARARGS, NULL},
                                {"best", best, METH_VARARGS, NULL},
                                {"reply", reply, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scoring", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scoring(void) { return PyModuleDef_Init(&definition); }
