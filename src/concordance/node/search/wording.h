/* The fitted model's features, as wording.py defines them. Include features.h first. */

#include "../../reading/meanings.h"

enum { AFFIRMED = 1, PAST = 2, DENIED = 3, SENSE_SHIFT = 62, WORD_BITS = 31 };

/* Writes a text's features, some more than once, and returns how many: at most two for a term.
   `clauses` may be NULL, or gets a rising number for each feature's clause. */
static size_t loose_features(const Corpus *text, size_t start, size_t end, Lexicon lexicon,
                             uint64_t *features, uint32_t *clauses)
{
    /* By `Context`, with 0 for what is not about the patient. */
    static const uint64_t senses[CONTEXTS] = {AFFIRMED, AFFIRMED, PAST, 0, 0, DENIED};
    size_t count = 0;
    uint64_t before = 0, its_sense = 0;
    uint32_t clause = 0;
    for (size_t at = start; at < end; at++) {
        uint8_t marks = text->marks[at];
        uint64_t word = meaning_of(lexicon, text->terms[at] >> 1);
        uint64_t sense = senses[Py_MAX(from_earlier(marks), from_later(marks))] << SENSE_SHIFT;
        if (word & MAY_BE_AGE && is_age(text->terms + start, text->marks + start, at - start, end - start, lexicon)) {
            if (clauses)
                clauses[count] = ++clause;
            features[count] = sense | (word ^ MAY_BE_AGE ^ 1);
            count += sense >> SENSE_SHIFT == AFFIRMED;
            word = JOINER;
        }
        word = word == OF_AGE ? JOINER : word & ~MAY_BE_AGE;
        if (!sense || word == JOINER || marks & BREAK)
            its_sense = 0, clause++;
        if (!sense || word <= JOINER || (sense == its_sense && word == before))
            continue;
        if (clauses)
            clauses[count] = clauses[count + 1] = clause;
        features[count++] = sense | word;
        if (sense == its_sense)
            features[count++] = sense | Py_MIN(before, word) << WORD_BITS | Py_MAX(before, word);
        before = word, its_sense = sense;
    }
    return count;
}
