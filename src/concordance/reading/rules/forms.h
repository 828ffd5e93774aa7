/* Reads forms: fields with an answer, as in "Asthma: No Gout: Yes", and boxes beside their labels.
 *
 * An answer is a word or a box whose shape has YES or NO. Elsewhere that word is ordinary text.
 * A blank is a cue that stands for no answer, such as "N/A" or a dash. */

enum { LABEL_SPAN = 12 }; /* in tokens */

static inline int is_box(const Text *text, size_t at)
{
    return shape_at(text, at) & ANSWER && !(shape_at(text, at) & WORD);
}

/* Whether a box and its word, as in "[x] No" or "No [x]", start here. */
static int is_choice(const Text *text, size_t at)
{
    int one = shape_at(text, at), other = shape_at(text, at + 1);
    return one & ANSWER && other & ANSWER && (one ^ other) & WORD;
}

/* Where the blank that starts at `at` stops, or 0 if none does. A run of dashes is one blank. */
static size_t blank_end(const Text *text, size_t at)
{
    size_t length;
    if (at >= text->count || !(cue_at(text, at, text->count - at, &length)->traits & BLANK))
        return 0;
    while (length < LABEL_SPAN && !(shape_at(text, at) | shape_at(text, at + length)) &&
           own_traits(text, at + length) & BLANK)
        length++;
    return at + length;
}

/* Whether the words from `at` are the next field's label, and not the "fever" of "no fever". */
static int is_label(const Text *text, size_t at)
{
    int first = shape_at(text, at), later = 0;
    size_t end = at + 1;
    for (; end < at + LABEL_SPAN && shape_at(text, end) & WORD; end++)
        later |= shape_at(text, end);
    if (!(first & WORD) || !(own_traits(text, end) & PROMPTS))
        return 0;
    int next = shape_at(text, end + 1);
    if (next & ANSWER || (next & WORD && blank_end(text, end + 1)))
        return first & OPENER || !(later & OPENER);
    return own_traits(text, end) & COLON && first & OPENER && first & LOWER && !(later & OPENER);
}

static int ends_field(const Text *text, size_t at)
{
    uint32_t stops = SEMICOLON | FULL_STOP | COMMA | OPEN_BRACKET;
    return at == text->count || own_traits(text, at) & stops || is_box(text, at) ||
           is_label(text, at);
}

/* Where the label stops whose answer is at `at`: before its colon, its "(Y/N)" and the like. */
static size_t label_end(const Text *text, size_t at)
{
    size_t limit = at > LABEL_SPAN ? at - LABEL_SPAN : 0;
    while (at > limit && (own_traits(text, at - 1) & (PROMPTS | SEMICOLON) ||
                          shape_at(text, at - 1) & NEWLINE))
        at--;
    if (own_traits(text, at - 1) & CLOSE_BRACKET)
        for (size_t open = at; open-- > limit;)
            if (own_traits(text, open) & OPEN_BRACKET)
                return open;
    return at;
}

typedef struct {
    size_t end; /* 0 if no answer starts here */
    int yes, blank;
} Answer;

/* Whether the blank from `at` to `end` fills a field: not a bullet, "gout??" or "unknown cause". */
static int fills_field(const Text *text, size_t at, size_t end)
{
    uint32_t before = own_traits(text, at - 1), after = own_traits(text, end);
    int ends_cell = end == text->count || shape_at(text, end) & NEWLINE || after & SEMICOLON;
    if (own_traits(text, at) & IF_PROMPTED && !(before & PROMPTS))
        return 0;
    if (shape_at(text, at) & WORD)
        return before & PROMPTS ? ends_field(text, end) : ends_cell || after & FULL_STOP;
    if (before & PROMPTS && !(before & BLANK))
        return ends_field(text, end) && !(after & OPEN_BRACKET) && !is_box(text, end);
    return before & (PROMPTS | SEMICOLON) && !(before & own_traits(text, at) & FULL_STOP) &&
           ends_cell;
}

/* The answer that starts at `at`, to the label before it. Of choices, the ticked one counts. */
static Answer answer_at(const Text *text, size_t at)
{
    int shape = shape_at(text, at);
    size_t blank = blank_end(text, at);
    if (blank && fills_field(text, at, blank))
        return (Answer){blank, 0, 1};
    if (!(shape & ANSWER))
        return (Answer){0};
    int prompted = own_traits(text, at - 1) & PROMPTS;
    Answer chosen = {at, 0, 0};
    for (; is_choice(text, chosen.end); chosen.end += 2)
        chosen.yes |= shape_at(text, chosen.end) & shape_at(text, chosen.end + 1) & YES;
    if (chosen.end > at + 2 || (chosen.end > at && prompted && ends_field(text, chosen.end)))
        return chosen;
    /* With no prompt, "N" may still end a row, and "No" have a line or a cell to itself. */
    int ends_line = at + 1 == text->count || shape_at(text, at + 1) & NEWLINE;
    int alone = shape & PLAIN && (ends_line || own_traits(text, at + 1) & SEMICOLON) &&
                (label_end(text, at) < at || (ends_line && !(shape & (LOWER | UPPER))));
    int answers = shape & WORD && (alone || (prompted && ends_field(text, at + 1)));
    return (Answer){answers ? at + 1 : 0, shape & YES, 0};
}

/* How far back from a label's `end` a zero or a blank applies. It is about the last word, as in
 * "stroke NIHSS" or "stroke onset", unless the label offers alternatives or asks for a detail. */
static size_t narrow_reach(const Text *text, size_t end, int asked)
{
    uint32_t traits = 0;
    for (size_t at = end; end - at < LABEL_SPAN && at-- && !(text->traits[at] & (BREAKS | COMMA));)
        traits |= text->traits[at];
    if (traits & DETAIL)
        return 0;
    size_t reach = end && text->traits[end - 1] & ASKS ? 2 : 1, before = end - reach - 1;
    int slash = before < text->count && !shape_at(text, before) && !text->traits[before];
    return asked ? LIST_SPAN : traits & ALTERNATIVE || slash ? LABEL_SPAN : reach;
}

/* Denies the label before `at`. A question is denied whole, and another label back to a comma. */
static void deny_label(Text *text, size_t at, size_t reach, int blank)
{
    size_t end = label_end(text, at);
    int asked = own_traits(text, end) & PROMPTS && own_traits(text, end) & FULL_STOP;
    if (blank || shape_at(text, at) & ZERO)
        reach = narrow_reach(text, end, asked);
    else if (asked)
        reach = LIST_SPAN;
    mark_back(text, end, blank ? HYPOTHETICAL : NEGATED, reach,
              BREAKS | (asked ? 0 : FENCE | COMMA | OPEN_BRACKET));
}

/* Whether the boxes of a line follow their labels, as its last box shows. `*end` is the line's. */
static int boxes_follow(const Text *text, size_t first, size_t *end)
{
    size_t last = first;
    for (*end = first; *end < text->count && !(own_traits(text, *end) & FULL_STOP); ++*end)
        last = is_box(text, *end) ? *end : last;
    int has_label =
        shape_at(text, first - 1) & WORD || own_traits(text, first - 1) & (CLOSE_BRACKET | PROMPTS);
    return has_label && !(shape_at(text, last + 1) & WORD && shape_at(text, first + 1) & WORD);
}
