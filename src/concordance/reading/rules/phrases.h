/* A trie of phrases, which finds the longest one at a place in a text. Cues and names both use it.
 *
 * Phrases arrive packed as 32-bit numbers: a count of steps, and then the steps. */

typedef struct {
    uint32_t key;
    uint16_t required, forbidden; /* marks */
} Step;

typedef struct {
    const Step *steps;
    uint32_t owner; /* the place, in the caller's list, of the bytes that held the phrase */
    uint32_t next;  /* another phrase with the same keys, or 0 */
} Phrase;

typedef struct {
    uint32_t parent, key;
    uint32_t child; /* 0 in a free slot */
} Edge;

typedef struct {
    PyObject *packed; /* a tuple of bytes, which the phrases point into */
    Phrase *phrases;  /* from 1 */
    uint32_t *ending; /* for each node, a phrase that ends there, or 0. The root is node 0. */
    Edge *edges;      /* open addressing, at most a quarter full */
    int bits;
} Trie;

static inline Edge *edge_of(const Trie *trie, uint32_t parent, uint32_t key)
{
    size_t at = ((uint64_t)parent << 32 | key) * 0x9E3779B97F4A7C15u >> (64 - trie->bits);
    while (trie->edges[at].child && (trie->edges[at].key != key || trie->edges[at].parent != parent))
        at = (at + 1) & (((size_t)1 << trie->bits) - 1);
    return &trie->edges[at];
}

static void free_trie(Trie *trie)
{
    Py_XDECREF(trie->packed);
    PyMem_Free(trie->phrases);
    PyMem_Free(trie->ending);
    PyMem_Free(trie->edges);
    PyMem_Free(trie);
}

static int add_phrases(Trie *trie)
{
    uint32_t nodes = 0, phrases = 0;
    for (Py_ssize_t owner = 0; owner < PyTuple_GET_SIZE(trie->packed); owner++) {
        PyObject *bytes = PyTuple_GET_ITEM(trie->packed, owner);
        const uint32_t *at = (const uint32_t *)PyBytes_AS_STRING(bytes);
        const uint32_t *end = at + PyBytes_GET_SIZE(bytes) / sizeof *at;
        while (at < end) {
            size_t count = *at++;
            if (!count || count > (size_t)(end - at) / 2)
                return PyErr_SetString(PyExc_ValueError, "not a packed phrase"), -1;
            const Step *steps = (const Step *)at;
            uint32_t node = 0;
            for (size_t step = 0; step < count; step++) {
                Edge *edge = edge_of(trie, node, steps[step].key);
                if (!edge->child)
                    *edge = (Edge){node, steps[step].key, ++nodes};
                node = edge->child;
            }
            trie->phrases[++phrases] = (Phrase){steps, owner, trie->ending[node]};
            trie->ending[node] = phrases;
            at += 2 * count;
        }
    }
    return 0;
}

/* Returns NULL with an exception set, unless `list` holds bytes of packed phrases. */
static Trie *new_trie(PyObject *list)
{
    Trie *trie = PyMem_Calloc(1, sizeof *trie);
    if (!trie)
        return PyErr_NoMemory(), NULL;
    if (!(trie->packed = PySequence_Tuple(list)))
        return free_trie(trie), NULL;
    size_t most_steps = 0;
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(trie->packed); at++) {
        Py_ssize_t size = PyBytes_Size(PyTuple_GET_ITEM(trie->packed, at));
        if (size < 0)
            return free_trie(trie), NULL;
        most_steps += size / sizeof(Step);
    }
    for (trie->bits = 8; (size_t)1 << trie->bits < 4 * most_steps;)
        trie->bits++;
    trie->phrases = PyMem_Calloc(most_steps + 1, sizeof(Phrase));
    trie->ending = PyMem_Calloc(most_steps + 1, sizeof(uint32_t));
    trie->edges = PyMem_Calloc((size_t)1 << trie->bits, sizeof(Edge));
    if (!trie->phrases || !trie->ending || !trie->edges)
        return free_trie(trie), PyErr_NoMemory(), NULL;
    return add_phrases(trie) ? (free_trie(trie), NULL) : trie;
}

static inline int fits(const Phrase *phrase, const uint8_t *marks, size_t count)
{
    for (size_t at = 0; at < count; at++)
        if (~marks[at] & phrase->steps[at].required || marks[at] & phrase->steps[at].forbidden)
            return 0;
    return 1;
}

typedef struct {
    size_t length;   /* 0 if no phrase starts here */
    uint32_t phrase; /* the first that fits. Others that fit follow it by `next`. */
} Match;

/* The longest phrase at the start of `keys`. With no `marks`, every phrase fits. */
static inline Match longest(const Trie *trie, const uint32_t *keys, const uint8_t *marks,
                            size_t count)
{
    Match best = {0, 0};
    uint32_t node = 0;
    for (size_t at = 0; at < count && (node = edge_of(trie, node, keys[at])->child); at++)
        for (uint32_t each = trie->ending[node]; each; each = trie->phrases[each].next)
            if (!marks || fits(&trie->phrases[each], marks, at + 1)) {
                best = (Match){at + 1, each};
                break;
            }
    return best;
}
