/* Finds the candidates whose names lie inside other candidates' names. Include features.h first. */

/* `Candidate.runs`: hashes of its names, and then of the shorter runs inside them. None is 0.
   Other bytes may follow them. */
typedef struct {
    uint32_t phrase_count, hash_count;
    uint64_t hashes[];
} Runs;

typedef struct {
    uint64_t key;
    size_t latest; /* of the owners of this phrase, from 1 */
} Phrase;

typedef struct {
    size_t candidate, earlier; /* the owner before this one, from 1, or 0 */
} Owner;

static const Runs *runs_of(PyObject *all_runs, size_t at)
{
    return (const Runs *)PyBytes_AS_STRING(PyList_GET_ITEM(all_runs, at));
}

/* How many names the candidates have in all, or -1 with an exception. */
static Py_ssize_t count_phrases(PyObject *all_runs)
{
    size_t total = 0;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(all_runs); at++) {
        PyObject *each = PyList_GET_ITEM(all_runs, at);
        int is_sound = PyBytes_Check(each) && PyBytes_GET_SIZE(each) >= sizeof(Runs);
        const Runs *runs = is_sound ? runs_of(all_runs, at) : NULL;
        if (!runs || runs->phrase_count > runs->hash_count ||
            runs->hash_count >= PyBytes_GET_SIZE(each) / sizeof(uint64_t))
            return PyErr_SetString(PyExc_ValueError, "not the runs of a candidate"), -1;
        total += runs->phrase_count;
    }
    return total;
}

/* Item `at` of `found` becomes a list, if it is still the bare candidate. Returns 0 on failure. */
static int add_longer(PyObject *found, PyObject *candidates, size_t at, PyObject *longer)
{
    PyObject *shorter = PyList_GET_ITEM(candidates, at);
    if (PyList_GET_ITEM(found, at) == shorter) {
        PyObject *list = Py_BuildValue("[O]", shorter);
        if (!list || PyList_SetItem(found, at, list))
            return 0;
    }
    return !PyList_Append(PyList_GET_ITEM(found, at), longer);
}

static int find_longer(PyObject *found, PyObject *candidates, PyObject *all_runs, Table *phrases,
                       Owner *owners)
{
    size_t count = PyList_GET_SIZE(candidates), owned = 0;
    for (size_t at = 0; at < count; at++) {
        const Runs *runs = runs_of(all_runs, at);
        for (size_t each = 0; each < runs->phrase_count; each++) {
            Phrase *phrase = enter(phrases, runs->hashes[each]);
            owners[owned++] = (Owner){at, phrase->latest};
            phrase->latest = owned;
        }
    }
    for (size_t at = 0; at < count; at++) {
        const Runs *runs = runs_of(all_runs, at);
        for (size_t each = runs->phrase_count; each < runs->hash_count; each++) {
            size_t next = ((Phrase *)slot_of(phrases, runs->hashes[each]))->latest;
            for (; next; next = owners[next - 1].earlier) {
                size_t shorter = owners[next - 1].candidate;
                if (shorter != at && !add_longer(found, candidates, shorter, PyList_GET_ITEM(candidates, at)))
                    return 0;
            }
        }
    }
    return 1;
}

static int by_address(const void *left, const void *right)
{
    uintptr_t first = (uintptr_t)*(PyObject *const *)left, second = (uintptr_t)*(PyObject *const *)right;
    return (first > second) - (first < second);
}

static PyObject *with_longer(PyObject *module, PyObject *arguments)
{
    PyObject *candidates, *all_runs;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyList_Type, &candidates, &PyList_Type, &all_runs))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(candidates), total = count_phrases(all_runs);
    if (total < 0)
        return NULL;
    if (count != PyList_GET_SIZE(all_runs))
        return PyErr_Format(PyExc_ValueError, "each candidate needs its runs");
    int bits = 1;
    while ((Py_ssize_t)1 << bits < 4 * total)
        bits++;
    Table phrases = new_table(sizeof(Phrase), bits);
    Owner *owners = PyMem_New(Owner, total);
    PyObject *found = phrases.slots && owners ? PyList_GetSlice(candidates, 0, count) : PyErr_NoMemory();
    if (found && !find_longer(found, candidates, all_runs, &phrases, owners))
        Py_CLEAR(found);
    for (Py_ssize_t at = 0; found && at < count; at++) {
        PyObject *list = PyList_GET_ITEM(found, at);
        if (list == PyList_GET_ITEM(candidates, at))
            continue;
        qsort(PySequence_Fast_ITEMS(list) + 1, PyList_GET_SIZE(list) - 1, sizeof list, by_address);
        PyObject *tuple = PyList_AsTuple(list);
        if (!tuple || PyList_SetItem(found, at, tuple))
            Py_CLEAR(found);
    }
    PyMem_RawFree(phrases.slots);
    PyMem_Free(owners);
    return found;
}
