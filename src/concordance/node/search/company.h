/* The company that features keep, as synonyms.py defines it. Include wording.h first. */

enum { WINDOW = 256 }; /* terms. The work grows as its square. */

/* `_ROLE` in synonyms.py. */
typedef struct {
    uint64_t key;
    int32_t row;           /* or -1 if its own company is not wanted */
    int16_t column, weight; /* as company for others */
} Role;

typedef struct {
    uint32_t clause, place, weight;
} Use;

typedef struct {
    uint32_t *sums, *together; /* unsigned, so that they may wrap */
    size_t parts, rows, columns;
} Company;

/* Adds each of the `others` to the row of each use that is in another clause. */
static void add_up(const Use *uses, size_t count, const Use *others, size_t other_count,
                   uint32_t *table, size_t width)
{
    for (const Use *use = uses; use < uses + count; use++) {
        uint32_t *row = table + use->place * width;
        for (const Use *other = others; other < others + other_count; other++)
            row[other->place] += other->weight * (other->clause != use->clause);
    }
}

static void note_company(const Corpus *corpus, size_t start, size_t end, size_t part, Lexicon lexicon,
                         const Table *roles, Company company)
{
    uint64_t features[2 * WINDOW];
    uint32_t clauses[2 * WINDOW];
    /* The last row is for any window, and the last column counts a row's uses. */
    Use uses[2 * WINDOW + 1], others[2 * WINDOW + 1];
    uses[0] = (Use){UINT32_MAX, company.rows, 1}, others[0] = (Use){UINT32_MAX - 1, company.columns, 1};
    size_t count = loose_features(corpus, start, end, lexicon, features, clauses), used = 1, met = 1;
    for (size_t at = 0; at < count; at++) {
        const Role *role = (const Role *)slot_of(roles, features[at]);
        if (role->key && role->row >= 0)
            uses[used++] = (Use){clauses[at], role->row, 1};
        if (role->weight)
            others[met++] = (Use){clauses[at], role->column, role->weight};
    }
    size_t width = company.columns + 1;
    add_up(uses, used, others, met, company.sums + part * (company.rows + 1) * width, width);
    add_up(uses + 1, used - 1, uses + 1, used - 1, company.together, company.rows);
}
