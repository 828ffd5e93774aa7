/* Sparse logistic regression by Adagrad. _descent.pyi describes it.

   Only +, -, *, / and square roots are used, in a fixed order, so every machine gets the same bits. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "features.h"
#include "question.h"
#include "wording.h"

#define NEGLIGIBLE 2e-3f /* a smaller gradient is not worth a square root */

/* These are the dtypes in descent.py. `squares` sums the squares of a number's gradients. */
typedef struct {
    uint32_t name;
    float ratios[2]; /* in other names' scraps, and in its own name's */
    float correction, squares;
} Cell;

typedef struct {
    uint32_t first_cell;
    float scale, squares;
} Feature;

typedef struct {
    const uint64_t *vocabulary;
    const uint8_t *shared; /* for each name, a bit for each feature */
    Feature *features; /* one more than the vocabulary, for the end of the last one's cells */
    Cell *cells;
    float *biases, *slopes, *squares;
    size_t vocabulary_size, name_count;
    float cell_rate, feature_rate, bias_rate, slope_rate;
} Model;

static void softmax(float *scores, size_t count)
{
    float top = scores[0], total = 0;
    for (size_t at = 0; at < count; at++)
        top = scores[at] > top ? scores[at] : top;
    for (size_t at = 0; at < count; at++)
        scores[at] = scores[at] - top > -30 ? scores[at] - top : -30;
    for (size_t at = 0; at < count; at++) { /* as `exp` in arithmetic.py */
        float x = scores[at] * (1.f / 64);
        x = 1 + x * (1 + x * (1.f / 2 + x * (1.f / 6)));
        x *= x, x *= x, x *= x, x *= x, x *= x, x *= x;
        scores[at] = x;
    }
    for (size_t at = 0; at < count; at++)
        total += scores[at];
    for (size_t at = 0; at < count; at++)
        scores[at] /= total;
}

static void step(Model model, const size_t *rows, size_t count, float length, uint32_t label,
                 float pace, float *restrict errors)
{
    float damping = 1 / sqrtf(length);
    for (size_t name = 0; name < model.name_count; name++)
        errors[name] = model.biases[name] + length * model.slopes[name];
    for (size_t at = 0; at < count; at++) {
        const Feature *feature = model.features + rows[at];
        const Cell *cell = model.cells + feature->first_cell, *end = model.cells + feature[1].first_cell;
        for (float scale = feature->scale; cell < end; cell++)
            errors[cell->name] +=
                damping * (scale * cell->ratios[cell->name == label] + cell->correction);
    }
    softmax(errors, model.name_count);
    errors[label] -= 1;
    for (size_t at = 0; at < count; at++) {
        Feature *feature = model.features + rows[at];
        Cell *cell = model.cells + feature->first_cell, *end = model.cells + feature[1].first_cell;
        float total = 0;
        for (; cell < end; cell++) {
            float gradient = errors[cell->name] * damping;
            total += gradient * cell->ratios[cell->name == label];
            if (fabsf(gradient) > NEGLIGIBLE) {
                cell->squares += gradient * gradient;
                cell->correction -= model.cell_rate * pace * gradient / sqrtf(cell->squares);
            }
        }
        feature->squares += total * total;
        feature->scale -= model.feature_rate * pace * total / sqrtf(feature->squares);
    }
    for (size_t name = 0; name < model.name_count; name++) {
        model.squares[name] += errors[name] * errors[name];
        errors[name] *= pace / sqrtf(model.squares[name]);
    }
    for (size_t name = 0; name < model.name_count; name++) {
        model.biases[name] -= model.bias_rate * errors[name];
        model.slopes[name] -= model.slope_rate * length * errors[name];
    }
}

/* Returns 0 if there is no memory. */
static int descend_on(Model model, const Corpus *scraps, const LittleWords *little,
                      const uint32_t *labels, const float *paces)
{
    size_t room = FEATURES_PER_TERM * longest_segment(scraps), start, end;
    uint64_t *scratch = PyMem_RawCalloc(2 * room, sizeof *scratch);
    Weighted *vector = PyMem_RawCalloc(room, sizeof *vector);
    size_t *rows = PyMem_RawCalloc(room, sizeof *rows);
    float *errors = PyMem_RawCalloc(model.name_count, sizeof *errors);
    int has_memory = scratch && vector && rows && errors;
    for (size_t scrap = 0; has_memory && bounds_of(scraps, scrap, &start, &end); scrap++) {
        size_t count = distinct(scratch, loose_features(scraps, start, end, little, scratch), vector);
        const uint8_t *shared = model.shared + labels[scrap] * (model.vocabulary_size / 8 + 1);
        size_t known = 0, held = 0;
        find_rows(model.vocabulary, model.vocabulary_size, vector, count, rows);
        for (size_t at = 0; at < count; at++)
            if (rows[at] != NO_ROW) {
                known++;
                if (shared[rows[at] / 8] >> rows[at] % 8 & 1)
                    rows[held++] = rows[at];
            }
        if (held)
            step(model, rows, held, length_of(known), labels[scrap], paces[scrap], errors);
    }
    PyMem_RawFree(scratch), PyMem_RawFree(vector), PyMem_RawFree(rows), PyMem_RawFree(errors);
    return has_memory;
}

static PyObject *descend(PyObject *module, PyObject *arguments)
{
    struct {
        Py_buffer terms, marks, ends, little, labels, paces, vocabulary, shared, features, cells, names;
    } in;
    Model model;
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*y*y*y*y*w*w*w*(ffff)", &in.terms, &in.marks, &in.ends,
                          &in.little, &in.labels, &in.paces, &in.vocabulary, &in.shared,
                          &in.features, &in.cells,
                          &in.names, &model.cell_rate, &model.feature_rate, &model.bias_rate,
                          &model.slope_rate))
        return NULL;
    Corpus scraps = {in.terms.buf, in.marks.buf, in.ends.buf, NULL, in.marks.len, in.ends.len / 8};
    model.vocabulary = in.vocabulary.buf, model.vocabulary_size = in.vocabulary.len / 8;
    model.shared = in.shared.buf;
    model.features = in.features.buf, model.cells = in.cells.buf;
    model.name_count = in.names.len / sizeof(float) / 3;
    model.biases = in.names.buf;
    model.slopes = model.biases + model.name_count, model.squares = model.slopes + model.name_count;
    PyThreadState *state = PyEval_SaveThread();
    int done = descend_on(model, &scraps, in.little.buf, in.labels.buf, in.paces.buf);
    PyEval_RestoreThread(state);
    release(&in.terms, sizeof in / sizeof in.terms);
    return done ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyMethodDef methods[] = {{"descend", descend, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_descent", NULL, 0, methods};

PyMODINIT_FUNC PyInit__descent(void) { return PyModuleDef_Init(&definition); }
