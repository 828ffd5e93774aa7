/* The loops that make, check and tabulate replies. _levels.pyi describes each. */
#include "packing.h"

static PyObject *pack(PyObject *module, PyObject *args) {
    Py_buffer places, weights;
    double total;
    int reach, candidates, last = -1;
    if (!PyArg_ParseTuple(args, "y*y*dii", &places, &weights, &total, &reach, &candidates))
        return NULL;
    size_t count = places.len / sizeof(uint16_t);
    for (size_t i = 0; i < count; i++) last = Py_MAX(last, ((uint16_t *)places.buf)[i]);
    PyObject *reply =
        count != weights.len / sizeof(double) ? refuse("each candidate needs one weight")
        : last >= candidates                  ? refuse("a place outside the catalogue")
        : packed(places.buf, weights.buf, count, total, Py_MIN(reach, FULL_REACH));
    PyBuffer_Release(&places), PyBuffer_Release(&weights);
    return reply;
}

static PyObject *fits(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyBytes_Check(args[0])) return refuse("fits takes a reply and two counts");
    Py_ssize_t candidates = PyLong_AsSsize_t(args[1]), most = PyLong_AsSsize_t(args[2]);
    if (PyErr_Occurred()) return NULL;
    return PyBool_FromLong(is_fit(contents(args[0]), PyBytes_GET_SIZE(args[0]), candidates, most));
}

static PyObject *from_support(PyObject *module, PyObject *args) {
    const uint8_t *support;
    Py_ssize_t size, total = 0;
    int is_open;
    if (!PyArg_ParseTuple(args, "y#p", &support, &size, &is_open)) return NULL;
    Py_ssize_t width = is_open ? 4 : 2, count = size / width;
    if (size % width || count > PLACES) Py_RETURN_NONE;
    uint8_t *reply = PyMem_Malloc(count * ENTRY_BYTES + 1), *end = reply;
    if (!reply) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < count; i++, support += width) {
        unsigned given = read16(support + width - 2);
        total += given;
        if (given) end = put(end, is_open ? read16(support) : i, level_of(given / (double)UNIT));
    }
    PyObject *result =
        total <= UNIT ? PyBytes_FromStringAndSize((char *)reply, end - reply) : Py_NewRef(Py_None);
    PyMem_Free(reply);
    return result;
}

static bool name_all(Named *named, PyObject *replies, PyObject *also) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(also); i++) {
        long place = PyLong_AsLong(PyTuple_GET_ITEM(also, i));
        if (place < 0 || place >= PLACES) return false;
        name(named, place);
    }
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(replies); i++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, i);
        if (reply == Py_None) continue;
        if (!is_reply(reply)) return false;
        for (Py_ssize_t at = 0; at < PyBytes_GET_SIZE(reply); at += ENTRY_BYTES)
            name(named, read16(contents(reply) + at));
    }
    number_columns(named);
    return true;
}

static PyObject *tabulated(const Named *named, PyObject *replies) {
    size_t nodes = PyTuple_GET_SIZE(replies), count = named->count;
    PyObject *places = PyBytes_FromStringAndSize(NULL, count * sizeof(uint16_t));
    PyObject *levels = places ? PyBytes_FromStringAndSize(NULL, nodes * count) : NULL;
    if (!levels) {
        Py_XDECREF(places);
        return NULL;
    }
    uint16_t *listed = (uint16_t *)contents(places), columns[PLACES];
    for (unsigned word = 0, at = 0; word < named->used; word++)
        for (uint64_t left = named->words[word]; left; left &= left - 1, at++)
            columns[listed[at] = 64 * word + __builtin_ctzll(left)] = at;
    uint8_t *row = memset(contents(levels), UNNAMED, nodes * count);
    for (size_t node = 0; node < nodes; node++, row += count) {
        PyObject *reply = PyTuple_GET_ITEM(replies, node);
        if (reply == Py_None) continue;
        const uint8_t *at = contents(reply), *end = at + PyBytes_GET_SIZE(reply);
        for (; at < end; at += ENTRY_BYTES) row[columns[read16(at)]] = at[2];
    }
    return Py_BuildValue("NN", places, levels);
}

static PyObject *gather(PyObject *module, PyObject *args) {
    PyObject *replies, *also;
    if (!PyArg_ParseTuple(args, "O!O!", &PyTuple_Type, &replies, &PyTuple_Type, &also)) return NULL;
    Named named;
    named.used = 0;
    return name_all(&named, replies, also) ? tabulated(&named, replies)
                                           : refuse("not replies and places");
}

static int level_in(PyObject *reply, unsigned place) {
    const uint8_t *at = contents(reply), *end = at + PyBytes_GET_SIZE(reply);
    while (at < end && read16(at) < place) at += ENTRY_BYTES;
    return at < end && read16(at) == place ? at[2] : UNNAMED;
}

static PyObject *levels_at(PyObject *module, PyObject *args) {
    PyObject *replies;
    int place;
    if (!PyArg_ParseTuple(args, "O!i", &PyTuple_Type, &replies, &place)) return NULL;
    PyObject *levels = PyBytes_FromStringAndSize(NULL, PyTuple_GET_SIZE(replies));
    for (Py_ssize_t node = 0; levels && node < PyTuple_GET_SIZE(replies); node++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, node);
        if (reply != Py_None && !is_reply(reply)) Py_SETREF(levels, refuse("not replies"));
        else contents(levels)[node] = reply == Py_None ? SILENT : level_in(reply, place);
    }
    return levels;
}

static PyObject *checked_levels(PyObject *module, PyObject *args) {
    PyObject *replies;
    const char *rows;
    Py_ssize_t size;
    struct { int32_t candidates, most, place; } terms;
    if (!PyArg_ParseTuple(args, "O!y#", &PyTuple_Type, &replies, &rows, &size)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(replies);
    if (size != count * (Py_ssize_t)sizeof terms) return refuse("each reply needs its terms");
    PyObject *levels = PyBytes_FromStringAndSize(NULL, count);
    for (Py_ssize_t i = 0; levels && i < count; i++) {
        PyObject *reply = PyTuple_GET_ITEM(replies, i);
        memcpy(&terms, rows + i * sizeof terms, sizeof terms);
        bool is_valid = PyBytes_Check(reply) &&
                        is_fit(contents(reply), Py_SIZE(reply), terms.candidates, terms.most);
        contents(levels)[i] = is_valid ? level_in(reply, terms.place) : SILENT;
    }
    return levels;
}

static PyMethodDef methods[] = {
    {"pack", pack, METH_VARARGS, NULL},
    {"fits", (PyCFunction)(void (*)(void))fits, METH_FASTCALL, NULL},
    {"from_support", from_support, METH_VARARGS, NULL},
    {"gather", gather, METH_VARARGS, NULL},
    {"levels_at", levels_at, METH_VARARGS, NULL},
    {"checked_levels", checked_levels, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_levels", NULL, 0, methods};

PyMODINIT_FUNC PyInit__levels(void) {
    fill_chances();
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, ENTRY_BYTES) < 0 ||
                   PyModule_AddIntMacro(module, FULL_REACH) < 0 ||
                   PyModule_AddIntMacro(module, SILENT) < 0 ||
                   PyModule_AddIntMacro(module, UNNAMED) < 0))
        Py_CLEAR(module);
    return module;
}
