/* Serves a batch from the socket to the socket, as habits.py describes. _habits.pyi has the calls. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../wire/cursor.h"
#include "../wire/sessions.h"

#include <errno.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

/* Python's share of a larger batch is small. These also bound all that is written below. */
enum { MOST_QUESTIONS = 32, MOST_FRAME_BYTES = RECORD_BYTES, MOST_PART_BYTES = 1 << 10 };
enum { MOST_REPLY_BYTES = 1 << 10, ROOM_BYTES = 64 << 10 };
enum { BATCH_PARTS = 4, ENTRY_PARTS = 7, BLOCK_PARTS = 3, ENTRY_HEADER_BYTES = 16 };

typedef struct {
    int socket;
    Session *session;
    PyObject *habits, *buffers, *read, *hear, *send, *end;
} Line;

typedef struct {
    Cursor batch[BATCH_PARTS], entry[ENTRY_PARTS], block[BLOCK_PARTS];
    double until_s, offset_s, most_lag_ms, *counts;
    PyObject *score, *checksum, *acquire, *release, *unsynced, *name;
    int file;
    const char *path;
    long long *size, full_size;
} Habit;

typedef struct {
    uint64_t number, characters;
    Cursor id, caller, findings;
} Question;

static double clock_s(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Reading. A hub wrote it, but nothing here trusts that. */

static bool skip(Cursor *in, Cursor part) {
    Cursor found;
    return read_span(in, left_in(part), &found) && !memcmp(found.at, part.at, left_in(part));
}

/* As messages.py has a `Question` with no candidates. */
static bool read_question(Cursor *in, Question *question) {
    uint64_t fields, candidates, share;
    Cursor text, caller;
    if (!read_count(in, &fields) || fields != 6) return false;
    question->id.at = in->at;
    if (!read_whole(in, &question->number)) return false;
    question->id.end = in->at;
    if (!read_text(in, &text) || !read_count(in, &candidates) || candidates || !read_whole(in, &share))
        return false;
    question->caller.at = in->at;
    if (!read_bytes(in, &caller)) return false;
    question->caller.end = in->at;
    for (question->characters = 0; text.at < text.end; text.at++)
        question->characters += (*text.at & 0xc0) != 0x80;
    return read_bytes(in, &question->findings);
}

/* Returns the number of questions, or 0 unless this is a prompt batch of the habit's kind. */
static size_t read_batch(const Habit *habit, Cursor in, double now_s, Question *questions) {
    uint64_t sent_ms, count, sent_s;
    if (now_s >= habit->until_s || !skip(&in, habit->batch[0]) || !read_whole(&in, &sent_ms) ||
        1e3 * now_s - sent_ms > habit->most_lag_ms || !skip(&in, habit->batch[1]) ||
        !read_count(&in, &count) || count > MOST_QUESTIONS)
        return 0;
    for (size_t at = 0; at < count; at++)
        if (!read_question(&in, &questions[at])) return 0;
    bool is_whole = skip(&in, habit->batch[2]) && read_whole(&in, &sent_s) && skip(&in, habit->batch[3]);
    return is_whole && !left_in(in) ? count : 0;
}

/* Writing */

static uint8_t *put(uint8_t *out, Cursor part) {
    return (uint8_t *)memcpy(out, part.at, left_in(part)) + left_in(part);
}

static uint8_t *put_number(uint8_t *out, uint64_t number, size_t width) {
    while (width--) *out++ = number >> 8 * width;
    return out;
}

static uint8_t *put_marked(uint8_t *out, uint8_t marker, uint64_t number, size_t width) {
    *out = marker;
    return put_number(out + 1, number, width);
}

/* A number under 65,536, in the shortest form that the first marker or the next one allows. */
static uint8_t *put_short(uint8_t *out, uint8_t marker, size_t number) {
    return number < 256 ? put_marked(out, marker, number, 1) : put_marked(out, marker + 1, number, 2);
}

static uint8_t *put_count(uint8_t *out, size_t count) {
    return count < 16 ? put_number(out, 0x90 + count, 1) : put_marked(out, 0xdc, count, 2);
}

static uint8_t *put_replies(uint8_t *out, PyObject *replies) {
    out = put_count(out, PyList_GET_SIZE(replies));
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(replies); at++) {
        PyObject *reply = PyList_GET_ITEM(replies, at);
        const uint8_t *bytes = (uint8_t *)PyBytes_AS_STRING(reply);
        out = put_short(out, 0xc4, PyBytes_GET_SIZE(reply));
        out = put(out, (Cursor){bytes, bytes + PyBytes_GET_SIZE(reply)});
    }
    return out;
}

static uint8_t *put_entry(uint8_t *out, const Habit *habit, double time_s, const Question *asked,
                          PyObject *replies) {
    const Cursor *part = habit->entry;
    size_t count = PyList_GET_SIZE(replies), at;
    *(out = put(out, *part++)) = 0xcb;
    PyFloat_Pack8(time_s, (char *)out + 1, false);
    for (out = put_count(put(out + 9, *part++), count), at = 0; at < count; at++)
        out = put(out, asked[at].id);
    for (out = put_count(put(out, *part++), count), at = 0; at < count; at++)
        out = asked[at].characters < 128 ? put_number(out, asked[at].characters, 1)
                                         : put_short(out, 0xcc, asked[at].characters);
    for (out = put_count(put(out, *part++), count), at = 0; at < count; at++) out = put_count(out, 0);
    out = put_replies(put(out, *part++), replies);
    for (out = put_count(put(out, *part++), count), at = 0; at < count; at++)
        out = put(out, asked[at].caller);
    return put(out, *part);
}

/* Doing. After a failure of any step, Python serves the batch afresh, and reports what fails. */

static PyObject *scored(const Habit *habit, const Question *questions, size_t count) {
    PyObject *findings = PyList_New(count);
    for (size_t at = 0; findings && at < count; at++) {
        Cursor own = questions[at].findings;
        PyObject *bytes = PyBytes_FromStringAndSize((char *)own.at, left_in(own));
        if (bytes) PyList_SET_ITEM(findings, at, bytes);
        else Py_CLEAR(findings);
    }
    PyObject *replies = findings ? PyObject_CallOneArg(habit->score, findings) : NULL;
    Py_XDECREF(findings);
    if (replies && !(PyList_CheckExact(replies) && (size_t)PyList_GET_SIZE(replies) == count))
        Py_CLEAR(replies);
    for (size_t at = 0; replies && at < count; at++) {
        PyObject *reply = PyList_GET_ITEM(replies, at);
        if (!PyBytes_CheckExact(reply) || PyBytes_GET_SIZE(reply) > MOST_REPLY_BYTES) Py_CLEAR(replies);
    }
    return replies;
}

/* It goes on only while the file is just as `RecordFiles.append` left it, and takes the same lock. */
static bool append(const Habit *habit, const uint8_t *frame, ssize_t size) {
    PyObject *is_held = PyObject_CallOneArg(habit->acquire, Py_False);
    Py_XDECREF(is_held);
    if (is_held != Py_True) return false;
    struct stat status;
    ssize_t done = 0;
    long long before = *habit->size;
    Py_BEGIN_ALLOW_THREADS
    if (!stat(habit->path, &status) && status.st_size == before && before < habit->full_size)
        done = write(habit->file, frame, size);
    if (0 < done && done < size && ftruncate(habit->file, before)) done = -1;
    Py_END_ALLOW_THREADS
    if (done == size) *habit->size += size;
    bool is_noted = done == size && !PySet_Add(habit->unsynced, habit->name);
    PyErr_Clear();
    Py_XDECREF(PyObject_CallNoArgs(habit->release));
    return is_noted;
}

static bool record(const Habit *habit, uint8_t *room, const Question *asked, PyObject *replies) {
    double time_s = clock_s(CLOCK_REALTIME) + habit->offset_s;
    uint8_t *entry = room + ENTRY_HEADER_BYTES, *end = put_entry(entry, habit, time_s, asked, replies);
    PyObject *bytes = PyBytes_FromStringAndSize((char *)entry, end - entry);
    PyObject *checksum = bytes ? PyObject_CallOneArg(habit->checksum, bytes) : NULL;
    uint64_t both = checksum ? (uint64_t)PyLong_AsUnsignedLong(checksum) << 32 | (end - entry) : 0;
    Py_XDECREF(bytes);
    Py_XDECREF(checksum);
    for (int at = 0; at < 8; at++) room[at] = both >> 8 * at;
    PyFloat_Pack8(time_s, (char *)room + 8, true);
    return both && append(habit, room, end - room);
}

/* Whatever the socket won't take now is left to Python, which may close it. So habits then end. */
static void transmit(const Line *line, uint8_t *room, size_t size) {
    if (!seal(line->session, room, size)) {
        PyDict_Clear(line->habits);
        Py_XDECREF(PyObject_CallNoArgs(line->end));
        return;
    }
    ssize_t sealed = tls.BIO_read(tls.SSL_get_wbio(line->session), room, ROOM_BYTES);
    ssize_t sent = send(line->socket, room, sealed, 0);
    if ((sent = Py_MAX(sent, 0)) == sealed) return;
    PyDict_Clear(line->habits);
    Py_XDECREF(PyObject_CallFunction(line->send, "y#", room + sent, sealed - sent));
}

static bool is_clear(const Line *line) {
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(line->buffers); at++)
        if (Py_SIZE(PyTuple_GET_ITEM(line->buffers, at))) return false;
    return PyDict_GET_SIZE(line->habits);
}

/* Returns whether the frame is dealt with. */
static bool repeat(const Line *line, Cursor payload) {
    Question questions[MOST_QUESTIONS];
    uint8_t room[ROOM_BYTES];
    PyObject *capsule;
    Habit *habit;
    size_t count = 0;
    double now_s = clock_s(CLOCK_MONOTONIC);
    for (Py_ssize_t at = 0; !count && PyDict_Next(line->habits, &at, NULL, &capsule);)
        if ((habit = PyCapsule_GetPointer(capsule, "habit")))
            count = read_batch(habit, payload, now_s, questions);
    PyObject *replies = count ? scored(habit, questions, count) : NULL;
    double scoring_s = clock_s(CLOCK_MONOTONIC) - now_s;
    bool is_recorded = replies && record(habit, room, questions, replies);
    PyErr_Clear();
    if (is_recorded) {
        habit->counts[0] += count, habit->counts[1] += scoring_s;
        uint8_t *out = put(put(room + HEADER_BYTES, habit->block[0]), questions->id);
        out = put(put_replies(put(out, habit->block[1]), replies), habit->block[2]);
        put_number(room, out - room - HEADER_BYTES, HEADER_BYTES);
        transmit(line, room, out - room);
    }
    Py_XDECREF(replies);
    return is_recorded;
}

static PyObject *serve(PyObject *module, PyObject *capsule) {
    const Line *line = PyCapsule_GetPointer(capsule, "line");
    if (!line || !is_clear(line)) return line ? PyObject_CallNoArgs(line->read) : NULL;
    uint8_t bytes[3 * RECORD_BYTES], *end = bytes; /* a read may complete an earlier one's record */
    ssize_t size = recv(line->socket, bytes, RECORD_BYTES, 0);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) Py_RETURN_NONE;
    Buffer *incoming = tls.SSL_get_rbio(line->session);
    bool has_ended = size <= 0 || tls.BIO_write(incoming, bytes, size) != size;
    tls.ERR_clear_error();
    while (!has_ended && tls.BIO_ctrl_pending(incoming) && end <= bytes + 2 * RECORD_BYTES) {
        if ((size = tls.SSL_read(line->session, end, RECORD_BYTES)) > 0) end += size;
        else has_ended = tls.SSL_get_error(line->session, size) != WANTS_MORE;
    }
    if (has_ended) tls.ERR_clear_error();
    Cursor rest = {bytes, end}, payload;
    uint64_t length;
    for (Cursor in = rest; !PyErr_Occurred() && is_clear(line) && read_number(&in, HEADER_BYTES, &length) &&
                           length <= MOST_FRAME_BYTES && read_span(&in, length, &payload) &&
                           repeat(line, payload);)
        rest = in;
    if (!PyErr_Occurred() && left_in(rest))
        Py_XDECREF(PyObject_CallFunction(line->hear, "y#i", rest.at, (Py_ssize_t)left_in(rest), 0));
    if (!PyErr_Occurred() && has_ended) Py_XDECREF(PyObject_CallNoArgs(line->end));
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Making. Each capsule keeps the arguments that it points into. */

static void drop(PyObject *capsule) {
    PyMem_Free(PyCapsule_GetPointer(capsule, PyCapsule_GetName(capsule)));
    Py_XDECREF((PyObject *)PyCapsule_GetContext(capsule));
}

static PyObject *capsule_of(const char *name, const void *made, size_t size, PyObject *args) {
    void *copy = PyMem_Malloc(size);
    PyObject *capsule = copy ? PyCapsule_New(memcpy(copy, made, size), name, drop) : PyErr_NoMemory();
    if (capsule) PyCapsule_SetContext(capsule, Py_NewRef(args));
    else PyMem_Free(copy);
    return capsule;
}

static PyObject *line(PyObject *module, PyObject *args) {
    Line it;
    PyObject *session, *owner;
    const char *path;
    if (!PyArg_ParseTuple(args, "zO!i(OO)O!OOOO", &path, &PyDict_Type, &it.habits, &it.socket, &session,
                          &owner, &PyTuple_Type, &it.buffers, &it.read, &it.hear, &it.send, &it.end) ||
        !(it.session = PyCapsule_GetPointer(session, "session")))
        return NULL;
    if (!find_openssl(path)) return PyErr_Format(PyExc_OSError, "OpenSSL can't be seen");
    return capsule_of("line", &it, sizeof it, args);
}

static bool take_parts(PyObject *tuple, Cursor *parts, Py_ssize_t count) {
    bool is_sound = PyTuple_CheckExact(tuple) && PyTuple_GET_SIZE(tuple) == count;
    for (Py_ssize_t at = 0; is_sound && at < count; at++) {
        PyObject *part = PyTuple_GET_ITEM(tuple, at);
        if ((is_sound = PyBytes_CheckExact(part) && PyBytes_GET_SIZE(part) <= MOST_PART_BYTES)) {
            parts[at].at = (uint8_t *)PyBytes_AS_STRING(part);
            parts[at].end = parts[at].at + PyBytes_GET_SIZE(part);
        }
    }
    if (!is_sound) PyErr_SetString(PyExc_ValueError, "not the parts of a habit");
    return is_sound;
}

/* A view keeps its array from being resized. */
static int as_cells(PyObject *view, void **cells) {
    if (!PyMemoryView_Check(view)) return PyErr_SetString(PyExc_TypeError, "not a view"), false;
    *cells = PyMemoryView_GET_BUFFER(view)->buf;
    return true;
}

static PyObject *habit(PyObject *module, PyObject *args) {
    Habit it;
    PyObject *batch, *entry, *block, *owner;
    double now_s, time_s, for_s;
    if (!PyArg_ParseTuple(args, "OOOddddOO&(OiyUO&LOOO!O)", &batch, &entry, &block, &now_s, &time_s,
                          &for_s, &it.most_lag_ms, &it.score, as_cells, &it.counts, &owner, &it.file,
                          &it.path, &it.name, as_cells, &it.size, &it.full_size, &it.acquire,
                          &it.release, &PySet_Type, &it.unsynced, &it.checksum) ||
        !take_parts(batch, it.batch, BATCH_PARTS) || !take_parts(entry, it.entry, ENTRY_PARTS) ||
        !take_parts(block, it.block, BLOCK_PARTS))
        return NULL;
    double own_s = clock_s(CLOCK_MONOTONIC); /* Python's clocks need not be these */
    it.until_s = own_s + for_s, it.most_lag_ms += 1e3 * (own_s - now_s);
    it.offset_s = time_s - clock_s(CLOCK_REALTIME);
    return capsule_of("habit", &it, sizeof it, args);
}

static PyMethodDef methods[] = {
    {"line", line, METH_VARARGS, NULL},
    {"habit", habit, METH_VARARGS, NULL},
    {"serve", serve, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_habits", NULL, 0, methods};

PyMODINIT_FUNC PyInit__habits(void) { return PyModule_Create(&definition); }
