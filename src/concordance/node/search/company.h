/* The company that features keep, as synonyms.py defines it. Include wording.h first. */

enum { WINDOW = 256, PARTS = 4 }; /* A window is so many terms. The work grows as its square. */

/* `_ROLE` in synonyms.py. Those whose own company is wanted come first. */
typedef struct {
    uint64_t key;
    float usual;            /* the share of windows that have it */
    int16_t column, weight; /* as company for others */
} Role;

typedef struct {
    uint64_t key, role;
} Cast;

typedef struct {
    uint32_t role : 24, clause : 8;
} Use;

typedef struct {
    uint32_t start, end, patient; /* among the uses */
} Window;

typedef struct {
    uint32_t window : 24, clause : 8;
} Place;

typedef struct {
    uint32_t latest, patients[PARTS];
} Meetings;

typedef struct {
    const Role *roles;
    size_t role_count, rows, columns, least;
    float *sums;
    uint32_t *together;
} Company;

/* Leaves in `ends` how many uses each row has. Returns the number of windows. */
static size_t list_uses(const Corpus *corpus, const int64_t *segments, size_t count, Lexicon lexicon,
                        const Table *casts, size_t rows, Use *uses, Window *windows, size_t *ends)
{
    uint64_t features[2 * WINDOW];
    uint32_t clauses[2 * WINDOW], used = 0, made = 0;
    for (size_t each = 0, start, end; each < count && bounds_of(corpus, segments[each], &start, &end); each++)
        for (; start < end; start += WINDOW) {
            size_t found = loose_features(corpus, start, Py_MIN(start + WINDOW, end), lexicon, features, clauses);
            uint32_t first = used;
            for (size_t at = 0; at < found; at++) {
                const Cast *cast = (const Cast *)slot_of(casts, features[at]);
                if (cast->key)
                    uses[used++] = (Use){cast->role, clauses[at]}, ends[Py_MIN(cast->role, rows)]++;
            }
            windows[made++] = (Window){first, used, corpus->patients[segments[each] / 2]};
        }
    return made;
}

/* Counts the patients who have each feature in another clause than one of these places. */
static void meet(const Place *places, size_t count, const Use *uses, const Window *windows,
                 Meetings *met, double *chances)
{
    for (const Place *place = places; place < places + count; place++) {
        Window window = windows[place->window];
        size_t part = window.patient % PARTS;
        if (place + 4 < places + count)
            __builtin_prefetch(uses + windows[place[4].window].start);
        chances[part] += place == places || place[-1].window != place->window;
        for (const Use *other = uses + window.start; other < uses + window.end; other++)
            if (other->clause != place->clause) {
                met[other->role].patients[part] += met[other->role].latest != window.patient + 1;
                met[other->role].latest = window.patient + 1;
            }
    }
}

/* Each part has a plane of sums. One more has only the meetings of `least` patients or more. */
static void write_row(Company company, size_t row, const Meetings *met, const double *chances)
{
    size_t plane = company.rows * company.columns;
    for (size_t other = 0; other < company.role_count; other++) {
        Role role = company.roles[other];
        float *sums = company.sums + row * company.columns + role.column;
        uint32_t patients = 0;
        double whole = 0;
        for (size_t part = 0; part < PARTS; part++) {
            double excess = role.weight * (met[other].patients[part] - chances[part] * role.usual);
            sums[part * plane] += excess, whole += excess, patients += met[other].patients[part];
        }
        if (patients >= company.least)
            sums[PARTS * plane] += whole;
        if (other < company.rows)
            company.together[row * company.rows + other] = patients;
    }
}

/* The segments have `terms` in all. Returns 0 if there is no memory. */
static int find_company(const Corpus *corpus, const int64_t *segments, size_t count, size_t terms,
                        Lexicon lexicon, Company company)
{
    Table casts = new_table(sizeof(Cast), 12);
    for (size_t at = 0; at < company.role_count && make_room(&casts); at++)
        ((Cast *)enter(&casts, company.roles[at].key))->role = at;
    Use *uses = PyMem_RawCalloc(2 * terms, sizeof *uses);
    Place *places = PyMem_RawCalloc(2 * terms, sizeof *places);
    Window *windows = PyMem_RawCalloc(count + terms / WINDOW, sizeof *windows);
    Meetings *met = PyMem_RawCalloc(company.role_count, sizeof *met);
    size_t *starts = PyMem_RawCalloc(company.rows + 3, sizeof *starts);
    int has_room = casts.slots && uses && places && windows && met && starts;
    if (has_room) {
        size_t made = list_uses(corpus, segments, count, lexicon, &casts, company.rows, uses, windows, starts + 2);
        for (size_t row = 0; row < company.rows; row++)
            starts[row + 2] += starts[row + 1];
        for (size_t window = 0; window < made; window++)
            for (size_t at = windows[window].start; at < windows[window].end; at++)
                if (uses[at].role < company.rows)
                    places[starts[uses[at].role + 1]++] = (Place){window, uses[at].clause};
        for (size_t row = 0; row < company.rows; row++) {
            double chances[PARTS] = {0};
            meet(places + starts[row], starts[row + 1] - starts[row], uses, windows, met, chances);
            write_row(company, row, met, chances);
            memset(met, 0, company.role_count * sizeof *met);
        }
    }
    void *held[] = {casts.slots, uses, places, windows, met, starts};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(held); at++)
        PyMem_RawFree(held[at]);
    return has_room;
}
