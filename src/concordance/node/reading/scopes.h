/* Follows cues through one text, and marks each of its terms. cues.py explains the cues.
 *
 * A set of open scopes is a byte, with bit c for context c. */

/* A word or a piece of punctuation, as reader.py packs it. */
typedef struct {
    uint32_t term;
    uint16_t key; /* in the trie of cues, or 0 if no cue has this word */
    uint16_t shape;
} Token;

/* `Shape` in words.py */
enum { WORD = 1, UPPER = 2, LOWER = 4, OPENER = 8, ARTICLE = 16, NEWLINE = 32, INITIAL_DOT = 64 };

/* `Cue` and `Trait` in cues.py */
typedef struct {
    uint8_t opens, closes, behind, reach;
    uint32_t traits;
} Cue;

enum {
    BRIEF = 1 << 0,
    NEXT_WORD = 1 << 1,
    IF_LAST = 1 << 2,
    OVER_COMMAS = 1 << 3,
    FENCE = 1 << 4,
    CONTINUES = 1 << 5,
    ALTERNATIVE = 1 << 6,
    SECTION = 1 << 7,
    COMMA = 1 << 8,
    COLON = 1 << 9,
    SEMICOLON = 1 << 10,
    FULL_STOP = 1 << 11,
    OPEN_BRACKET = 1 << 12,
    CLOSE_BRACKET = 1 << 13,
    JOINS = 1 << 14,
    BREAKS = COLON | SEMICOLON | FULL_STOP,
};

enum { SHORT_LINE = 6, SHOUTING_SPAN = 4, LIST_SPAN = 40 }; /* in tokens */

typedef struct {
    const Trie *trie;
    const Cue *cues;
    /* One of each for each token: */
    Token *tokens;
    uint32_t *keys;
    uint32_t *traits; /* of the cue that covers the token */
    uint8_t *marks;
    size_t count;
} Text;

static const Cue NO_CUE = {0};

static inline const Cue *cue_at(const Text *text, size_t at, size_t span, size_t *length)
{
    Match match = text->keys[at] ? longest(text->trie, text->keys + at, NULL, span) : (Match){0, 0};
    *length = match.length ? match.length : 1;
    return match.length ? &text->cues[text->trie->phrases[match.phrase].owner] : &NO_CUE;
}

/* The traits that a token has as a cue on its own, or none past either end of the text. */
static inline uint32_t own_traits(const Text *text, size_t at)
{
    size_t length;
    return at < text->count ? cue_at(text, at, 1, &length)->traits : 0;
}

static inline int shape_at(const Text *text, size_t at)
{
    return at < text->count ? text->tokens[at].shape : 0;
}

/* Takes in the tokens, without the newlines of wrapped sentences and the dot of "E. coli". */
static void unwrap(Text *text, const Token *tokens, size_t count)
{
    size_t line = 0;
    text->count = 0;
    for (size_t at = 0; at < count; at++) {
        int next = at + 1 < count ? tokens[at + 1].shape : 0;
        int runs_on = next & WORD && !(next & OPENER);
        if (tokens[at].shape & INITIAL_DOT && runs_on)
            continue;
        if (tokens[at].shape & NEWLINE) {
            int unfinished = own_traits(text, text->count - 1) & CONTINUES && next & WORD;
            int wrapped = runs_on && at - line > SHORT_LINE;
            line = at;
            if (unfinished || wrapped)
                continue;
        }
        text->keys[text->count] = tokens[at].key;
        text->tokens[text->count++] = tokens[at];
    }
}

/* Whether a word stands out as an acronym or a letter: not in "ALL IS WELL" or "a scan". */
static int stands_out(const Text *text, size_t at)
{
    int shape = shape_at(text, at), next = shape_at(text, at + 1);
    if (shape & ARTICLE)
        return shape & OPENER || !(next & WORD) || own_traits(text, at + 1) & (CONTINUES | FENCE);
    if (!(shape & UPPER))
        return 0;
    if (!(next & UPPER) && (!(shape_at(text, at - 1) & UPPER) || text->keys[at - 1]))
        return 1;
    for (size_t step = 1; step <= SHOUTING_SPAN && shape_at(text, at - step) & WORD; step++)
        if (shape_at(text, at - step) & LOWER)
            return 1;
    for (size_t step = 1; step <= SHOUTING_SPAN && shape_at(text, at + step) & WORD; step++)
        if (shape_at(text, at + step) & LOWER)
            return 1;
    return 0;
}

/* Gives a cue's context to the words before it. One comma, colon or bracket may come between,
 * unless the cue may be describing the next word, as in "cystitis, negative cultures". */
static void mark_behind(Text *text, size_t at, const Cue *cue, int last)
{
    if (at && !(shape_at(text, at - 1) & WORD) && !(text->traits[at - 1] & (FULL_STOP | SEMICOLON)))
        at -= last || cue->reach > 1;
    uint32_t fences = FENCE | BREAKS | OPEN_BRACKET | (cue->traits & OVER_COMMAS ? 0 : COMMA);
    for (size_t left = cue->reach; left && at-- && !(text->traits[at] & fences); left--)
        if (cue->behind > from_later(text->marks[at]))
            text->marks[at] = with_later(text->marks[at], cue->behind);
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
    uint8_t brief;     /* until a comma */
    uint8_t clause;    /* until a semicolon */
    uint8_t sentence;  /* after a heading on the same line */
    uint8_t section;   /* under a heading on a line of its own */
    uint8_t unused;    /* those that have met only cues, which can't close them: "not treated" */
    uint8_t outer_brief, outer_clause; /* as they were when a bracket opened */
} Scopes;

static inline int context_in(Scopes scopes)
{
    unsigned open = scopes.next_word | scopes.brief | scopes.clause | scopes.sentence;
    return 31 - __builtin_clz(open | scopes.section | 1);
}

static void close_scopes(Scopes *scopes, const Text *text, size_t at, const Cue *cue)
{
    uint32_t traits = cue->traits;
    int starts_line = shape_at(text, at - 1) & NEWLINE;
    if (traits & COLON || (starts_line && (traits & SECTION || shape_at(text, at) & NEWLINE)))
        scopes->section = 0;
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

/* Opens the scopes of the cue from `start` to `end`. Returns where to read on, past a heading. */
static size_t open_scopes(Scopes *scopes, Text *text, size_t start, size_t end, const Cue *cue)
{
    int colon = !!(own_traits(text, end) & COLON);
    int ends_line = shape_at(text, end + colon) & NEWLINE;
    int whole_line = ends_line && (!start || shape_at(text, start - 1) & NEWLINE);
    if (!colon && !whole_line) {
        uint8_t *scope = cue->traits & NEXT_WORD ? &scopes->next_word
                         : cue->traits & BRIEF   ? &scopes->brief
                                                 : &scopes->clause;
        *scope |= cue->opens;
        scopes->unused |= cue->opens;
        return end;
    }
    *scopes = ends_line ? (Scopes){.section = cue->opens} : (Scopes){.sentence = cue->opens};
    if (colon)
        text->traits[end++] = COLON;
    while (shape_at(text, end) & NEWLINE)
        text->traits[end++] = FULL_STOP;
    return end;
}

static void mark_text(Text *text)
{
    Scopes scopes = {0};
    for (size_t start = 0, end, length; start < text->count; start = end) {
        const Cue *cue = cue_at(text, start, text->count - start, &length);
        if (cue == &NO_CUE)
            scopes.unused = 0;
        else
            close_scopes(&scopes, text, start, cue);
        for (end = start; end < start + length; end++) {
            text->traits[end] = cue->traits;
            text->marks[end] = context_in(scopes) | (stands_out(text, end) ? CAPITALS : 0);
        }
        scopes.next_word = 0;
        if (cue == &NO_CUE)
            continue;
        int last = !(shape_at(text, end) & WORD) && !(own_traits(text, end) & COLON);
        if (cue->behind && (last || !(cue->traits & IF_LAST)))
            mark_behind(text, start, cue, last);
        if (cue->opens && !(cue->behind && last))
            end = open_scopes(&scopes, text, start, end, cue);
    }
}

/* The marks that a piece of punctuation gives the next word. */
static uint8_t breaks_after(const Text *text, size_t at)
{
    uint32_t traits = text->traits[at] & JOINS ? 0 : own_traits(text, at);
    if (traits & FULL_STOP && !(shape_at(text, at) & INITIAL_DOT))
        return BREAK | SENTENCE;
    return traits & (BREAKS | COMMA) ? BREAK : 0;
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
