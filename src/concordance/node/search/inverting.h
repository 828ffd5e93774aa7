/* Counts every feature's patients, and lists the first segments that hold each word and pair. */

typedef struct {
    Tally tally;
    uint64_t start;          /* of its postings */
    uint32_t latest_segment; /* from 1 */
    uint16_t posted, posted_of_patient;
} Entry;

typedef struct {
    Py_ssize_t per_feature, per_patient, with_pairs;
} Limits;

/* With no `postings`, it only counts them. */
static inline void post(const Corpus *corpus, Limits limits, Entry *entry, uint32_t segment,
                        uint32_t *postings)
{
    if (entry->posted == limits.per_feature || entry->latest_segment == segment + 1)
        return;
    if (entry->posted &&
        corpus->patients[(entry->latest_segment - 1) / 2] != corpus->patients[segment / 2])
        entry->posted_of_patient = 0;
    if (entry->posted_of_patient == limits.per_patient)
        return;
    if (postings)
        postings[entry->start + entry->posted] = segment;
    entry->latest_segment = segment + 1;
    entry->posted++;
    entry->posted_of_patient++;
}

/* NULL for a pair that came too late. Whatever has an entry was counted from its first use. */
static inline Entry *entry_of(Table *table, Limits limits, uint64_t key)
{
    if (key >> 32 && table->count >= (size_t)limits.with_pairs && !*slot_of(table, key))
        return NULL;
    return enter(table, key);
}

/* The first pass has no `postings`, and fills the table. Returns 0 if there is no memory. */
static int invert_pass(const Corpus *corpus, Limits limits, Table *table, uint32_t *postings)
{
    size_t start, end;
    for (uint32_t segment = 0; bounds_of(corpus, segment, &start, &end); segment++)
        for (size_t at = start; at < end; at++) {
            Keys keys[2];
            if (!postings && !make_room(table))
                return 0;
            for (int count = keys_at(corpus, start, at, keys); count--;) {
                Entry *entry = entry_of(table, limits, keys[count].written);
                if (entry)
                    post(corpus, limits, entry, segment, postings);
                if (postings)
                    continue;
                if (keys[count].feature != keys[count].written)
                    entry = entry_of(table, limits, keys[count].feature);
                if (entry)
                    count_patient(&entry->tally, corpus->patients[segment / 2]);
            }
        }
    return 1;
}
