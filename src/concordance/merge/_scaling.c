/* The two loops of scaling.py that run once for every reply: on a node, and on the hub. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

#include "unit.h"

#define FEWEST_STEPS 16 /* in any support that is rounded */

static PyObject *shares(PyObject *module, PyObject *args) {
    Py_buffer weights;
    double total;
    int largest_step;
    if (!PyArg_ParseTuple(args, "y*di", &weights, &total, &largest_step)) return NULL;
    Py_ssize_t count = weights.len / sizeof(double);
    PyObject *reply = PyBytes_FromStringAndSize(NULL, 2 * count);
    for (Py_ssize_t y = 0; reply && y < count; y++) {
        double weight = ((const double *)weights.buf)[y];
        if (!(0 <= weight && weight <= total && isfinite(total))) {
            Py_SETREF(reply, Py_NewRef(Py_None));
            break;
        }
        int support = weight ? (int)(weight / total * UNIT) : 0;
        int step = 1;
        while (2 * step <= largest_step && 2 * step * FEWEST_STEPS <= support) step *= 2;
        support -= support % step;
        PyBytes_AS_STRING(reply)[2 * y] = support & 255;
        PyBytes_AS_STRING(reply)[2 * y + 1] = support >> 8;
    }
    PyBuffer_Release(&weights);
    return reply;
}

static PyObject *fits(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "fits takes a reply and a count");
    const uint8_t *bytes = (const uint8_t *)PyBytes_AsString(args[0]);
    if (!bytes) return NULL;
    Py_ssize_t size = PyBytes_GET_SIZE(args[0]), candidates = PyLong_AsSsize_t(args[1]);
    if (candidates == -1 && PyErr_Occurred()) return NULL;
    if (size % 2 || size / 2 != candidates) Py_RETURN_FALSE;
    uint64_t total = 0;
    for (Py_ssize_t y = 0; y < candidates; y++) total += bytes[2 * y] | bytes[2 * y + 1] << 8;
    return PyBool_FromLong(total <= UNIT);
}

static PyMethodDef methods[] = {
    {"shares", shares, METH_VARARGS, NULL},
    {"fits", (PyCFunction)(void (*)(void))fits, METH_FASTCALL, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scaling", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scaling(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntConstant(module, "UNIT", UNIT) < 0) Py_CLEAR(module);
    return module;
}
