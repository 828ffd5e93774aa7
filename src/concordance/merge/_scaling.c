/* The two loops of scaling.py that run once for every reply: on a node, and on the hub. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

static PyObject *shares(PyObject *module, PyObject *args) {
    Py_buffer weights;
    double total;
    int unit, step;
    if (!PyArg_ParseTuple(args, "y*dii", &weights, &total, &unit, &step)) return NULL;
    Py_ssize_t count = weights.len / sizeof(double);
    PyObject *reply = PyBytes_FromStringAndSize(NULL, 2 * count);
    for (Py_ssize_t y = 0; reply && y < count; y++) {
        double weight = ((const double *)weights.buf)[y];
        if (!(0 <= weight && weight <= total && isfinite(total))) {
            Py_SETREF(reply, Py_NewRef(Py_None));
            break;
        }
        int support = weight ? (int)(weight / total * unit) : 0;
        if (step > 1) support -= support % step;
        PyBytes_AS_STRING(reply)[2 * y] = support & 255;
        PyBytes_AS_STRING(reply)[2 * y + 1] = support >> 8;
    }
    PyBuffer_Release(&weights);
    return reply;
}

static PyObject *spent(PyObject *module, PyObject *reply) {
    const uint8_t *bytes = (const uint8_t *)PyBytes_AsString(reply);
    if (!bytes) return NULL;
    uint64_t total = 0;
    for (Py_ssize_t y = 0, count = PyBytes_GET_SIZE(reply) / 2; y < count; y++)
        total += bytes[2 * y] | bytes[2 * y + 1] << 8;
    return PyLong_FromUnsignedLongLong(total);
}

static PyMethodDef methods[] = {
    {"shares", shares, METH_VARARGS, NULL},
    {"spent", spent, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scaling", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scaling(void) { return PyModule_Create(&definition); }
