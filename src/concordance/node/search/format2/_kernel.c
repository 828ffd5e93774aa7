/* The search's inner loops. A search holds the GIL, since it lasts tens of microseconds. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "layout.h"
#include "ranking.h"
#include "mentions.h"
#include "checking.h"

#define MAX_POSTINGS (1 << 28)

static int read_words(PyObject *bytes, Words *words)
{
    char *start;
    Py_ssize_t length;
    if (PyBytes_AsStringAndSize(bytes, &start, &length))
        return 0;
    *words = (Words){(const uint32_t *)start, length / sizeof(uint32_t)};
    return 1;
}

/* Returns how many postings the terms read in all, or -1. */
static Py_ssize_t read_terms(const Index *index, PyObject *list, Term *terms)
{
    Py_ssize_t postings = 0;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) {
        Term *term = &terms[at];
        if (!PyArg_Parse(PyList_GET_ITEM(list, at), "(fnnO&)", &term->rarity, &term->first,
                         &term->count, read_words, &term->spellings))
            return -1;
        if (term->first < 0 || term->count < 0 || term->count > MAX_POSTINGS - postings ||
            (size_t)term->first + term->count > index->posting_count)
            return PyErr_SetString(PyExc_ValueError, "the index is damaged"), -1;
        postings += term->count;
    }
    return postings;
}

static int read_phrases(PyObject *list, Phrases all)
{
    for (Py_ssize_t at = 1; at <= PyList_GET_SIZE(list); at++) {
        Phrase *phrase = &all.phrases[at];
        if (!read_words(PyList_GET_ITEM(list, at - 1), &phrase->words))
            return -1;
        if (phrase->words.count) {
            Slot *slot = slot_of(all.by_first_word, phrase->words.at[0]);
            phrase->next = slot->value;
            *slot = (Slot){phrase->words.at[0], at};
        }
    }
    return 0;
}

/* How many of the entries it takes to meet `wanted` patients, and no further one. */
static Py_ssize_t count_to_patients(const Index *index, const Entry *entries, size_t count,
                                    size_t wanted)
{
    Table seen = new_table(2 * count);
    if (!seen.slots)
        return PyErr_NoMemory(), -1;
    size_t at = 0;
    for (; at < count; at++) {
        uint32_t patient = index->passages[passage_of(entries[at])].patient;
        Slot *slot = slot_of(seen, patient);
        if (!slot->value && !wanted--)
            break;
        *slot = (Slot){patient, 1};
    }
    PyMem_Free(seen.slots);
    return at;
}

/* Puts the best passages in a new array at `*best`, best first. Returns their number, or -1. */
static Py_ssize_t rank(const Index *index, PyObject *list, Py_ssize_t shortlist, Entry **best)
{
    size_t term_count = PyList_GET_SIZE(list);
    Term *terms = PyMem_Calloc(term_count, sizeof *terms);
    Py_ssize_t count = terms ? read_terms(index, list, terms) : (PyErr_NoMemory(), -1);
    if (count >= 0) {
        *best = PyMem_Malloc(count * sizeof **best);
        count = *best ? accumulate(index, terms, term_count, *best, count) : (PyErr_NoMemory(), -1);
    }
    if (count > shortlist) {
        select_best(*best, count, shortlist);
        count = shortlist;
    }
    if (count > 0 && rescore(index, terms, term_count, *best, count))
        count = -1;
    if (count > 0)
        qsort(*best, count, sizeof **best, best_first);
    PyMem_Free(terms);
    return count;
}

static PyObject *list_mentions(const Index *index, const Entry *best, size_t count, PyObject *list)
{
    size_t candidates = PyList_GET_SIZE(list);
    Phrases all = {PyMem_Calloc(candidates + 1, sizeof(Phrase)), new_table(8 * candidates)};
    PyObject *found = all.phrases && all.by_first_word.slots ? PyList_New(0) : PyErr_NoMemory();
    if (found && read_phrases(list, all))
        Py_CLEAR(found);
    for (size_t at = 0; found && at < count; at++)
        if (add_mentions(index, best[at], all, found))
            Py_CLEAR(found);
    PyMem_Free(all.phrases);
    PyMem_Free(all.by_first_word.slots);
    return found;
}

static Index index_in(const Py_buffer *postings, const Py_buffer *passages, const Py_buffer *words)
{
    return (Index){postings->buf,
                   passages->buf,
                   words->buf,
                   postings->len / sizeof(Posting),
                   passages->len / sizeof(Passage),
                   words->len / sizeof(uint32_t)};
}

static PyObject *search(PyObject *module, PyObject *arguments)
{
    Py_buffer postings, passages, words;
    PyObject *terms, *candidates, *found = NULL;
    Py_ssize_t shortlist, patients;
    if (!PyArg_ParseTuple(arguments, "y*y*y*O!O!nn", &postings, &passages, &words, &PyList_Type,
                          &terms, &PyList_Type, &candidates, &shortlist, &patients))
        return NULL;
    Index index = index_in(&postings, &passages, &words);
    Entry *best = NULL;
    Py_ssize_t count = rank(&index, terms, Py_MAX(shortlist, 0), &best);
    if (count >= 0)
        count = count_to_patients(&index, best, count, patients);
    if (count >= 0)
        found = list_mentions(&index, best, count, candidates);
    PyMem_Free(best);
    PyBuffer_Release(&postings);
    PyBuffer_Release(&passages);
    PyBuffer_Release(&words);
    return found;
}

static PyObject *postings_follow(PyObject *module, PyObject *arguments)
{
    Py_buffer in[5];
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*y*", in, in + 1, in + 2, in + 3, in + 4))
        return NULL;
    Index index = index_in(in, in + 1, in + 2);
    size_t stem_count = in[4].len / sizeof(Stem);
    Seen *seen = PyMem_Calloc(stem_count, sizeof *seen);
    PyThreadState *state = PyEval_SaveThread();
    int match = seen && postings_match(&index, in[3].buf, in[4].buf, seen, stem_count);
    PyEval_RestoreThread(state);
    PyObject *result = seen ? PyBool_FromLong(match) : PyErr_NoMemory();
    PyMem_Free(seen);
    for (size_t at = 0; at < Py_ARRAY_LENGTH(in); at++)
        PyBuffer_Release(in + at);
    return result;
}

static PyMethodDef methods[] = {{"search", search, METH_VARARGS, NULL},
                                {"postings_follow", postings_follow, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
