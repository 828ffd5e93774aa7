/* A mention is a name's terms in a row, unless a longer name's mention covers it. */

typedef struct {
    int64_t note;
    int32_t name;
    float weight;
} Mention;

typedef struct {
    const float *weights; /* by context */
    size_t *latest;       /* for each name, its last row, from 1 */
    Mention *rows;
    size_t count, room;
} Mentions;

/* A name has one row for each note, with its best weight. `first` is the note's first row. */
static int add_mention(Mentions *found, size_t first, Mention mention)
{
    size_t *latest = &found->latest[mention.name];
    if (*latest > first) {
        Mention *row = &found->rows[*latest - 1];
        row->weight = Py_MAX(row->weight, mention.weight);
        return 0;
    }
    if (found->count == found->room) {
        Mention *rows = PyMem_Realloc(found->rows, (2 * found->room + 64) * sizeof *rows);
        if (!rows)
            return PyErr_NoMemory(), -1;
        found->rows = rows;
        found->room = 2 * found->room + 64;
    }
    found->rows[found->count] = mention;
    *latest = ++found->count;
    return 0;
}

static int find_in_note(Mentions *found, const Trie *names, int64_t note, const uint32_t *terms,
                        const uint8_t *marks, size_t count)
{
    size_t first = found->count, covered = 0;
    for (size_t start = 0; start < count; start++) {
        Match match = longest(names, terms + start, marks + start, count - start);
        if (!match.length || start + match.length <= covered)
            continue;
        covered = start + match.length;
        float weight =
            found->weights[Py_MAX(from_earlier(marks[start]), from_later(marks[covered - 1]))];
        for (uint32_t at = match.phrase; weight > 0 && at; at = names->phrases[at].next) {
            const Phrase *phrase = &names->phrases[at];
            if (fits(phrase, marks + start, match.length) &&
                add_mention(found, first, (Mention){note, phrase->owner, weight}))
                return -1;
        }
    }
    return 0;
}
