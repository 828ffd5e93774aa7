/* Cuts texts into phrases, and scores a question by a frozen model. _phrases.pyi has the functions.

   All arithmetic on scores is in integers, so every machine gives the same ones. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../reading/rules/marks.h"
#include "../reading/meanings.h"
#include "phrases.h"
#include "scoring.h"

/* The items of a bytes object, for the "O&" format. */
typedef struct {
    const void *items;
    size_t size;
} Bytes;

static int as_bytes(PyObject *object, Bytes *bytes)
{
    return !PyBytes_AsStringAndSize(object, (char **)&bytes->items, (Py_ssize_t *)&bytes->size);
}

static PyObject *refuse(const char *reason) { return PyErr_Format(PyExc_ValueError, reason); }

static PyObject *cut(PyObject *module, PyObject *arguments)
{
    Bytes terms, marks, ends, slots;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&", as_bytes, &terms, as_bytes, &marks, as_bytes, &ends,
                          as_bytes, &slots))
        return NULL;
    const int64_t *end = ends.items;
    size_t texts = ends.size / 8, count = 0, used = 0;
    for (size_t text = 0; text < texts; text++)
        if (end[text] < (text ? end[text - 1] : 0) || (size_t)end[text] > marks.size)
            return refuse("the texts' ends must rise, within the terms");
    if (terms.size != 4 * marks.size)
        return refuse("each term needs its marks");
    Phrase *phrases = PyMem_New(Phrase, marks.size + 1);
    uint32_t *words = PyMem_New(uint32_t, marks.size + 1);
    if (!phrases || !words)
        return PyMem_Free(phrases), PyMem_Free(words), PyErr_NoMemory();
    Lexicon lexicon = {slots.items, slots.size / sizeof(Meaning)};
    for (size_t text = 0, start = 0; text < texts; start = end[text++]) {
        size_t last = count + phrases_of((const uint32_t *)terms.items + start, (const uint8_t *)marks.items + start,
                                         end[text] - start, lexicon, phrases + count, words + used);
        for (; count < last; count++)
            phrases[count].text = text, used += phrases[count].length;
    }
    PyObject *both = Py_BuildValue("y#y#", phrases, count * sizeof *phrases, words, used * sizeof *words);
    return PyMem_Free(phrases), PyMem_Free(words), both;
}

static PyObject *keys_of(PyObject *module, PyObject *argument)
{
    Bytes words;
    if (!as_bytes(argument, &words))
        return NULL;
    PyObject *keys = PyBytes_FromStringAndSize(NULL, words.size / 4 * 8);
    for (size_t at = 0; keys && at < words.size / 4; at++)
        ((uint64_t *)PyBytes_AS_STRING(keys))[at] = key_of(((const uint32_t *)words.items)[at]);
    return keys;
}

static PyObject *log_chances(PyObject *module, PyObject *arguments)
{
    Bytes slots, keys, use_starts, uses, row_starts, postings, biases, gains, findings;
    if (!PyArg_ParseTuple(arguments, "(O&O&O&O&O&O&O&O&)O&", as_bytes, &slots, as_bytes, &keys, as_bytes,
                          &use_starts, as_bytes, &uses, as_bytes, &row_starts, as_bytes, &postings, as_bytes,
                          &biases, as_bytes, &gains, as_bytes, &findings))
        return NULL;
    Model model = {{slots.items, slots.size / sizeof(Meaning)},
                   keys.items, keys.size / 8, use_starts.items, uses.items, row_starts.items, postings.items,
                   biases.items, biases.size / 4, gains.items, gains.size / 4};
    PyObject *logs = PyBytes_FromStringAndSize(NULL, 4 * model.size);
    size_t terms = findings.size / 5;
    if (logs && !score(&model, findings.items, (const uint8_t *)findings.items + 4 * terms, terms,
                       (int32_t *)PyBytes_AS_STRING(logs)))
        return Py_DECREF(logs), PyErr_NoMemory();
    return logs;
}

static PyMethodDef methods[] = {{"cut", cut, METH_VARARGS, NULL},
                                {"keys_of", keys_of, METH_O, NULL},
                                {"log_chances", log_chances, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_phrases", NULL, 0, methods};

PyMODINIT_FUNC PyInit__phrases(void) { return fill_powers(), PyModuleDef_Init(&definition); }
