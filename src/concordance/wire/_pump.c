/* The event loop's side of pump.py. _pump.pyi has the calls, and pumping.h the thread. */
#include "pumping.h"

static void free_handle(PyObject *handle) {
    PyMem_RawFree(PyCapsule_GetPointer(handle, PyCapsule_GetName(handle)));
}

static PyObject *new_handle(const char *name, size_t size) {
    void *memory = PyMem_RawCalloc(1, size);
    PyObject *handle = memory ? PyCapsule_New(memory, name, free_handle) : PyErr_NoMemory();
    if (!handle) PyMem_RawFree(memory);
    return handle;
}

static int as_pump(PyObject *handle, Pump **pump) {
    return (*pump = PyCapsule_GetPointer(handle, "pump")) != NULL;
}

static int as_line(PyObject *handle, Line **line) {
    if ((*line = PyCapsule_GetPointer(handle, "line")) && (*line)->is_closed)
        *line = NULL, refuse("the line is closed");
    return *line != NULL;
}

static PyObject *watch(PyObject *module, PyObject *args) {
    const char *path;
    return PyArg_ParseTuple(args, "z", &path) ? PyBool_FromLong(watch_sessions(path)) : NULL;
}

static PyObject *session(PyObject *module, PyObject *nothing) {
    Session *made = newest_session;
    newest_session = NULL;
    return made ? PyCapsule_New(made, "session", NULL) : Py_NewRef(Py_None);
}

static PyObject *make(PyObject *module, PyObject *args) {
    int loop_bell, thread_bell, most_frame_bytes;
    Pump *pump;
    PyObject *flush_soon;
    if (!PyArg_ParseTuple(args, "iiiO", &loop_bell, &thread_bell, &most_frame_bytes, &flush_soon))
        return NULL;
    PyObject *handle = new_handle("pump", sizeof(Pump));
    if (handle && as_pump(handle, &pump)) {
        pthread_mutex_init(&pump->lock, NULL), pthread_mutex_init(&pump->crew.lock, NULL);
        pthread_cond_init(&pump->crew.has_work, NULL), pthread_cond_init(&pump->crew.is_done, NULL);
        pump->loop.bell = loop_bell, pump->thread.bell = thread_bell;
        pump->most_frame_bytes = most_frame_bytes, pump->flush_soon = Py_NewRef(flush_soon);
        if (!begin_watching(pump)) {
            PyErr_SetFromErrno(PyExc_OSError);
            close(pump->watcher);
            Py_DECREF(flush_soon);
            Py_CLEAR(handle);
        }
    }
    return handle;
}

static PyObject *run(PyObject *module, PyObject *args) {
    Pump *pump;
    int is_hand;
    if (!PyArg_ParseTuple(args, "O&p", as_pump, &pump, &is_hand)) return NULL;
#ifdef __linux__
    pthread_setname_np(pthread_self(), "pump");
#endif
    Py_BEGIN_ALLOW_THREADS
    is_hand ? lend_hand(&pump->crew) : serve(pump);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

/* Orders */

static PyObject *order(Pump *pump, Parcel *parcel) {
    bool is_first = !pump->loop.outbox.first;
    push(&pump->loop.outbox, parcel);
    return is_first && pump->flush_soon ? PyObject_CallNoArgs(pump->flush_soon) : Py_NewRef(Py_None);
}

static PyObject *open_(PyObject *module, PyObject *args) {
    Pump *pump;
    int socket;
    PyObject *capsule, *owner;
    if (!PyArg_ParseTuple(args, "O&iOO", as_pump, &pump, &socket, &capsule, &owner)) return NULL;
    Session *session = PyCapsule_GetPointer(capsule, "session");
    size_t size = sizeof(Line) + HEADER_BYTES + pump->most_frame_bytes + RECORD_BYTES;
    PyObject *handle = session ? new_handle("line", size) : NULL;
    if (!handle) return NULL;
    Line *line = PyCapsule_GetPointer(handle, "line");
    line->opening = (Parcel){.line = line, .kind = OPEN};
    line->ending = (Parcel){.line = line, .kind = END};
    line->closing = (Parcel){.line = line, .kind = CLOSE};
    line->socket = socket, line->session = session, line->most_frame_bytes = pump->most_frame_bytes;
    line->handle = Py_NewRef(handle), line->owner = Py_NewRef(owner);
    PyObject *ordered = order(pump, &line->opening);
    if (!ordered) Py_CLEAR(handle);
    Py_XDECREF(ordered);
    return handle;
}

static PyObject *write_(PyObject *module, PyObject *args) {
    Pump *pump;
    Line *line;
    Py_buffer data;
    if (!PyArg_ParseTuple(args, "O&O&y*", as_pump, &pump, as_line, &line, &data)) return NULL;
    Parcel *parcel = parcel_of(line, DATA, data.buf, data.len);
    PyBuffer_Release(&data);
    return parcel ? order(pump, parcel) : PyErr_NoMemory();
}

static bool add_frame(Queue *frames, PyObject *addressee, Py_buffer *before, Py_buffer *after) {
    PyObject *handle;
    Line *line;
    long seat;
    const char *own;
    Py_ssize_t own_bytes;
    if (!PyArg_ParseTuple(addressee, "Oly#", &handle, &seat, &own, &own_bytes) ||
        !(line = PyCapsule_GetPointer(handle, "line")))
        return false;
    if (line->is_closed) return true;
    size_t size = before->len + own_bytes + after->len;
    Parcel *parcel = parcel_of(line, DATA, NULL, HEADER_BYTES + size);
    if (!parcel) return false;
    uint8_t *at = bytes_of(parcel);
    for (int left = HEADER_BYTES; left--;) *at++ = size >> 8 * left;
    memcpy(at, before->buf, before->len), memcpy(at += before->len, own, own_bytes);
    memcpy(at + own_bytes, after->buf, after->len);
    parcel->owed.seat = seat;
    push(frames, parcel);
    return true;
}

static PyObject *ask(PyObject *module, PyObject *args) {
    Pump *pump;
    PyObject *addressees;
    Py_buffer before, after, limits;
    unsigned long long first_id;
    Tally each;
    if (!PyArg_ParseTuple(args, "O&O!y*y*Ky*nnd", as_pump, &pump, &PyList_Type, &addressees, &before,
                          &after, &first_id, &limits, &each.responses, &each.support_bytes,
                          &each.deadline_s))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(addressees), made = 0;
    Batch *batch = malloc(sizeof(Batch) + limits.len);
    Queue frames = {0};
    if (batch) {
        *batch = (Batch){0, first_id, limits.len / (2 * sizeof(uint32_t)), now_ms()};
        memcpy(batch->limits, limits.buf, limits.len);
    }
    while (batch && made < count && add_frame(&frames, PyList_GET_ITEM(addressees, made), &before, &after))
        made++;
    PyBuffer_Release(&before), PyBuffer_Release(&after), PyBuffer_Release(&limits);
    if (made < count || !frames.first) {
        while (frames.first) free(pop(&frames));
        free(batch);
        return made == count ? Py_NewRef(Py_None) : PyErr_Occurred() ? NULL : PyErr_NoMemory();
    }
    for (Parcel *frame = frames.first; frame; frame = frame->next) {
        Tally *tally = &frame->line->tally;
        tally->responses += each.responses, tally->support_bytes += each.support_bytes;
        tally->deadline_s = Py_MAX(tally->deadline_s, each.deadline_s);
        frame->owed.batch = batch, batch->holders++;
    }
    join(&pump->loop.outbox, frames);
    Py_RETURN_NONE;
}

static PyObject *close_(PyObject *module, PyObject *args) {
    Pump *pump;
    Line *line;
    if (!PyArg_ParseTuple(args, "O&O&", as_pump, &pump, as_line, &line)) return NULL;
    line->is_closed = true;
    return order(pump, &line->closing);
}

static PyObject *turn(PyObject *module, PyObject *args) {
    Pump *pump;
    int is_urgent;
    if (!PyArg_ParseTuple(args, "O&p", as_pump, &pump, &is_urgent)) return NULL;
    if (!pump->flush_soon) Py_RETURN_NONE; /* its bell may be closed by now */
    Parcel *parcel = parcel_of(NULL, TURN, NULL, 0);
    if (!parcel) return PyErr_NoMemory();
    parcel->is_urgent = is_urgent;
    push(&pump->loop.outbox, parcel);
    post(pump, &pump->loop, &pump->thread);
    Py_RETURN_NONE;
}

static PyObject *flush(PyObject *module, PyObject *args) {
    Pump *pump;
    int is_last;
    if (!PyArg_ParseTuple(args, "O&p", as_pump, &pump, &is_last)) return NULL;
    if (!pump->flush_soon) Py_RETURN_NONE;
    if ((pump->loop.outbox.is_last = is_last)) Py_CLEAR(pump->flush_soon);
    if (pump->loop.outbox.first || is_last) post(pump, &pump->loop, &pump->thread);
    Py_RETURN_NONE;
}

/* News */

static PyObject *unsent(PyObject *module, PyObject *handle) {
    Line *line = PyCapsule_GetPointer(handle, "line");
    return line ? PyLong_FromSize_t(line->unsent_bytes) : NULL;
}

static PyObject *tally(PyObject *module, PyObject *handle) {
    Line *line = PyCapsule_GetPointer(handle, "line");
    if (!line) return NULL;
    Tally *it = &line->tally;
    if (!it->responses && !it->blocks) Py_RETURN_NONE;
    PyObject *told = Py_BuildValue("nndnn", it->responses, it->support_bytes, it->deadline_s,
                                   it->blocks, it->block_bytes);
    if (told) *it = (Tally){0};
    return told;
}

/* It takes over the reference to `item`, which may be NULL after an error. */
static bool append(PyObject *list, PyObject *item) {
    bool is_added = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return is_added;
}

/* Small reads are joined, or a peer that sends a byte at a time would cost a call for each. */
static bool add_read(Pump *pump, PyObject *reads, Parcel *parcel) {
    Line *line = parcel->line;
    if (parcel->size || parcel->kind == END) line->read_in = pump->takes;
    if (line->place_in == pump->takes && parcel->kind == DATA) {
        PyObject *last = PyList_GET_ITEM(reads, line->place), *bytes = PyList_GET_ITEM(last, 1);
        size_t size = PyByteArray_GET_SIZE(bytes);
        if (!parcel->size || size + parcel->size <= READ_BYTES) {
            long overhead_bytes = PyLong_AsLong(PyList_GET_ITEM(last, 2)) + parcel->overhead_bytes;
            PyObject *sum = PyLong_FromLong(overhead_bytes);
            if (!sum || PyList_SetItem(last, 2, sum) || PyByteArray_Resize(bytes, size + parcel->size))
                return false;
            memcpy(PyByteArray_AS_STRING(bytes) + size, bytes_of(parcel), parcel->size);
            return true;
        }
    }
    line->place_in = pump->takes, line->place = PyList_GET_SIZE(reads);
    PyObject *bytes = parcel->kind == END
                          ? Py_NewRef(Py_None)
                          : PyByteArray_FromStringAndSize((char *)bytes_of(parcel), parcel->size);
    return bytes && append(reads, Py_BuildValue("[ONl]", line->handle, bytes, parcel->overhead_bytes));
}

static PyObject *age_s(Parcel *parcel, double taken_ms) {
    return PyFloat_FromDouble((taken_ms - parcel->at_ms) / 1e3);
}

static bool add_block(PyObject *groups, Parcel *parcel, double taken_ms) {
    Block block;
    read_head((Cursor){bytes_of(parcel), bytes_of(parcel) + parcel->size}, &block);
    PyObject *group = NULL, *confirmed = block.is_confirmed ? Py_True : Py_False;
    for (Py_ssize_t at = PyList_GET_SIZE(groups); !group && at--;) {
        PyObject *each = PyList_GET_ITEM(groups, at);
        if (PyLong_AsUnsignedLongLong(PyTuple_GET_ITEM(each, 0)) == block.first_id &&
            PyTuple_GET_ITEM(each, 1) == confirmed)
            group = each;
    }
    unsigned long long first_id = block.first_id;
    if (!group && !append(groups, group = Py_BuildValue("KO[][][]", first_id, confirmed))) return false;
    PyObject *supports = PyList_New(block.count);
    Cursor support;
    for (size_t at = 0; supports && read_bytes(&block.supports, &support); at++) {
        PyObject *bytes = PyBytes_FromStringAndSize((char *)support.at, support.end - support.at);
        if (bytes) PyList_SET_ITEM(supports, at, bytes);
        else Py_CLEAR(supports);
    }
    return append(PyTuple_GET_ITEM(group, 3), supports) &&
           append(PyTuple_GET_ITEM(group, 4), age_s(parcel, taken_ms)) &&
           append(PyTuple_GET_ITEM(group, 2), PyLong_FromLong(parcel->owed.seat));
}

/* A block that follows one of its line's reads is put off, with all that follows it on that line. */
static bool add(Pump *pump, PyObject *taken, Parcel *parcel, double taken_ms) {
    Line *line = parcel->line;
    if (parcel->kind == BLOCK && line->read_in == pump->takes) line->put_off_in = pump->takes;
    parcel->is_taken = !line || line->put_off_in != pump->takes;
    if (!line) return append(PyTuple_GET_ITEM(taken, 0), age_s(parcel, taken_ms));
    if (line->is_closed || !parcel->is_taken) return true;
    return parcel->kind == BLOCK ? add_block(PyTuple_GET_ITEM(taken, 1), parcel, taken_ms)
                                 : add_read(pump, PyTuple_GET_ITEM(taken, 2), parcel);
}

static void discard(Parcel *parcel) {
    Line *line = parcel->line;
    if (parcel->kind == BLOCK) line->tally.blocks++, line->tally.block_bytes += parcel->size;
    if (parcel->kind == BLOCK || parcel->kind == DATA) {
        line->untaken_bytes -= sizeof(Parcel) + parcel->size;
        line->untaken_overhead_bytes -= parcel->overhead_bytes;
    }
    if (parcel->kind == CLOSE) {
        Py_CLEAR(line->owner);
        Py_DECREF(line->handle);
    } else if (parcel->kind != END) {
        free(parcel);
    }
}

/* Nothing is discarded until all is made, since a frame that was lost here would go unnoticed. */
static PyObject *take(PyObject *module, PyObject *handle) {
    Pump *pump;
    if (!as_pump(handle, &pump)) return NULL;
    silence(&pump->loop);
    join(&pump->untaken, collect(pump, &pump->loop));
    pump->takes++;
    double taken_ms = now_ms();
    PyObject *taken = Py_BuildValue("[][][]");
    for (Parcel *parcel = pump->untaken.first; taken && parcel; parcel = parcel->next)
        if (!add(pump, taken, parcel, taken_ms)) Py_CLEAR(taken);
    Queue news = pump->untaken;
    if (taken) pump->untaken = (Queue){0};
    for (Parcel *parcel; taken && (parcel = pop(&news));)
        parcel->is_taken ? discard(parcel) : push(&pump->untaken, parcel);
    return taken;
}

static PyObject *has_more(PyObject *module, PyObject *handle) {
    Pump *pump;
    return as_pump(handle, &pump) ? PyBool_FromLong(pump->untaken.first != NULL) : NULL;
}

static PyMethodDef methods[] = {
    {"watch", watch, METH_VARARGS, NULL},  {"session", session, METH_NOARGS, NULL},
    {"make", make, METH_VARARGS, NULL},    {"run", run, METH_VARARGS, NULL},
    {"open", open_, METH_VARARGS, NULL},   {"write", write_, METH_VARARGS, NULL},
    {"ask", ask, METH_VARARGS, NULL},      {"close", close_, METH_VARARGS, NULL},
    {"turn", turn, METH_VARARGS, NULL},    {"flush", flush, METH_VARARGS, NULL},
    {"unsent", unsent, METH_O, NULL},      {"tally", tally, METH_O, NULL},
    {"take", take, METH_O, NULL},          {"has_more", has_more, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pump", NULL, 0, methods};

PyMODINIT_FUNC PyInit__pump(void) {
    fill_chances();
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, READ_BYTES) < 0) Py_CLEAR(module);
    return module;
}
