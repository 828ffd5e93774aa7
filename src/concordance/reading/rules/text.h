/* One text's tokens, and the cues among them. cues.py explains the cues. */

/* A word or a piece of punctuation, as reader.py packs it. */
typedef struct {
    uint32_t term;
    uint16_t key; /* in the trie of cues, or 0 if no cue has this word */
    uint16_t shape;
} Token;

/* `Shape` in words.py */
enum { WORD = 1, UPPER = 2, LOWER = 4, OPENER = 8, ARTICLE = 16, NEWLINE = 32, INITIAL_DOT = 64 };
enum { YES = 256, NO = 512, PLAIN = 1024, ZERO = 2048, ANSWER = YES | NO };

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
    PROMPTS = 1 << 15,
    BLANK = 1 << 16,
    DETAIL = 1 << 17,
    ASKS = 1 << 18,
    WHOLE = 1 << 19,
    IF_FIRST = 1 << 20,
    FIRST_WORD = 1 << 21,
    ATTACHES = 1 << 22,
    ENDS_LIST = 1 << 23,
    NEXT_NAME = 1 << 24,
    MAY_BE_RESULT = 1 << 25,
    IF_PROMPTED = 1 << 26,
    BEFORE_COLON = 1 << 27,
    /* No cue has these. Tokens get them, for a question's roles. */
    OF_RELATIVE = 1 << 28, /* which its marks can't tell from HYPOTHETICAL, if the cue came later */
    DATES = 1 << 29,       /* it is part of the history behind it, as "years ago" is */
    SPENT = 1 << 30,       /* it has given others their context */
    BREAKS = COLON | SEMICOLON | FULL_STOP,
};

enum { POSSIBLE = 1, HISTORY = 2, HYPOTHETICAL = 3, FAMILY = 4, NEGATED = 5 }; /* `Context` in marks.py */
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

/* Gives a context to at most `reach` tokens before `at`, back to a cue with one of `fences`. */
static void mark_back(Text *text, size_t at, int context, size_t reach, uint32_t fences)
{
    for (; reach && at-- && !(text->traits[at] & fences); reach--)
        if (context > from_later(text->marks[at])) {
            text->marks[at] = with_later(text->marks[at], context);
            text->traits[at] |= context == FAMILY ? OF_RELATIVE : 0;
        }
}
