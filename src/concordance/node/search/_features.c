/* The loops over terms and features. _features.pyi describes the functions. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "features.h"
#include "inverting.h"
#include "wording.h"
#include "company.h"

#define TERMS_WORTH_THE_GIL 4096 /* for fewer, taking it back could cost more than the work */

typedef struct {
    Py_buffer terms, marks, ends, patients;
} CorpusBuffers;

static Corpus corpus_in(const CorpusBuffers *in)
{
    return (Corpus){in->terms.buf, in->marks.buf, in->ends.buf, in->patients.buf,
                    Py_MIN(in->terms.len / 4, in->marks.len),
                    Py_MIN(in->ends.len / 8, in->patients.len / 4 * 2)};
}

static int rising(const void *left, const void *right)
{
    return (*(const uint64_t *)left > *(const uint64_t *)right) -
           (*(const uint64_t *)left < *(const uint64_t *)right);
}

static PyObject *new_bytes(size_t count, size_t size, void *start)
{
    PyObject *made = PyBytes_FromStringAndSize(NULL, count * size);
    *(char **)start = made ? PyBytes_AS_STRING(made) : NULL;
    return made;
}

static PyObject *inverted(const Corpus *corpus, Limits limits, Table *table)
{
    size_t count = 0, posted = 0;
    for (size_t at = 0; at < room_of(table); at++)
        if (*slot_at(table, at))
            count++, posted += ((Entry *)slot_at(table, at))->posted;
    uint64_t *keys, *starts;
    uint32_t *users, *postings;
    PyObject *result = Py_BuildValue("NNNN", new_bytes(count, 8, &keys), new_bytes(count, 4, &users),
                                     new_bytes(count + 1, 8, &starts),
                                     new_bytes(posted, 4, &postings));
    if (!result)
        return NULL;
    Py_BEGIN_ALLOW_THREADS;
    for (size_t at = 0, next = 0; at < room_of(table); at++)
        if (*slot_at(table, at))
            keys[next++] = *slot_at(table, at);
    qsort(keys, count, sizeof *keys, rising);
    starts[0] = 0;
    for (size_t at = 0; at < count; at++) {
        Entry *entry = (Entry *)slot_of(table, keys[at]);
        users[at] = entry->tally.patients;
        starts[at + 1] = starts[at] + entry->posted;
        *entry = (Entry){entry->tally, starts[at], 0, 0, 0};
    }
    invert_pass(corpus, limits, table, postings);
    Py_END_ALLOW_THREADS;
    return result;
}

static PyObject *invert(PyObject *module, PyObject *arguments)
{
    CorpusBuffers in;
    Limits limits;
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*nnn", &in.terms, &in.marks, &in.ends, &in.patients,
                          &limits.per_feature, &limits.per_patient, &limits.with_pairs))
        return NULL;
    Corpus corpus = corpus_in(&in);
    Table table = new_table(sizeof(Entry), 12);
    PyThreadState *state = PyEval_SaveThread();
    int counted = table.slots && invert_pass(&corpus, limits, &table, NULL);
    PyEval_RestoreThread(state);
    PyObject *result = counted ? inverted(&corpus, limits, &table) : PyErr_NoMemory();
    PyMem_RawFree(table.slots);
    release(&in.terms, 4);
    return result;
}

/* Returns 0 if there is no memory. The segments' bounds have been checked. */
static int tally_segments(const Corpus *corpus, const int64_t *segments, size_t count, size_t longest,
                          Lexicon lexicon, Table *table)
{
    uint64_t *features = PyMem_RawMalloc(2 * longest * sizeof *features);
    size_t start, end, each = 0;
    for (; features && each < count && bounds_of(corpus, segments[each], &start, &end); each++) {
        size_t found = lexicon.slots ? loose_features(corpus, start, end, lexicon, features, NULL)
                                     : exact_features(corpus, start, end, features);
        while (found-- && make_room(table))
            count_patient(enter(table, features[found]), corpus->patients[segments[each] / 2]);
    }
    PyMem_RawFree(features);
    return features && table->slots;
}

/* Gathers the tallies of at least `least` patients at the table's start, and sorts them. */
static PyObject *listed(Table *table, Py_ssize_t least)
{
    Tally *tallies = (Tally *)table->slots;
    size_t count = 0, uses = 0;
    for (size_t at = 0; at < room_of(table); at++) {
        uses += tallies[at].patients;
        tallies[count] = tallies[at];
        count += tallies[at].key && tallies[at].patients >= least;
    }
    qsort(tallies, count, sizeof *tallies, rising);
    uint64_t *keys, *patients;
    PyObject *result =
        Py_BuildValue("NNn", new_bytes(count, 8, &keys), new_bytes(count, 8, &patients), uses);
    for (size_t at = 0; result && at < count; at++)
        keys[at] = tallies[at].key, patients[at] = tallies[at].patients;
    return result;
}

static PyObject *tally(PyObject *module, PyObject *arguments)
{
    CorpusBuffers in;
    Py_buffer chosen;
    Py_ssize_t least, lexicon_size = 0;
    Lexicon lexicon = {NULL};
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*y*n|y#", &in.terms, &in.marks, &in.ends, &in.patients,
                          &chosen, &least, &lexicon.slots, &lexicon_size))
        return NULL;
    lexicon.count = lexicon_size / sizeof(Meaning);
    Corpus corpus = corpus_in(&in);
    const int64_t *segments = chosen.buf;
    size_t count = chosen.len / sizeof *segments, checked = 0, terms = 0, longest = 0, start, end;
    for (; checked < count && bounds_of(&corpus, segments[checked], &start, &end); checked++)
        terms += end - start, longest = Py_MAX(longest, end - start);
    PyObject *result = NULL;
    Table table = new_table(sizeof(Tally), terms < 60 ? 8 : terms < 1000 ? 11 : 13);
    if (checked < count) {
        PyErr_SetString(PyExc_ValueError, "the index is damaged");
    } else {
        PyThreadState *state = terms > TERMS_WORTH_THE_GIL ? PyEval_SaveThread() : NULL;
        int counted = tally_segments(&corpus, segments, count, longest, lexicon, &table);
        if (state)
            PyEval_RestoreThread(state);
        result = counted ? listed(&table, least) : PyErr_NoMemory();
    }
    PyMem_RawFree(table.slots);
    release(&in.terms, 4);
    PyBuffer_Release(&chosen);
    return result;
}

static PyObject *company(PyObject *module, PyObject *arguments)
{
    struct {
        CorpusBuffers corpus;
        Py_buffer segments, lexicon, roles, sums, together;
    } in;
    Company out;
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*y*y*y*nw*w*(nn)", &in.corpus.terms, &in.corpus.marks,
                          &in.corpus.ends, &in.corpus.patients, &in.segments, &in.lexicon, &in.roles,
                          &out.least, &in.sums, &in.together, &out.rows, &out.columns))
        return NULL;
    out.roles = in.roles.buf, out.role_count = in.roles.len / sizeof(Role);
    out.sums = in.sums.buf, out.together = in.together.buf;
    Corpus corpus = corpus_in(&in.corpus);
    Lexicon lexicon = {in.lexicon.buf, in.lexicon.len / sizeof(Meaning)};
    const int64_t *segments = in.segments.buf;
    size_t count = 0, terms = 0, start, end;
    while (count < in.segments.len / sizeof *segments && bounds_of(&corpus, segments[count], &start, &end))
        count++, terms += end - start;
    PyThreadState *state = PyEval_SaveThread();
    int found = Py_MAX(terms, out.role_count) < 1 << 24 &&
                find_company(&corpus, segments, count, terms, lexicon, out);
    PyEval_RestoreThread(state);
    release(&in.corpus.terms, sizeof in / sizeof(Py_buffer));
    return found ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyMethodDef methods[] = {{"invert", invert, METH_VARARGS, NULL},
                                {"tally", tally, METH_VARARGS, NULL},
                                {"company", company, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_features", NULL, 0, methods};

PyMODINIT_FUNC PyInit__features(void) { return PyModuleDef_Init(&definition); }
