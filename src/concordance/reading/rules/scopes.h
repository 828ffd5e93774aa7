/* Follows cues through one text, and marks each of its terms.
 *
 * A set of open scopes is a byte, with bit c for context c. */

/* Gives a cue's context to the words before it. One comma, colon or bracket may come between,
 * unless the cue may be describing the next word, as in "cystitis, negative cultures". */
static void mark_behind(Text *text, size_t at, const Cue *cue, int last)
{
    if (at && !(shape_at(text, at - 1) & WORD) && !(text->traits[at - 1] & (FULL_STOP | SEMICOLON)))
        at -= last || cue->reach > 1;
    uint32_t fences = FENCE | BREAKS | OPEN_BRACKET | (cue->traits & OVER_COMMAS ? 0 : COMMA);
    mark_back(text, at, cue->behind, cue->reach, fences);
}

/* Whether the comma at `at` is part of a list that ends "or ...". */
static int in_alternatives(const Text *text, size_t at)
{
    for (size_t end = at + LIST_SPAN; at < end; at++) {
        uint32_t traits = own_traits(text, at);
        if (traits & (ALTERNATIVE | BREAKS | FENCE))
            return traits & ALTERNATIVE;
    }
    return 0;
}

typedef struct {
    uint8_t next_word; /* "non" */
    uint8_t next_name; /* until any cue or punctuation */
    uint8_t brief;     /* until a comma */
    uint8_t clause;    /* until a semicolon */
    uint8_t unticked;  /* until the next box */
    uint8_t sentence;  /* after a heading on the same line */
    uint8_t section;   /* under a heading on a line of its own */
    uint8_t unused;    /* those that have met only cues, which can't close them: "not treated" */
    uint8_t outer_brief, outer_clause; /* as they were when a bracket opened */
} Scopes;

static inline int context_in(Scopes scopes)
{
    unsigned open = scopes.next_word | scopes.next_name | scopes.brief | scopes.clause;
    return 31 - __builtin_clz(open | scopes.sentence | scopes.unticked | scopes.section | 1);
}

/* Whether what follows a colon makes its line an item, as in "Gout: yes" or "Gout: mother". */
static int in_section(const Text *text, size_t at, uint8_t section)
{
    size_t length;
    return section && at < text->count &&
           (cue_at(text, at, 1, &length)->opens & section & 1 << FAMILY ||
            ((shape_at(text, at) & PLAIN || blank_end(text, at)) && answer_at(text, at).end));
}

/* Whether the cue from `at` to `end` is part of an item: "(c/o itch)" or "urinary c/o, ...". */
static int in_item(const Text *text, size_t at, size_t end)
{
    uint32_t before = 0, stops = OPEN_BRACKET | CLOSE_BRACKET | FULL_STOP;
    for (size_t back = 1; back <= at && back <= LIST_SPAN && !(before & stops); back++)
        before = own_traits(text, at - back);
    return before & OPEN_BRACKET || (own_traits(text, end) & (COMMA | PROMPTS)) == COMMA;
}

static void close_scopes(Scopes *scopes, const Text *text, size_t at, size_t end, const Cue *cue)
{
    uint32_t traits = cue->traits;
    int starts_line = shape_at(text, at - 1) & NEWLINE;
    if ((traits & COLON && !in_section(text, at + 1, scopes->section)) ||
        (starts_line && (traits & SECTION || shape_at(text, at) & NEWLINE)))
        scopes->section = 0;
    if (traits & ENDS_LIST && !(scopes->unused & 1 << NEGATED) && !in_item(text, at, end))
        scopes->section &= ~(1 << NEGATED), scopes->sentence &= ~(1 << NEGATED);
    if (traits & BREAKS)
        *scopes = (Scopes){.sentence = traits & SEMICOLON ? scopes->sentence : 0,
                           .section = scopes->section};
    if (traits & COMMA && scopes->brief && !in_alternatives(text, at))
        scopes->brief = 0;
    if (traits & OPEN_BRACKET)
        scopes->outer_brief = scopes->brief, scopes->outer_clause = scopes->clause;
    if (traits & CLOSE_BRACKET)
        scopes->brief = scopes->outer_brief, scopes->clause = scopes->outer_clause;
    if (!(shape_at(text, at) & WORD))
        scopes->unused = 0;
    scopes->brief &= ~cue->closes | scopes->unused;
    scopes->clause &= ~cue->closes | scopes->unused;
}

/* Whether the phrase before `at` goes on, as "no history" does in "no history of". */
static int attaches(const Text *text, size_t at)
{
    size_t length;
    return at < text->count && cue_at(text, at, text->count - at, &length)->traits & ATTACHES;
}

/* Opens the scopes of the cue from `start` to `end`. Returns where to read on, past a heading. */
static size_t open_scopes(Scopes *scopes, Text *text, size_t start, size_t end, const Cue *cue)
{
    int colon = !!(own_traits(text, end) & COLON);
    int ends_line = shape_at(text, end + colon) & NEWLINE;
    int whole_line = ends_line && (!start || shape_at(text, start - 1) & NEWLINE);
    uint8_t opens = cue->opens, others = opens & ~(1 << NEGATED);
    if (cue->traits & WHOLE && opens != others) /* "No PMH" is no heading without a colon */
        whole_line = 0, opens = colon && others ? others : 1 << NEGATED;
    if (!colon && !whole_line) {
        int comma = (own_traits(text, end) & (COMMA | PROMPTS)) == COMMA; /* and not a dash */
        int brief = cue->traits & BRIEF || (cue->traits & WHOLE && comma && !attaches(text, end));
        uint8_t *scope = cue->traits & NEXT_WORD   ? &scopes->next_word
                         : cue->traits & NEXT_NAME ? &scopes->next_name
                         : brief                   ? &scopes->brief
                                                   : &scopes->clause;
        *scope |= opens;
        scopes->unused = cue->traits & WHOLE && !attaches(text, end) ? 0 : scopes->unused | opens;
        return end;
    }
    *scopes = ends_line ? (Scopes){.section = opens} : (Scopes){.sentence = opens};
    scopes->unused = opens & 1 << NEGATED; /* "Denies: c/o pain" */
    if (colon)
        text->traits[end++] = COLON;
    while (shape_at(text, end) & NEWLINE)
        text->traits[end++] = FULL_STOP;
    return end;
}

/* How the boxes are placed in the line that stops at `end`. */
typedef struct {
    size_t end;
    int follow;
} Boxes;

/* Acts on the answer or the box at `at`. Returns where to read on: `at`, if it is neither. */
static size_t read_form(Scopes *scopes, Boxes *boxes, Text *text, size_t at, const Cue *cue)
{
    Answer answer = answer_at(text, at);
    int shape = shape_at(text, at), follows = answer.end > 0;
    if (!follows && !is_box(text, at))
        return at;
    if (!follows) {
        if (at >= boxes->end)
            boxes->follow = boxes_follow(text, at, &boxes->end);
        answer = (Answer){at + 1, shape & YES, 0};
        follows = boxes->follow || shape_at(text, at - 1) & ~shape_at(text, at + 1) & WORD;
    }
    /* An answer ends every scope, and a box only a negation: "FH (+) gout" is a relative's. */
    uint8_t ended = follows ? 0xFF : 1 << NEGATED;
    scopes->brief &= ~ended, scopes->clause &= ~ended, scopes->unticked = scopes->next_name = 0;
    if (follows && !answer.yes)
        deny_label(text, at, cue->reach ? cue->reach : LABEL_SPAN, answer.blank);
    else if (!answer.yes)
        *(shape & PLAIN ? &scopes->unticked : &scopes->brief) |= scopes->unused = 1 << NEGATED;
    for (; at < answer.end; at++)
        text->traits[at] = SEMICOLON | SPENT, text->marks[at] = context_in(*scopes);
    if ((shape & WORD || answer.blank) && is_label(text, at))
        scopes->sentence = 0;
    return at;
}

/* Whether the token at `at` can't be the answer to the words before it. */
static int starts_phrase(const Text *text, size_t at)
{
    uint32_t before = at ? own_traits(text, at - 1) : FULL_STOP;
    return before & (FULL_STOP | SEMICOLON | COMMA) && !(before & PROMPTS);
}

/* Whether the cue is the result in "swab, negative: ...", and no heading as in "Pos: a, neg: b". */
static int is_result(const Text *text, size_t start, size_t end)
{
    if (!(own_traits(text, start - 1) & COMMA) || shape_at(text, start) & OPENER ||
        !(own_traits(text, end) & COLON))
        return 0;
    uint32_t before = 0;
    for (size_t back = 1; back <= start && back <= LIST_SPAN && !(before & (COLON | FULL_STOP)); back++)
        before = own_traits(text, start - back);
    return !(before & COLON);
}

static void give(Text *text, size_t start, size_t end, uint32_t trait)
{
    while (start < end)
        text->traits[start++] |= trait;
}

static void mark_text(Text *text)
{
    Scopes scopes = {0};
    Boxes boxes = {0};
    for (size_t start = 0, end, length; start < text->count; start = end) {
        const Cue *cue = cue_at(text, start, text->count - start, &length);
        if (cue->traits & FIRST_WORD)
            length = 1;
        if (cue->traits & BEFORE_COLON)
            length--;
        if ((text->tokens[start].shape & ANSWER || cue->traits & BLANK) &&
            (end = read_form(&scopes, &boxes, text, start, cue)) > start)
            continue;
        if (cue == &NO_CUE)
            scopes.unused = 0;
        else
            scopes.next_name = 0, close_scopes(&scopes, text, start, start + length, cue);
        for (end = start; end < start + length; end++) {
            text->traits[end] = cue->traits;
            text->marks[end] = context_in(scopes) | (stands_out(text, end) ? CAPITALS : 0);
        }
        scopes.next_word = 0;
        if (cue == &NO_CUE)
            continue;
        int last = !(shape_at(text, end) & WORD) && !(own_traits(text, end) & COLON);
        last |= cue->traits & MAY_BE_RESULT && is_result(text, start, end);
        if (cue->behind && (last || !(cue->traits & IF_LAST))) {
            mark_behind(text, start, cue, last);
            if (cue->behind != POSSIBLE)
                give(text, start, end, cue->behind == HISTORY ? DATES : SPENT);
        }
        if (cue->traits & IF_FIRST && !starts_phrase(text, start))
            continue;
        if (cue->opens && !(cue->behind && last)) {
            if (cue->opens != 1 << POSSIBLE)
                give(text, start, end, SPENT);
            end = open_scopes(&scopes, text, start, end, cue);
        }
    }
}

/* The marks that a piece of punctuation gives the next word. */
static uint8_t breaks_after(const Text *text, size_t at)
{
    uint32_t traits = text->traits[at] & JOINS ? 0 : own_traits(text, at);
    if (traits & FULL_STOP && !(shape_at(text, at) & INITIAL_DOT))
        return BREAK | SENTENCE;
    return traits & (BREAKS | COMMA) || is_box(text, at) ? BREAK : 0;
}

/* Writes the terms and marks of a text's words. Returns their number. */
static size_t read_text(Text *text, const Token *tokens, size_t count, uint32_t *terms,
                        uint8_t *marks)
{
    unwrap(text, tokens, count);
    mark_text(text);
    size_t words = 0;
    uint8_t breaks = BREAK | SENTENCE;
    for (size_t at = 0; at < text->count; at++)
        if (text->tokens[at].shape & WORD) {
            terms[words] = text->tokens[at].term;
            marks[words++] = text->marks[at] | breaks;
            breaks = 0;
        } else
            breaks |= breaks_after(text, at);
    return words;
}
