/* A list's levels by the hospital's own model, as linking.py defines them. Include ranking.h first. */

enum { MOST_LINKS = 16 };
#define SCARCITY 1.5 /* the power of its prior by which a condition counts less among the scarce */

/* It ends a packed profile. */
typedef struct __attribute__((packed)) {
    float rest;   /* its share of the scarce conditions' chances */
    int32_t vote; /* on using the model */
    Posting shares[MOST_LINKS];
} Link;

/* That of the heaviest weight that is not above this one. */
static int64_t shortfall_of(const Scale *scale, double weight)
{
    size_t first = 0;
    for (size_t left = scale->count; left > 1; left -= left / 2)
        first += scale->weights[first + left / 2 - 1] > weight ? left / 2 : 0;
    return first;
}

/* From the profiles' shortfalls to the model's, if the links vote for it. Returns 0 if there is no
   memory. */
static int blend_list(const Ranker *own, const Corpus *text, const Link **links, size_t count,
                      Standing *standings)
{
    int64_t votes = 0;
    for (size_t at = 0; at < count; at++)
        votes += links[at]->vote;
    if (votes <= 0)
        return 1;
    size_t terms = text->term_count, size = own->size;
    Table table = {NULL, sizeof(Weighted), 0, 1};
    while (room_of(&table) < 5 * terms)
        table.bits++;
    if (!(table.slots = PyMem_Calloc(2 * room_of(&table) + 8 * terms + size + 1 + count, 8)))
        return 0;
    uint64_t *features = slot_at(&table, room_of(&table));
    size_t *rows = (size_t *)(features + 4 * terms);
    double *chances = (double *)(rows + 4 * terms), *levels = chances + size + 1, best = -INFINITY, all = 0;
    fitted_levels(own, text, &table, features, rows, chances);
    for (size_t at = 0; at < size; at++)
        best = Py_MAX(best, chances[at]);
    double scarce = 0;
    for (size_t at = 0; at < size; at++) {
        double commonness = SCARCITY * LEVELS_PER_E * (own->baselines[at] + 1); /* over 0 */
        scarce += weight_of(&own->scale, (int64_t)(best - chances[at] + commonness));
        all += chances[at] = weight_of(&own->scale, (int64_t)(best - chances[at]));
    }
    for (size_t at = 0; at < count; at++) {
        double sum = links[at]->rest * scarce;
        for (size_t each = 0; each < MOST_LINKS && links[at]->shares[each].weight; each++)
            sum += links[at]->shares[each].weight * chances[Py_MIN(links[at]->shares[each].owner, size)];
        levels[at] = -shortfall_of(&own->scale, sum / (MOST_LINKS * all));
    }
    blend(levels, own->gains, count, standings);
    PyMem_Free(table.slots);
    return 1;
}
