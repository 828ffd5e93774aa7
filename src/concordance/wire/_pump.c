/* The thread of pump.py, which moves sealed bytes and never looks at them. _pump.pyi has the calls.
 *
 * The event loop and the thread post parcels to each other, and share nothing else but two counts
 * for each line. A line's first parcel opens it. Its last closes it, and comes back to free it.
 */
#include <Python.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define READ_BYTES (20 << 10)
#define MOST_UNTAKEN_BYTES (2 << 20) /* of one line. The rest stays in its socket. */
#define HOLD_MS 1

typedef enum { OPEN, DATA, END, CLOSE } Kind;

typedef struct Parcel {
    struct Parcel *next;
    struct Line *line;
    Kind kind;
    size_t size, sent; /* a DATA parcel's bytes follow it. The other kinds are part of their line. */
} Parcel;

typedef struct {
    Parcel *first, *last;
    long turns; /* that end once these parcels are dealt with */
    bool is_last;
} Queue;

typedef struct Line {
    Parcel opening, ending, closing;
    int socket;
    atomic_size_t unsent_bytes, untaken_bytes;
    /* The loop's: */
    PyObject *handle;
    bool is_closed;
    Py_ssize_t place; /* of its last read, in the list that `take` made or is making */
    /* The thread's: */
    struct Line *next;
    Queue unsent;
    bool has_ended, has_spoken, is_awaited;
} Line;

/* One end of the post. `bell` is readable while `inbox` may have something. */
typedef struct {
    Queue inbox, outbox;
    int bell;
} Side;

typedef struct {
    pthread_mutex_t lock; /* for both inboxes */
    Side loop, thread;
    PyObject *flush_soon; /* the loop's, until its last flush */
    long untold_turns; /* the loop's. Only a `take` that ran out of memory leaves any. */
    Line *lines; /* this and the next are the thread's */
    size_t count;
} Pump;

static void join(Queue *queue, Queue more) {
    if (more.first) {
        *(queue->first ? &queue->last->next : &queue->first) = more.first;
        queue->last = more.last;
    }
    queue->turns += more.turns;
    queue->is_last |= more.is_last;
}

static void push(Queue *queue, Parcel *parcel) {
    parcel->next = NULL;
    join(queue, (Queue){.first = parcel, .last = parcel});
}

static Parcel *pop(Queue *queue) {
    Parcel *parcel = queue->first;
    if (parcel) queue->first = parcel->next;
    return parcel;
}

static Parcel *parcel_of(Line *line, const void *bytes, size_t size) {
    Parcel *parcel = malloc(sizeof(Parcel) + size);
    if (parcel) {
        *parcel = (Parcel){.line = line, .kind = DATA, .size = size};
        memcpy(parcel + 1, bytes, size);
    }
    return parcel;
}

static void post(Pump *pump, Side *from, Side *to) {
    pthread_mutex_lock(&pump->lock);
    bool has_rung = to->inbox.first || to->inbox.turns;
    join(&to->inbox, from->outbox);
    pthread_mutex_unlock(&pump->lock);
    from->outbox = (Queue){0};
    if (!has_rung) send(from->bell, "", 1, 0); /* if that is full, it is ringing already */
}

/* Always `collect` afterwards. */
static void silence(Side *side) {
    char rings[64];
    recv(side->bell, rings, sizeof rings, 0);
}

static Queue collect(Pump *pump, Side *side) {
    pthread_mutex_lock(&pump->lock);
    Queue inbox = side->inbox;
    side->inbox = (Queue){0};
    pthread_mutex_unlock(&pump->lock);
    return inbox;
}

/* The thread */

static void drop_unsent(Line *line) {
    while (line->unsent.first) free(pop(&line->unsent));
    line->unsent_bytes = 0;
}

static void end(Pump *pump, Line *line) {
    line->has_ended = true, line->is_awaited = false;
    drop_unsent(line);
    push(&pump->thread.outbox, &line->ending);
}

static bool would_block(void) { return errno == EAGAIN || errno == EINTR; }

/* Returns how many bytes the socket took, or -1 once the line has ended. */
static ssize_t send_some(Pump *pump, Parcel *parcel) {
    char *rest = (char *)(parcel + 1) + parcel->sent;
    ssize_t sent = send(parcel->line->socket, rest, parcel->size - parcel->sent, 0);
    if (sent >= 0) parcel->sent += sent;
    else if (would_block()) sent = 0;
    else end(pump, parcel->line);
    return sent;
}

static void send_new(Pump *pump, Parcel *parcel) {
    Line *line = parcel->line;
    /* A peer that ignored the last write has stalled, and must not hold up the others' replies. */
    line->is_awaited = line->has_spoken && !line->has_ended, line->has_spoken = false;
    if (!line->has_ended && !line->unsent.first) send_some(pump, parcel);
    if (line->has_ended || parcel->sent == parcel->size) {
        free(parcel);
    } else {
        line->unsent_bytes += parcel->size - parcel->sent;
        push(&line->unsent, parcel);
    }
}

static void send_more(Pump *pump, Line *line) {
    for (ssize_t sent; line->unsent.first && (sent = send_some(pump, line->unsent.first)) > 0;) {
        line->unsent_bytes -= sent;
        if (line->unsent.first->sent == line->unsent.first->size) free(pop(&line->unsent));
    }
}

static bool may_read(Line *line) {
    return !line->has_ended && line->untaken_bytes < MOST_UNTAKEN_BYTES;
}

static void read_all(Pump *pump, Line *line) {
    char bytes[READ_BYTES];
    ssize_t size = READ_BYTES;
    while (size == READ_BYTES && may_read(line)) {
        if ((size = recv(line->socket, bytes, READ_BYTES, 0)) < 0 && would_block()) return;
        Parcel *parcel = size > 0 ? parcel_of(line, bytes, size) : NULL;
        if (!parcel) {
            end(pump, line);
            return;
        }
        line->untaken_bytes += sizeof(Parcel) + size;
        line->has_spoken = true, line->is_awaited = false;
        push(&pump->thread.outbox, parcel);
    }
}

static void close_line(Pump *pump, Line *line) {
    Line **place = &pump->lines;
    while (*place != line) place = &(*place)->next;
    *place = line->next, pump->count--;
    drop_unsent(line);
    close(line->socket);
    push(&pump->thread.outbox, &line->closing);
}

/* Waits, and then serves every socket that is ready. Returns a line that is still awaited. */
static Line *serve_sockets(Pump *pump, int timeout_ms) {
    struct pollfd polls[1 + pump->count], *at = polls;
    *at++ = (struct pollfd){.fd = pump->thread.bell, .events = POLLIN};
    for (Line *line = pump->lines; line; line = line->next) {
        short events = (may_read(line) ? POLLIN : 0) | (line->unsent.first ? POLLOUT : 0);
        *at++ = (struct pollfd){.fd = events ? line->socket : -1, .events = events};
        if (timeout_ms && !(events & POLLIN) && !line->has_ended) timeout_ms = HOLD_MS;
    }
    while (poll(polls, 1 + pump->count, timeout_ms) < 0 && errno == EINTR) continue;
    if ((at = polls)->revents) silence(&pump->thread);
    Line *awaited = NULL;
    for (Line *line = pump->lines; at++, line; line = line->next) {
        if (at->revents & ~POLLOUT) read_all(pump, line);
        if (at->revents & ~POLLIN) send_more(pump, line);
        if (line->is_awaited && may_read(line)) awaited = line;
    }
    return awaited;
}

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void serve(Pump *pump) {
    Queue *news = &pump->thread.outbox, orders = {0};
    double until_ms = 0; /* for which the news may be held, if there is any */
    while (!orders.is_last) {
        orders = collect(pump, &pump->thread);
        for (Parcel *parcel; (parcel = pop(&orders));) {
            Line *line = parcel->line;
            if (parcel->kind == DATA) send_new(pump, parcel);
            else if (parcel->kind == CLOSE) close_line(pump, line);
            else line->next = pump->lines, pump->lines = line, pump->count++;
        }
        news->turns = orders.turns;
        bool is_due = orders.turns || orders.is_last;
        Line *awaited = serve_sockets(pump, is_due || news->first ? 0 : -1);
        if (!is_due && !news->first) continue;
        if (!until_ms) until_ms = now_ms() + HOLD_MS;
        if (is_due || !awaited || now_ms() >= until_ms) {
            post(pump, &pump->thread, &pump->loop);
            until_ms = 0;
        } else { /* all are wanted, so it is enough to watch for one */
            struct pollfd polls[] = {{pump->thread.bell, POLLIN, 0}, {awaited->socket, POLLIN, 0}};
            poll(polls, 2, HOLD_MS);
            if (polls->revents) silence(&pump->thread);
        }
    }
}

/* The event loop */

static void free_handle(PyObject *handle) {
    PyMem_Free(PyCapsule_GetPointer(handle, PyCapsule_GetName(handle)));
}

static PyObject *new_handle(const char *name, size_t size) {
    void *memory = PyMem_Calloc(1, size);
    PyObject *handle = memory ? PyCapsule_New(memory, name, free_handle) : PyErr_NoMemory();
    if (!handle) PyMem_Free(memory);
    return handle;
}

static int as_pump(PyObject *handle, Pump **pump) {
    return (*pump = PyCapsule_GetPointer(handle, "pump")) != NULL;
}

static int as_line(PyObject *handle, Line **line) {
    if ((*line = PyCapsule_GetPointer(handle, "line")) && (*line)->is_closed)
        PyErr_SetString(PyExc_ValueError, "the line is closed");
    return !PyErr_Occurred();
}

static PyObject *make(PyObject *module, PyObject *args) {
    int loop_bell, thread_bell;
    Pump *pump;
    PyObject *flush_soon;
    if (!PyArg_ParseTuple(args, "iiO", &loop_bell, &thread_bell, &flush_soon)) return NULL;
    PyObject *handle = new_handle("pump", sizeof(Pump));
    if (handle && as_pump(handle, &pump)) {
        pthread_mutex_init(&pump->lock, NULL);
        pump->loop.bell = loop_bell, pump->thread.bell = thread_bell;
        pump->flush_soon = Py_NewRef(flush_soon);
    }
    return handle;
}

static PyObject *run(PyObject *module, PyObject *handle) {
    Pump *pump;
    if (!as_pump(handle, &pump)) return NULL;
#ifdef __linux__
    pthread_setname_np(pthread_self(), "pump");
#endif
    Py_BEGIN_ALLOW_THREADS
    serve(pump);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *order(Pump *pump, Parcel *parcel) {
    bool is_first = !pump->loop.outbox.first;
    push(&pump->loop.outbox, parcel);
    return is_first && pump->flush_soon ? PyObject_CallNoArgs(pump->flush_soon) : Py_NewRef(Py_None);
}

static PyObject *open_(PyObject *module, PyObject *args) {
    Pump *pump;
    int socket;
    if (!PyArg_ParseTuple(args, "O&i", as_pump, &pump, &socket)) return NULL;
    PyObject *handle = new_handle("line", sizeof(Line));
    if (!handle) return NULL;
    Line *line = PyCapsule_GetPointer(handle, "line");
    line->opening = (Parcel){.line = line, .kind = OPEN};
    line->ending = (Parcel){.line = line, .kind = END};
    line->closing = (Parcel){.line = line, .kind = CLOSE};
    line->socket = socket, line->handle = Py_NewRef(handle);
    PyObject *ordered = order(pump, &line->opening);
    if (!ordered) Py_CLEAR(handle);
    Py_XDECREF(ordered);
    return handle;
}

static PyObject *write_(PyObject *module, PyObject *args) {
    Pump *pump;
    Line *line;
    PyObject *data;
    if (!PyArg_ParseTuple(args, "O&O&S", as_pump, &pump, as_line, &line, &data)) return NULL;
    Parcel *parcel = parcel_of(line, PyBytes_AS_STRING(data), PyBytes_GET_SIZE(data));
    return parcel ? order(pump, parcel) : PyErr_NoMemory();
}

static PyObject *unsent(PyObject *module, PyObject *handle) {
    Line *line = PyCapsule_GetPointer(handle, "line");
    return line ? PyLong_FromSize_t(line->unsent_bytes) : NULL;
}

static PyObject *close_(PyObject *module, PyObject *args) {
    Pump *pump;
    Line *line;
    if (!PyArg_ParseTuple(args, "O&O&", as_pump, &pump, as_line, &line)) return NULL;
    line->is_closed = true;
    return order(pump, &line->closing);
}

static PyObject *flush(PyObject *module, PyObject *args) {
    Pump *pump;
    long turns;
    int is_last;
    if (!PyArg_ParseTuple(args, "O&lp", as_pump, &pump, &turns, &is_last)) return NULL;
    if (!pump->flush_soon) Py_RETURN_NONE; /* its bell may be closed by now */
    if (is_last) Py_CLEAR(pump->flush_soon);
    join(&pump->loop.outbox, (Queue){.turns = turns, .is_last = is_last});
    if (pump->loop.outbox.first || turns || is_last) post(pump, &pump->loop, &pump->thread);
    Py_RETURN_NONE;
}

/* Small reads are joined, or a peer that sends a byte at a time would cost a call for each. */
static bool add_read(PyObject *reads, Parcel *parcel) {
    Line *line = parcel->line;
    PyObject *last = line->place < PyList_GET_SIZE(reads) ? PyList_GET_ITEM(reads, line->place) : NULL;
    if (last && PyTuple_GET_ITEM(last, 0) == line->handle && parcel->kind == DATA) {
        PyObject *bytes = PyTuple_GET_ITEM(last, 1);
        size_t size = PyByteArray_GET_SIZE(bytes);
        if (size + parcel->size <= READ_BYTES) {
            if (PyByteArray_Resize(bytes, size + parcel->size) < 0) return false;
            memcpy(PyByteArray_AS_STRING(bytes) + size, parcel + 1, parcel->size);
            return true;
        }
    }
    line->place = PyList_GET_SIZE(reads);
    PyObject *bytes = PyByteArray_FromStringAndSize((char *)(parcel + 1), parcel->size);
    PyObject *read = bytes ? PyTuple_Pack(2, line->handle, bytes) : NULL;
    bool is_added = read && PyList_Append(reads, read) == 0;
    Py_XDECREF(bytes);
    Py_XDECREF(read);
    return is_added;
}

static PyObject *take(PyObject *module, PyObject *handle) {
    Pump *pump;
    if (!as_pump(handle, &pump)) return NULL;
    silence(&pump->loop);
    Queue news = collect(pump, &pump->loop);
    PyObject *reads = PyList_New(0);
    for (Parcel *parcel; (parcel = pop(&news));) {
        Line *line = parcel->line;
        if (reads && !line->is_closed && !add_read(reads, parcel)) Py_CLEAR(reads);
        if (parcel->kind == DATA) {
            line->untaken_bytes -= sizeof(Parcel) + parcel->size;
            free(parcel);
        } else if (parcel->kind == CLOSE) {
            Py_DECREF(line->handle);
        }
    }
    pump->untold_turns += news.turns;
    PyObject *taken = reads ? Py_BuildValue("lN", pump->untold_turns, reads) : NULL;
    if (taken) pump->untold_turns = 0;
    return taken;
}

static PyMethodDef methods[] = {
    {"make", make, METH_VARARGS, NULL},    {"run", run, METH_O, NULL},
    {"open", open_, METH_VARARGS, NULL},   {"write", write_, METH_VARARGS, NULL},
    {"close", close_, METH_VARARGS, NULL}, {"flush", flush, METH_VARARGS, NULL},
    {"take", take, METH_O, NULL},          {"unsent", unsent, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pump", NULL, 0, methods};

PyMODINIT_FUNC PyInit__pump(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, READ_BYTES) < 0) Py_CLEAR(module);
    return module;
}
