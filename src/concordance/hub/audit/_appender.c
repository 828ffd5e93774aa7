/* The thread of appender.py. It takes orders from one pipe, and gives reports on another. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <time.h>
#include <unistd.h>

#ifdef __APPLE__
#define fdatasync fsync
#endif

#define MOST_ORDERS 64 /* that are unreported, so that neither pipe ever fills */

typedef struct {
    int descriptor;
    long long offset;
    size_t size;
    char bytes[];
} Order;

typedef struct {
    int orders, error;
    double took_s;
} Report;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static int write_whole(const Order *order) {
    for (size_t done = 0; done < order->size;) {
        ssize_t more =
            pwrite(order->descriptor, order->bytes + done, order->size - done, order->offset + done);
        if (more < 0 && errno != EINTR) return errno;
        if (more > 0) done += more;
    }
    return 0;
}

/* Carries out the first orders, as far as they are for one file. */
static Report append(Order **orders, int count) {
    Report report = {.took_s = -now_s()};
    int descriptor = orders[0]->descriptor;
    for (; report.orders < count && orders[report.orders]->descriptor == descriptor; report.orders++) {
        if (!report.error) report.error = write_whole(orders[report.orders]);
        free(orders[report.orders]);
    }
    while (!report.error && fdatasync(descriptor) < 0)
        if (errno != EINTR) report.error = errno;
    report.took_s += now_s();
    return report;
}

static PyObject *serve(PyObject *module, PyObject *args) {
    int from, to;
    if (!PyArg_ParseTuple(args, "ii", &from, &to)) return NULL;
    Py_BEGIN_ALLOW_THREADS;
    Order *orders[MOST_ORDERS];
    for (ssize_t size; (size = read(from, orders, sizeof orders)) > 0 || (size && errno == EINTR);)
        for (int done = 0, count = size / (ssize_t)sizeof *orders; done < count;) {
            Report report = append(orders + done, count - done);
            while (write(to, &report, sizeof report) < 0 && errno == EINTR) continue;
            done += report.orders;
        }
    Py_END_ALLOW_THREADS;
    Py_RETURN_NONE;
}

static PyObject *order(PyObject *module, PyObject *args) {
    int to, descriptor;
    const char *bytes;
    Py_ssize_t size;
    long long offset;
    if (!PyArg_ParseTuple(args, "iiy#L", &to, &descriptor, &bytes, &size, &offset)) return NULL;
    Order *made = malloc(sizeof(Order) + size);
    if (!made) return PyErr_NoMemory();
    made->descriptor = descriptor, made->offset = offset, made->size = size;
    memcpy(made->bytes, bytes, size);
    if (write(to, &made, sizeof made) == sizeof made) Py_RETURN_NONE;
    PyErr_SetFromErrno(PyExc_OSError);
    free(made);
    return NULL;
}

static PyMethodDef methods[] = {
    {"serve", serve, METH_VARARGS, NULL},
    {"order", order, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_appender", NULL, 0, methods};

PyMODINIT_FUNC PyInit__appender(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, MOST_ORDERS) < 0) Py_CLEAR(module);
    return module;
}
