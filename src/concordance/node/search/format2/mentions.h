/* A mention is a candidate's words in a row, unless a longer candidate's mention covers it. */

typedef struct {
    Words words;
    uint32_t next; /* the next phrase with the same first word, from 1, or 0 for none */
} Phrase;

typedef struct {
    Phrase *phrases; /* from 1 */
    Table by_first_word;
} Phrases;

static inline int starts_with(Words text, size_t start, Words phrase)
{
    return phrase.count <= text.count - start &&
           !memcmp(text.at + start, phrase.at, phrase.count * sizeof *phrase.at);
}

/* Appends (candidate, patient, score) to `found` for each mention in the entry's passage. */
static int add_mentions(const Index *index, Entry entry, Phrases all, PyObject *found)
{
    Words text = words_of(index, passage_of(entry));
    uint32_t patient = index->passages[passage_of(entry)].patient;
    size_t covered = 0;
    for (size_t start = 0; start < text.count; start++) {
        uint32_t first = slot_of(all.by_first_word, text.at[start])->value;
        size_t longest = 0;
        for (uint32_t at = first; at; at = all.phrases[at].next) {
            Words phrase = all.phrases[at].words;
            if (phrase.count > longest && starts_with(text, start, phrase))
                longest = phrase.count;
        }
        if (!longest || start + longest <= covered)
            continue;
        covered = start + longest;
        for (uint32_t at = first; at; at = all.phrases[at].next) {
            Words phrase = all.phrases[at].words;
            if (phrase.count != longest || !starts_with(text, start, phrase))
                continue;
            PyObject *mention = Py_BuildValue("IId", at - 1, patient, (double)score_of(entry));
            int status = mention ? PyList_Append(found, mention) : -1;
            Py_XDECREF(mention);
            if (status)
                return -1;
        }
    }
    return 0;
}
