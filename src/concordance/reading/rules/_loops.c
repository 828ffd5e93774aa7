/* The loops that visit every word of a hospital's notes. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "marks.h"
#include "phrases.h"
#include "text.h"
#include "forms.h"
#include "scopes.h"
#include "mentions.h"
#include "questions.h"

static const char TRIE[] = "concordance.reading.rules.Trie";

static void drop_trie(PyObject *capsule) { free_trie(PyCapsule_GetPointer(capsule, TRIE)); }

static int as_trie(PyObject *capsule, Trie **trie)
{
    return (*trie = PyCapsule_GetPointer(capsule, TRIE)) != NULL;
}

static PyObject *trie(PyObject *module, PyObject *list)
{
    Trie *made = new_trie(list);
    PyObject *capsule = made ? PyCapsule_New(made, TRIE, drop_trie) : NULL;
    if (made && !capsule)
        free_trie(made);
    return capsule;
}

static int has_every_cue(const Trie *trie, Py_ssize_t cues_size)
{
    return cues_size == PyTuple_GET_SIZE(trie->packed) * (Py_ssize_t)sizeof(Cue) ||
           PyErr_Format(PyExc_ValueError, "each cue needs its phrases");
}

static PyObject *mark(PyObject *module, PyObject *arguments)
{
    Text text;
    PyObject *list, *result = NULL;
    Py_ssize_t cues_size;
    if (!PyArg_ParseTuple(arguments, "O&y#O!", as_trie, &text.trie, &text.cues, &cues_size,
                          &PyList_Type, &list))
        return NULL;
    if (!has_every_cue(text.trie, cues_size))
        return NULL;
    Py_ssize_t texts = PyList_GET_SIZE(list), total = 0, most = 0, words = 0;
    for (Py_ssize_t at = 0; at < texts; at++) {
        Py_ssize_t size = PyBytes_Size(PyList_GET_ITEM(list, at));
        if (size < 0)
            return NULL;
        total += size / sizeof(Token);
        most = Py_MAX(most, size / (Py_ssize_t)sizeof(Token));
    }
    text.tokens = PyMem_New(Token, most);
    text.keys = PyMem_New(uint32_t, most);
    text.traits = PyMem_New(uint32_t, most);
    text.marks = PyMem_New(uint8_t, most);
    uint32_t *terms = PyMem_New(uint32_t, total);
    uint8_t *marks = PyMem_New(uint8_t, total);
    int64_t *ends = PyMem_New(int64_t, texts);
    if (text.tokens && text.keys && text.traits && text.marks && terms && marks && ends) {
        for (Py_ssize_t at = 0; at < texts; at++) {
            PyObject *tokens = PyList_GET_ITEM(list, at);
            words += read_text(&text, (const Token *)PyBytes_AS_STRING(tokens),
                               PyBytes_GET_SIZE(tokens) / sizeof(Token), terms + words,
                               marks + words);
            ends[at] = words;
        }
        result = Py_BuildValue("y#y#y#", terms, words * sizeof *terms, marks, words, ends,
                               texts * sizeof *ends);
    } else
        PyErr_NoMemory();
    void *used[] = {text.tokens, text.keys, text.traits, text.marks, terms, marks, ends};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(used); at++)
        PyMem_Free(used[at]);
    return result;
}

/* A word's role has these bits, beside its context and BREAK. marks.py explains them. */
enum { IS_SPENT = 1 << 3, IS_ANSWER = 1 << 4 };

static PyObject *roles(PyObject *module, PyObject *arguments)
{
    Text text;
    const char *tokens;
    Py_ssize_t cues_size, size;
    if (!PyArg_ParseTuple(arguments, "O&y#y#", as_trie, &text.trie, &text.cues, &cues_size, &tokens,
                          &size) ||
        !has_every_cue(text.trie, cues_size))
        return NULL;
    size_t count = size / sizeof(Token), word = 0;
    uint32_t *terms;
    uint8_t *marks;
    if (!make_room_for(&text, count, &terms, &marks))
        return NULL;
    read_text(&text, (const Token *)tokens, count, terms, marks);
    for (size_t at = 0; at < text.count; at++)
        if (text.tokens[at].shape & WORD) {
            uint8_t own = marks[word];
            uint32_t traits = text.traits[at];
            int least = traits & OF_RELATIVE ? FAMILY : traits & DATES ? HISTORY : 0;
            marks[word++] = Py_MAX(least, Py_MAX(from_earlier(own), from_later(own))) |
                            (own & BREAK) | (traits & SPENT ? IS_SPENT : 0) |
                            (traits & SEMICOLON ? IS_ANSWER : 0);
        }
    PyObject *result = PyBytes_FromStringAndSize((char *)marks, word);
    PyMem_Free(text.tokens);
    return result;
}

static PyObject *question_reader(PyObject *module, PyObject *arguments)
{
    QuestionReader reader;
    Py_ssize_t cues_size;
    if (!PyArg_ParseTuple(arguments, "O&y#OOn", as_trie, &reader.trie, &reader.cues, &cues_size,
                          &reader.of_chunk, &reader.of_question, &reader.longest) ||
        !has_every_cue(reader.trie, cues_size))
        return NULL;
    return as_function(reader, arguments);
}

/* With no `notes`, every note is read. */
static int find_in_notes(Mentions *found, const Trie *names, const Py_buffer *terms,
                         const Py_buffer *marks, const Py_buffer *ends, const Py_buffer *notes)
{
    const uint64_t *end_of = ends->buf, *chosen = notes->buf;
    size_t stored = ends->len / sizeof *end_of;
    size_t words = Py_MIN(terms->len / sizeof(uint32_t), (size_t)marks->len);
    for (size_t at = 0; at < (notes->obj ? notes->len / sizeof *chosen : stored); at++) {
        uint64_t note = notes->obj ? chosen[at] : at;
        uint64_t start = note && note < stored ? end_of[note - 1] : 0;
        if (note >= stored || start > end_of[note] || end_of[note] > words)
            return PyErr_SetString(PyExc_ValueError, "the index is damaged"), -1;
        if (notes->obj && at + 4 < notes->len / sizeof *chosen && chosen[at + 4] - 1 < stored) {
            /* Chosen notes lie far apart, and waiting for each took most of the time. */
            uint64_t later = Py_MIN(end_of[chosen[at + 4] - 1], words);
            __builtin_prefetch((const uint8_t *)marks->buf + later);
            for (size_t ahead = 0; ahead < 48 && later + ahead < words; ahead += 16)
                __builtin_prefetch((const uint32_t *)terms->buf + later + ahead);
        }
        if (find_in_note(found, names, note, (const uint32_t *)terms->buf + start,
                         (const uint8_t *)marks->buf + start, end_of[note] - start))
            return -1;
    }
    return 0;
}

static PyObject *find(PyObject *module, PyObject *arguments)
{
    Trie *names;
    Mentions found = {0};
    Py_ssize_t weights_size;
    Py_buffer terms, marks, ends, notes = {0};
    if (!PyArg_ParseTuple(arguments, "O&y#y*y*y*|y*", as_trie, &names, &found.weights,
                          &weights_size, &terms, &marks, &ends, &notes))
        return NULL;
    PyObject *result = NULL;
    if (weights_size != CONTEXTS * sizeof(float))
        PyErr_SetString(PyExc_ValueError, "each context needs a weight");
    else if (!(found.latest = PyMem_Calloc(PyTuple_GET_SIZE(names->packed), sizeof(size_t))))
        PyErr_NoMemory();
    else if (!find_in_notes(&found, names, &terms, &marks, &ends, &notes))
        result = PyBytes_FromStringAndSize((char *)found.rows, found.count * sizeof(Mention));
    PyMem_Free(found.latest);
    PyMem_Free(found.rows);
    Py_buffer *used[] = {&terms, &marks, &ends, &notes};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(used); at++)
        PyBuffer_Release(used[at]);
    return result;
}

static PyMethodDef methods[] = {{"trie", trie, METH_O, NULL},
                                {"mark", mark, METH_VARARGS, NULL},
                                {"roles", roles, METH_VARARGS, NULL},
                                {"question_reader", question_reader, METH_VARARGS, NULL},
                                {"find", find, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loops", NULL, 0, methods};

PyMODINIT_FUNC PyInit__loops(void) { return PyModuleDef_Init(&definition); }
