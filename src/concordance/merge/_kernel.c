/* The Python face of the kernel. _kernel.pyi describes each function. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "certify.h"
#include "fill.h"
#include "question.h"

typedef struct {
    Tree tree;
    Py_buffer cutoffs;
} OwnedTree;

typedef struct {
    Questions all;
    Py_buffer support;
    PyObject *tree;
} OwnedQuestions;

static PyObject *refuse(const char *reason) {
    PyErr_SetString(PyExc_ValueError, reason);
    return NULL;
}

static void free_tree(PyObject *capsule) {
    OwnedTree *owned = PyCapsule_GetPointer(capsule, "tree");
    PyBuffer_Release(&owned->cutoffs);
    free(owned->tree.minima);
    free(owned);
}

static void free_questions(PyObject *capsule) {
    OwnedQuestions *owned = PyCapsule_GetPointer(capsule, "questions");
    PyBuffer_Release(&owned->support);
    Py_XDECREF(owned->tree);
    free(owned->all.sums), free(owned->all.spans), free(owned->all.taken);
    free(owned);
}

static PyObject *new_capsule(size_t size, const char *name, PyCapsule_Destructor destructor) {
    void *owned = calloc(1, size);
    if (!owned) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(owned, name, destructor);
    if (!capsule) free(owned);
    return capsule;
}

static bool is_size(int nodes, int budget) {
    return 0 <= budget && budget < nodes && nodes <= MAX_NODES;
}

static PyObject *py_measure(PyObject *module, PyObject *args) {
    int nodes, budget;
    if (!PyArg_ParseTuple(args, "ii", &nodes, &budget)) return NULL;
    if (!is_size(nodes, budget)) return refuse("the nodes or the budget are out of range");
    Tree *tree = malloc(sizeof(Tree));
    if (!tree) return PyErr_NoMemory();
    tree->nodes = nodes, tree->budget = budget;
    PyObject *result = Py_None;
    if (lay_out(tree)) {
        long long entries = size_of(tree, root(tree)), subtrees = tree->subtrees[nodes][budget];
        result = Py_BuildValue("LL", entries, entries * 2 + subtrees * (long long)sizeof(Minima));
    } else {
        Py_INCREF(result);
    }
    free(tree);
    return result;
}

static PyObject *open_tree(PyObject *capsule, PyObject *args) {
    OwnedTree *owned = PyCapsule_GetPointer(capsule, "tree");
    Tree *tree = &owned->tree;
    const char *order, *slopes;
    Py_ssize_t row_size, slopes_size;
    if (!PyArg_ParseTuple(args, "y#iiy#w*", &order, &row_size, &tree->budget, &tree->base, &slopes,
                          &slopes_size, &owned->cutoffs))
        return NULL;
    tree->nodes = MIN(row_size / sizeof(int32_t), MAX_NODES + 1);
    if (!is_size(tree->nodes, tree->budget) || row_size % sizeof(int32_t))
        return refuse("the size is out of range");
    if (slopes_size != SLOPES * row_size || !lay_out(tree) ||
        (size_t)owned->cutoffs.len != size_of(tree, root(tree)) * sizeof(int16_t))
        return refuse("the table or the slopes don't match the nodes and the budget");
    memcpy(tree->order, order, row_size);
    for (int i = 0; i < tree->nodes; i++)
        if (tree->order[i] < 0 || tree->order[i] >= tree->nodes) return refuse("not an order");
    for (int s = 0; s < SLOPES; s++) memcpy(tree->slopes[s], slopes + s * row_size, row_size);
    tree->minima = calloc(tree->subtrees[tree->nodes][tree->budget], sizeof(Minima));
    if (!tree->minima) return PyErr_NoMemory();
    tree->table = owned->cutoffs.buf;
    return Py_NewRef(capsule);
}

static PyObject *py_tree(PyObject *module, PyObject *args) {
    PyObject *capsule = new_capsule(sizeof(OwnedTree), "tree", free_tree);
    PyObject *opened = capsule ? open_tree(capsule, args) : NULL;
    Py_XDECREF(capsule);
    return opened;
}

static PyObject *open_questions(PyObject *capsule, PyObject *args) {
    OwnedQuestions *owned = PyCapsule_GetPointer(capsule, "questions");
    Questions *all = &owned->all;
    PyObject *tree;
    const char *slopes;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "Oy*iiy#", &tree, &owned->support, &all->rank, &all->scale, &slopes,
                          &size))
        return NULL;
    owned->tree = Py_NewRef(tree);
    if (!(all->tree = PyCapsule_GetPointer(tree, "tree"))) return NULL;
    all->support = owned->support.buf;
    all->questions = owned->support.len / sizeof(uint16_t) / all->tree->nodes;
    if (all->rank < 1 || (size_t)all->rank > all->questions || all->questions > UINT16_MAX ||
        all->scale < 1 || all->scale > UNIT || (size_t)size != all->tree->nodes * sizeof(int32_t))
        return refuse("the rank, the questions, the scale or the slopes are out of range");
    memcpy(all->slopes, slopes, size);
    PyThreadState *state = PyEval_SaveThread();
    bool allocated = prepare_questions(all);
    PyEval_RestoreThread(state);
    return allocated ? Py_NewRef(capsule) : PyErr_NoMemory();
}

static PyObject *py_questions(PyObject *module, PyObject *args) {
    PyObject *capsule = new_capsule(sizeof(OwnedQuestions), "questions", free_questions);
    PyObject *opened = capsule ? open_questions(capsule, args) : NULL;
    Py_XDECREF(capsule);
    return opened;
}

static PyObject *py_fill(PyObject *module, PyObject *args) {
    PyObject *capsule;
    int first, last;
    if (!PyArg_ParseTuple(args, "Oii", &capsule, &first, &last)) return NULL;
    const Questions *all = PyCapsule_GetPointer(capsule, "questions");
    if (!all) return NULL;
    PyThreadState *state = PyEval_SaveThread();
    bool allocated = fill_entries(all, first, last);
    PyEval_RestoreThread(state);
    return allocated ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyObject *py_summarise(PyObject *module, PyObject *capsule) {
    const Tree *tree = PyCapsule_GetPointer(capsule, "tree");
    if (!tree) return NULL;
    PyThreadState *state = PyEval_SaveThread();
    Lanes lanes[SLOPES];
    for (int s = 0; s < SLOPES; s++) sum_lanes(tree, tree->slopes[s], lanes[s]);
    summarise(tree, root(tree), lanes);
    PyEval_RestoreThread(state);
    return PyLong_FromLong(tree->base + tree->minima[0][0]);
}

/* The cases that a pause left, innermost first. */
static PyObject *list_cases(const Proof *proof, const Gap *gaps, const bool *open, int budget) {
    PyObject *cases = PyList_New(budget - proof->paused_at + 1);
    for (int k = budget; cases && k >= proof->paused_at; k--) {
        Py_ssize_t size = proof->counts[k] * sizeof(Gap), nodes = proof->nodes;
        PyObject *one = Py_BuildValue("y#y#i", gaps, size, open, nodes, k);
        if (one) PyList_SET_ITEM(cases, k - proof->paused_at, one);
        else Py_CLEAR(cases);
        gaps += proof->counts[k], open += nodes;
    }
    return cases;
}

static bool are_among(const Gap *gaps, size_t count, size_t questions) {
    for (size_t j = 0; j < count; j++)
        if ((size_t)gaps[j].question >= questions) return false;
    return count <= UINT16_MAX;
}

static PyObject *py_prove(PyObject *module, PyObject *args) {
    Py_buffer takes, by_take;
    const char *first_gaps, *first_open;
    Py_ssize_t gaps_size, nodes;
    int budget, rank;
    long long work;
    if (!PyArg_ParseTuple(args, "y*y*(y#y#i)iL", &takes, &by_take, &first_gaps, &gaps_size,
                          &first_open, &nodes, &budget, &rank, &work))
        return NULL;
    size_t count = gaps_size / sizeof(Gap);
    Proof proof = {MIN(nodes, MAX_NODES + 1), rank, takes.buf, by_take.buf, work};
    PyObject *result = NULL;
    Gap *gaps = NULL;
    if (!is_size(proof.nodes, budget) || takes.len != by_take.len) {
        refuse("the takes don't match the nodes and the budget");
    } else if (!(gaps = malloc((budget + 1) * (count * sizeof(Gap) + nodes)))) {
        PyErr_NoMemory();
    } else if (!are_among(memcpy(gaps, first_gaps, count * sizeof(Gap)), count, takes.len / 2 / nodes)) {
        refuse("the takes don't match the gaps");
    } else {
        bool *open = memcpy(gaps + (budget + 1) * count, first_open, nodes);
        PyThreadState *state = PyEval_SaveThread();
        Verdict verdict = holds(&proof, gaps, count, open, budget);
        PyEval_RestoreThread(state);
        PyObject *cases = verdict == PAUSED ? list_cases(&proof, gaps, open, budget) : PyList_New(0);
        result = Py_BuildValue("NLN", PyBool_FromLong(verdict == REFUTED), work - proof.work, cases);
    }
    free(gaps);
    PyBuffer_Release(&takes), PyBuffer_Release(&by_take);
    return result;
}

enum { MANY_CANDIDATES = 4096 };

/* A typical question takes microseconds, far less than winning the GIL back can. */
static void release_gil(void *state) {
    if (!*(PyThreadState **)state) *(PyThreadState **)state = PyEval_SaveThread();
}

typedef void Finding(Search *, const Question *, size_t y, void *results);

static void find_kept(Search *search, const Question *question, size_t y, void *results) {
    ((bool *)results)[y] = reaches_a_cutoff(search, question, y, question->totals[y]);
}

static void find_shortfall(Search *search, const Question *question, size_t y, void *results) {
    ((int32_t *)results)[y] = shortfall_of(search, question, y);
}

static PyObject *find_all(const Tree *tree, Question *question, Finding *find, void *results) {
    int32_t *cheapest = malloc(SLOPES * places(tree) * sizeof(int32_t));
    question->totals = calloc(question->candidates + 1, sizeof(int32_t));
    PyObject *result = NULL;
    if (!question->totals || !cheapest) {
        PyErr_NoMemory();
    } else if (question->left_out_count > tree->budget || !add_up(tree, question)) {
        refuse("too many nodes are left out, or a vote is over 1024");
    } else {
        PyThreadState *state = NULL;
        Search search;
        search.tree = tree, search.steps = 0;
        search.when_long = release_gil, search.context = &state;
        for (int s = 0; s < SLOPES; s++) search.cheapest[s] = cheapest + s * places(tree);
        if (question->candidates >= MANY_CANDIDATES) release_gil(&state);
        for (size_t y = 0; y < question->candidates; y++) find(&search, question, y, results);
        if (state) PyEval_RestoreThread(state);
        result = Py_NewRef(Py_None);
    }
    free(question->totals), free(cheapest);
    return result;
}

/* Checks the votes, and writes what `find` makes of each candidate. */
static PyObject *weigh(PyObject *args, Finding *find, size_t result_size) {
    PyObject *capsule, *result = NULL;
    Py_buffer votes, results;
    const char *is_left_out;
    Py_ssize_t nodes;
    if (!PyArg_ParseTuple(args, "Oy*y#w*", &capsule, &votes, &is_left_out, &nodes, &results))
        return NULL;
    const Tree *tree = PyCapsule_GetPointer(capsule, "tree");
    Question question;
    question.candidates = results.len / result_size, question.left_out_count = 0;
    if (tree && nodes == tree->nodes &&
        (size_t)votes.len == nodes * question.candidates * sizeof(uint16_t)) {
        for (int i = 0; i < nodes; i++) {
            const uint16_t *row = (uint16_t *)votes.buf + tree->order[i] * question.candidates;
            question.votes[i] = is_left_out[tree->order[i]] ? NULL : row;
            question.left_out_count += is_left_out[i] != 0;
        }
        result = find_all(tree, &question, find, results.buf);
    } else if (tree) {
        refuse("the votes don't match the nodes and the candidates");
    }
    PyBuffer_Release(&votes), PyBuffer_Release(&results);
    return result;
}

static PyObject *py_keep(PyObject *module, PyObject *args) {
    return weigh(args, find_kept, sizeof(bool));
}

static PyObject *py_shortfalls(PyObject *module, PyObject *args) {
    return weigh(args, find_shortfall, sizeof(int32_t));
}

static PyMethodDef methods[] = {
    {"measure", py_measure, METH_VARARGS, NULL},
    {"tree", py_tree, METH_VARARGS, NULL},
    {"questions", py_questions, METH_VARARGS, NULL},
    {"fill", py_fill, METH_VARARGS, NULL},
    {"summarise", py_summarise, METH_O, NULL},
    {"prove", py_prove, METH_VARARGS, NULL},
    {"keep", py_keep, METH_VARARGS, NULL},
    {"shortfalls", py_shortfalls, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModule_Create(&definition); }
