/* The Python face of the kernel. _kernel.pyi describes each function. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "certify.h"
#include "fill.h"
#include "question.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "replies are little-endian, and the kernel reads them in place"
#endif

typedef struct {
    Tree tree;
    Hard hard;
    Py_buffer cutoffs, hard_support;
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
    PyBuffer_Release(&owned->cutoffs), PyBuffer_Release(&owned->hard_support);
    free(owned->tree.minima);
    free(owned);
}

static void free_questions(PyObject *capsule) {
    OwnedQuestions *owned = PyCapsule_GetPointer(capsule, "questions");
    PyBuffer_Release(&owned->support);
    Py_XDECREF(owned->tree);
    free(owned->all.sums), free(owned->all.most), free(owned->all.taken);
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
    const char *slopes;
    Py_ssize_t slopes_size;
    int exact;
    if (!PyArg_ParseTuple(args, "iiiiy#pw*y*i", &tree->nodes, &tree->budget, &tree->cap,
                          &tree->base, &slopes, &slopes_size, &exact, &owned->cutoffs,
                          &owned->hard_support, &owned->hard.rank))
        return NULL;
    if (!is_size(tree->nodes, tree->budget)) return refuse("the size is out of range");
    if (tree->cap < 1 || tree->cap > UNIT) return refuse("the cap is out of range");
    tree->scale = UNIT / tree->cap;
    owned->hard.support = owned->hard_support.buf;
    owned->hard.count = owned->hard_support.len / sizeof(uint16_t) / tree->nodes;
    if (owned->hard.count > MAX_HARD) return refuse("there are too many hard questions");
    size_t row_size = tree->nodes * sizeof(int32_t), size = owned->cutoffs.len;
    int count = tree->slope_count = MIN(slopes_size / row_size, SLOPES);
    if ((exact && (count != SLOPES || !lay_out(tree))) ||
        size != (exact ? size_of(tree, root(tree)) * sizeof(int16_t) : count * sizeof(int32_t)))
        return refuse("the table or the slopes don't match the nodes and the budget");
    for (int s = 0; s < count; s++) memcpy(tree->slopes[s], slopes + s * row_size, row_size);
    tree->minima = calloc(exact ? tree->subtrees[tree->nodes][tree->budget] : 1, sizeof(Minima));
    if (!tree->minima) return PyErr_NoMemory();
    if (exact) tree->table = owned->cutoffs.buf;
    else memcpy(tree->minima, owned->cutoffs.buf, size);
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
    if (!PyArg_ParseTuple(args, "Oy*i", &tree, &owned->support, &all->rank)) return NULL;
    owned->tree = Py_NewRef(tree);
    if (!(all->tree = PyCapsule_GetPointer(tree, "tree"))) return NULL;
    all->support = owned->support.buf;
    all->questions = owned->support.len / sizeof(uint16_t) / all->tree->nodes;
    if (all->rank < 1 || (size_t)all->rank > all->questions || all->questions > UINT16_MAX ||
        !all->tree->table)
        return refuse("there is no table, or the rank or the questions are out of range");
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
    if (!tree->table) return PyLong_FromLong(tree->base + tree->minima[0][0]);
    PyThreadState *state = PyEval_SaveThread();
    Lanes lanes[SLOPES];
    for (int s = 0; s < SLOPES; s++) sum_lanes(tree, tree->slopes[s], 0, lanes[s]);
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

static bool is_power(int power) { return power == 1 || power == 2 || power == 4; }

static PyObject *py_sharpen(PyObject *module, PyObject *args) {
    Py_buffer support;
    Py_ssize_t candidates;
    int power;
    if (!PyArg_ParseTuple(args, "w*ni", &support, &candidates, &power)) return NULL;
    Py_ssize_t replies = candidates > 0 ? support.len / 2 / candidates : 0;
    for (Py_ssize_t reply = 0; reply < replies; reply++)
        sharpen((uint16_t *)support.buf + reply * candidates, candidates, power);
    PyBuffer_Release(&support);
    Py_RETURN_NONE;
}

static bool read_replies(const Tree *tree, PyObject *replies, int power, Question *question) {
    size_t size = question->candidates * sizeof(uint16_t);
    for (int i = 0; i < tree->nodes; i++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, i);
        uint16_t *support = question->support + i * question->stride, most = 0;
        question->left_out_count += reply == Py_None;
        int32_t credit = reply == Py_Ellipsis ? tree->cap * tree->scale : 0;
        question->credit += credit;
        question->stand_in[i] = reply == Py_None ? -FORCED : credit;
        if (question->stand_in[i]) continue;
        if (!PyBytes_Check(reply) || (size_t)PyBytes_GET_SIZE(reply) != size)
            return refuse("a reply doesn't have one value for each candidate");
        memcpy(support, PyBytes_AS_STRING(reply), size);
        for (size_t y = 0; y < question->candidates; y++) most = MAX(most, support[y]);
        if (most > UNIT) return refuse("a reply has support over 1024");
        sharpen(support, question->candidates, power);
    }
    return question->left_out_count <= MIN(question->depth, MAX_NODES / 3) ||
           refuse("too many nodes are missing");
}

static PyObject *list_kept(const Question *question, bool everything) {
    PyObject *list = PyList_New(0);
    for (size_t y = 0; list && y < question->candidates; y++) {
        if (!everything && !question->kept[y]) continue;
        PyObject *pair = Py_BuildValue("(ni)", (Py_ssize_t)y, question->assured[y]);
        if (!pair || PyList_Append(list, pair) < 0) Py_CLEAR(list);
        Py_XDECREF(pair);
    }
    return list;
}

enum { MANY_CANDIDATES = 4096 };

/* A typical question takes microseconds, far less than winning the GIL back can. */
static void release_gil(void *state) {
    if (!*(PyThreadState **)state) *(PyThreadState **)state = PyEval_SaveThread();
}

static void reclaim_gil(const Search *search) {
    PyThreadState *state = *(PyThreadState **)search->context;
    if (state) PyEval_RestoreThread(state);
}

static PyObject *list_everything(Search *search, const Hard *hard, Question *question) {
    return Py_BuildValue("NO", list_kept(question, true), Py_False);
}

static PyObject *list_decided(Search *search, const Hard *hard, Question *question) {
    if (question->candidates >= MANY_CANDIDATES) release_gil(search->context);
    decide(search, hard, question);
    reclaim_gil(search);
    return Py_BuildValue("NN", list_kept(question, false), PyBool_FromLong(question->exact));
}

static PyObject *list_shortfalls(Search *search, const Hard *hard, Question *question) {
    int32_t *shortfalls = question->assured; /* which nothing here needs */
    for (size_t y = 0; y < question->candidates; y++)
        shortfalls[y] = shortfall_of(search, question, y);
    reclaim_gil(search);
    PyObject *list = PyList_New(question->candidates);
    for (size_t y = 0; list && y < question->candidates; y++) {
        PyObject *pair = Py_BuildValue("(ii)", total_of(question, y), shortfalls[y]);
        if (pair) PyList_SET_ITEM(list, y, pair);
        else Py_CLEAR(list);
    }
    return list;
}

typedef PyObject *Listing(Search *, const Hard *, Question *);

/* Checks and adds up the replies, and returns what `listing` makes of them. */
static PyObject *weigh(PyObject *capsule, PyObject *replies, Py_ssize_t count, int power, int depth,
                       int suspects, Listing *listing) {
    const OwnedTree *owned = PyCapsule_GetPointer(capsule, "tree");
    if (!owned) return NULL;
    const Tree *tree = &owned->tree;
    if (depth > tree->budget || suspects < 0 || suspects > tree->budget)
        return refuse("the depth or the suspects are out of range");
    if (PyTuple_GET_SIZE(replies) != tree->nodes || count < 0 || !is_power(power))
        return refuse("the replies, the candidates or the power are out of range");
    size_t stride = (count / WIDTH + 1) * WIDTH;
    Question question = {.candidates = count, .stride = stride, .depth = depth, .suspects = suspects};
    question.support = calloc(stride, tree->nodes * sizeof(uint16_t));
    question.totals = calloc(stride, 2 * sizeof(int32_t) + sizeof(bool));
    int32_t *cheapest = malloc(tree->slope_count * places(tree) * sizeof(int32_t));
    PyObject *result = NULL;
    if (!question.support || !question.totals || !cheapest) {
        PyErr_NoMemory();
    } else if (read_replies(tree, replies, power, &question)) {
        question.assured = question.totals + stride;
        question.kept = (bool *)(question.assured + stride);
        add_up(tree, &question);
        PyThreadState *state = NULL;
        Search search;
        search.tree = tree, search.unused = tree->budget - depth;
        search.steps = 0, search.when_long = release_gil, search.context = &state;
        for (int s = 0; s < tree->slope_count; s++) search.cheapest[s] = cheapest + s * places(tree);
        result = listing(&search, &owned->hard, &question);
    }
    free(question.support), free(question.totals), free(cheapest);
    return result;
}

static PyObject *py_decide(PyObject *module, PyObject *args) {
    PyObject *capsule, *replies;
    Py_ssize_t count;
    int power, depth, suspects, everything;
    if (!PyArg_ParseTuple(args, "OO!niiip", &capsule, &PyTuple_Type, &replies, &count, &power,
                          &depth, &suspects, &everything))
        return NULL;
    Listing *listing = everything ? list_everything : list_decided;
    return weigh(capsule, replies, count, power, depth, suspects, listing);
}

static PyObject *py_shortfalls(PyObject *module, PyObject *args) {
    PyObject *capsule, *replies;
    Py_ssize_t count;
    int power, depth;
    if (!PyArg_ParseTuple(args, "OO!nii", &capsule, &PyTuple_Type, &replies, &count, &power, &depth))
        return NULL;
    return weigh(capsule, replies, count, power, depth, 0, list_shortfalls);
}

static PyMethodDef methods[] = {
    {"measure", py_measure, METH_VARARGS, NULL},
    {"tree", py_tree, METH_VARARGS, NULL},
    {"questions", py_questions, METH_VARARGS, NULL},
    {"fill", py_fill, METH_VARARGS, NULL},
    {"summarise", py_summarise, METH_O, NULL},
    {"prove", py_prove, METH_VARARGS, NULL},
    {"sharpen", py_sharpen, METH_VARARGS, NULL},
    {"decide", py_decide, METH_VARARGS, NULL},
    {"shortfalls", py_shortfalls, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModule_Create(&definition); }
