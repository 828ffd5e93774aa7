/* Reads a batch of questions in one call. Include scopes.h first.

   A *plain* question is one short line of ASCII with no space after a bracket. Its chunks are just the
   runs between spaces, so they need no Python objects. Any other goes through words.py. */

enum { SLOTS = 1 << 14, CHUNKS_AT_ONCE = 64 };

/* A chunk that was met lately, and its tokens, in one line of the processor's cache. */
typedef struct {
    uint8_t length, count;
    char letters[22];
    Token tokens[5];
} Slot;

typedef struct {
    const Trie *trie;
    const Cue *cues;
    PyObject *of_chunk, *of_question, *owner; /* the last keeps all those alive */
    Py_ssize_t longest;
    Slot *slots;
} QuestionReader;

typedef struct {
    Token *items;
    size_t count, room;
} Tokens;

static int add_tokens(Tokens *tokens, const void *more, size_t count)
{
    if (tokens->count + count >= tokens->room) {
        size_t room = 2 * (tokens->count + count) + 56;
        Token *items = PyMem_Realloc(tokens->items, room * sizeof(Token));
        if (!items)
            return PyErr_NoMemory(), 0;
        tokens->items = items, tokens->room = room;
    }
    memcpy(tokens->items + tokens->count, more, count * sizeof(Token));
    tokens->count += count;
    return 1;
}

static int add_from_python(Tokens *tokens, PyObject *function, PyObject *text)
{
    PyObject *packed = text ? PyObject_CallOneArg(function, text) : NULL;
    int is_done = packed && PyBytes_Size(packed) >= 0 &&
                  add_tokens(tokens, PyBytes_AS_STRING(packed), PyBytes_GET_SIZE(packed) / sizeof(Token));
    Py_XDECREF(packed);
    return is_done;
}

static int is_plain(PyObject *question, Py_ssize_t longest)
{
    if (!PyUnicode_CheckExact(question) || !PyUnicode_IS_COMPACT_ASCII(question) ||
        PyUnicode_GET_LENGTH(question) > longest)
        return 0;
    const char *letters = PyUnicode_DATA(question);
    int is_odd = 0;
    for (Py_ssize_t at = 0; at < PyUnicode_GET_LENGTH(question); at++)
        is_odd |= (letters[at] < ' ') | (((letters[at] == '(') | (letters[at] == '[')) & (letters[at + 1] == ' '));
    return !is_odd;
}

static int add_chunk(const QuestionReader *reader, Slot *slot, const char *letters, size_t length,
                     Tokens *tokens)
{
    if (slot->length == length && !memcmp(slot->letters, letters, length))
        return add_tokens(tokens, slot->tokens, slot->count);
    size_t before = tokens->count;
    PyObject *chunk = PyUnicode_FromStringAndSize(letters, length);
    int is_done = add_from_python(tokens, reader->of_chunk, chunk);
    Py_XDECREF(chunk);
    size_t count = tokens->count - before;
    if (is_done && length <= sizeof slot->letters && count <= Py_ARRAY_LENGTH(slot->tokens)) {
        memcpy(slot->letters, letters, slot->length = length);
        memcpy(slot->tokens, tokens->items + before, (slot->count = count) * sizeof(Token));
    }
    return is_done;
}

/* Finds many chunks' slots before it reads any, so that the waits for memory overlap. */
static int add_plain(const QuestionReader *reader, const char *next, Tokens *tokens)
{
    while (*next) {
        struct { Slot *slot; const char *letters; size_t length; } chunks[CHUNKS_AT_ONCE];
        size_t count = 0;
        while (*next && count < CHUNKS_AT_ONCE) {
            uint64_t hash = 0;
            for (chunks[count].letters = next; *next > ' '; next++)
                hash = 31 * hash + *next;
            __builtin_prefetch(chunks[count].slot = reader->slots + (hash * 0x9E3779B97F4A7C15 >> 50) % SLOTS);
            chunks[count].length = next - chunks[count].letters;
            count += chunks[count].length > 0;
            next += *next == ' ';
        }
        for (size_t at = 0; at < count; at++)
            if (!add_chunk(reader, chunks[at].slot, chunks[at].letters, chunks[at].length, tokens))
                return 0;
    }
    return 1;
}

/* For a text of so many tokens, and its terms and marks. Freeing `text->tokens` frees it all. */
static int make_room_for(Text *text, size_t count, uint32_t **terms, uint8_t **marks)
{
    if (!(text->tokens = PyMem_Malloc(count * (sizeof(Token) + 3 * 4 + 2))))
        return PyErr_NoMemory(), 0;
    text->keys = (uint32_t *)(text->tokens + count), text->traits = text->keys + count;
    *terms = text->traits + count;
    *marks = (text->marks = (uint8_t *)(*terms + count)) + count;
    return 1;
}

static PyObject *read_question(const QuestionReader *reader, PyObject *question, Tokens *tokens)
{
    tokens->count = 0;
    if (!(is_plain(question, reader->longest) ? add_plain(reader, PyUnicode_DATA(question), tokens)
                                              : add_from_python(tokens, reader->of_question, question)))
        return NULL;
    size_t count = tokens->count;
    Text text = {reader->trie, reader->cues};
    uint32_t *terms;
    uint8_t *marks;
    if (!make_room_for(&text, count, &terms, &marks))
        return NULL;
    Py_ssize_t words = read_text(&text, tokens->items, count, terms, marks);
    PyObject *reading = Py_BuildValue("y#y#", terms, words * sizeof *terms, marks, words);
    PyMem_Free(text.tokens);
    return reading;
}

static PyObject *read_questions(PyObject *capsule, PyObject *sequence)
{
    const QuestionReader *reader = PyCapsule_GetPointer(capsule, NULL);
    PyObject *questions = PySequence_Tuple(sequence);
    PyObject *readings = questions ? PyList_New(PyTuple_GET_SIZE(questions)) : NULL;
    Tokens tokens = {NULL};
    for (Py_ssize_t at = 0; readings && at < PyTuple_GET_SIZE(questions); at++) {
        PyObject *reading = read_question(reader, PyTuple_GET_ITEM(questions, at), &tokens);
        PyList_SET_ITEM(readings, at, reading);
        if (!reading)
            Py_CLEAR(readings);
    }
    PyMem_Free(tokens.items);
    Py_XDECREF(questions);
    return readings;
}

static void drop_reader(PyObject *capsule)
{
    QuestionReader *reader = PyCapsule_GetPointer(capsule, NULL);
    Py_DECREF(reader->owner);
    PyMem_Free(reader);
}

static PyObject *as_function(QuestionReader reader, PyObject *owner)
{
    static PyMethodDef method = {"read_questions", read_questions, METH_O, NULL};
    QuestionReader *kept = PyMem_Calloc(1, sizeof reader + (SLOTS + 1) * sizeof(Slot));
    PyObject *capsule = kept ? PyCapsule_New(kept, NULL, drop_reader) : PyErr_NoMemory();
    if (!capsule)
        return PyMem_Free(kept), NULL;
    reader.owner = Py_NewRef(owner);
    reader.slots = (Slot *)(((uintptr_t)(kept + 1) / sizeof(Slot) + 1) * sizeof(Slot));
    *kept = reader;
    PyObject *function = PyCFunction_New(&method, capsule);
    Py_DECREF(capsule);
    return function;
}
