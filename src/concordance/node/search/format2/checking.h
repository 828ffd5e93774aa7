/* Compares an index's postings with those that its words would give. */

typedef struct {
    int64_t passages, first, stored;
} Stem;

typedef struct {
    int64_t passages; /* so far */
    uint32_t repeats; /* in the current passage */
} Seen;

/* The words are known to be intact, and so each is a place in `stem_of`. */
static int postings_match(const Index *index, const uint32_t *stem_of, const Stem *stems,
                          Seen *seen, size_t stem_count)
{
    for (uint32_t passage = 0; passage < index->passage_count; passage++) {
        Words words = words_of(index, passage);
        for (size_t at = 0; at < words.count; at++)
            seen[stem_of[words.at[at]]].repeats++;
        for (size_t at = 0; at < words.count; at++) {
            uint32_t stem = stem_of[words.at[at]];
            if (!seen[stem].repeats)
                continue;
            if (seen[stem].passages < stems[stem].stored) {
                size_t place = stems[stem].first + seen[stem].passages;
                float density = (double)seen[stem].repeats / index->passages[passage].relative_length;
                if (place >= index->posting_count || index->postings[place].passage != passage ||
                    index->postings[place].density != density)
                    return 0;
            }
            seen[stem] = (Seen){seen[stem].passages + 1, 0};
        }
    }
    for (size_t stem = 0; stem < stem_count; stem++)
        if (seen[stem].passages != stems[stem].passages)
            return 0;
    return 1;
}
