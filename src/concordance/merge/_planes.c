/* The tests of planes.py. _planes.pyi describes the function. */
#include "replies.h"

#define MANY 1000 /* candidates, for which other threads may run */

/* The sum of the `places` largest that are positive, or else any lower bound that is `enough`.
 *
 * That sum is the least, over t, of `places` * t and all the excess over t. */
static int64_t gain(const int32_t *each, size_t count, int64_t places, int64_t enough) {
    int32_t low = 0, high = 0;
    for (size_t at = 0; at < count; at++) high = Py_MAX(high, each[at]);
    for (int32_t t = 0;; t = low + (high - low) / 2) {
        int32_t over = 0, sum = 0;
        for (size_t at = 0; at < count; at++) over += each[at] > t, sum += each[at] > t ? each[at] : 0;
        if (over > places) {
            if (places * t >= enough) return places * t;
            low = t + 1;
        } else {
            int64_t bound = sum + (places - over) * t; /* from above. It is exact at the least such t. */
            if (sum >= enough) return sum;
            if (t == low) return bound;
            high = t;
        }
    }
}

static PyObject *shortfalls(PyObject *module, PyObject *args) {
    const int32_t *planes;
    const uint16_t *votes;
    const bool *is_left_out;
    Py_ssize_t planes_size, votes_size, nodes, places;
    int is_exact;
    if (!PyArg_ParseTuple(args, "y#y#y#np", &planes, &planes_size, &votes, &votes_size, &is_left_out, &nodes,
                          &places, &is_exact))
        return NULL;
    if (!nodes || nodes >= PLACES || planes_size % (4 * (1 + nodes)) || votes_size % (2 * nodes))
        return refuse("the planes and the votes don't match");
    size_t count = planes_size / (4 * (1 + nodes)), candidates = votes_size / (2 * nodes);
    PyObject *result = PyByteArray_FromStringAndSize(NULL, candidates * sizeof(int32_t));
    int32_t *floors = result ? PyMem_Calloc(count + 2 * nodes, sizeof(int32_t)) : NULL;
    if (!floors) return Py_XDECREF(result), PyErr_NoMemory();
    int32_t *lacking = (int32_t *)PyByteArray_AS_STRING(result), *own = floors + count, *each = own + nodes;
    PyThreadState *paused = candidates >= MANY ? PyEval_SaveThread() : NULL;
    for (size_t plane = 0; plane < count; plane++) floors[plane] = planes[plane * (1 + nodes)];
    memset(lacking, 0, candidates * sizeof(int32_t));
    for (Py_ssize_t node = 0; node < nodes; node++) {
        places -= is_left_out[node];
        for (size_t plane = 0; is_left_out[node] && plane < count; plane++)
            floors[plane] -= planes[plane * (1 + nodes) + 1 + node];
        for (size_t y = 0; !is_left_out[node] && y < candidates; y++) lacking[y] += votes[node * candidates + y];
    }
    for (size_t y = 0; y < candidates; y++) {
        int64_t total = lacking[y], most = Py_MAX(count ? floors[0] - total : 0, 0);
        bool is_gathered = false;
        for (size_t plane = 1; plane < count && (is_exact || !most); plane++) {
            int64_t needed = floors[plane] - total;
            if (needed <= most) continue;
            for (Py_ssize_t node = 0; !is_gathered && node < nodes; node++)
                own[node] = is_left_out[node] ? INT32_MAX / 2 : votes[node * candidates + y];
            is_gathered = true;
            const int32_t *slopes = planes + plane * (1 + nodes) + 1;
            for (Py_ssize_t node = 0; node < nodes; node++) each[node] = slopes[node] - own[node];
            int64_t short_by = needed - gain(each, nodes, Py_MAX(places, 0), needed - most);
            most = Py_MAX(most, short_by);
        }
        lacking[y] = most;
    }
    if (paused) PyEval_RestoreThread(paused);
    PyMem_Free(floors);
    return result;
}

static PyMethodDef methods[] = {{"shortfalls", shortfalls, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_planes", NULL, 0, methods};

PyMODINIT_FUNC PyInit__planes(void) { return PyModule_Create(&definition); }
