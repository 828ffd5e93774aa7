/* Makes a reply from weights, for `reply_to` and for the built-in scorer. */
#pragma once

#include "replies.h"

static uint8_t *put(uint8_t *at, unsigned place, int level) {
    at[0] = place & 255, at[1] = place >> 8, at[2] = level;
    return at + ENTRY_BYTES;
}

/* A set of places, in which a place's column is the number of places before it. */
typedef struct {
    uint64_t words[WORDS];
    uint32_t before[WORDS], used, count; /* only the first `used` words are set up */
} Named;

/* Returns whether the place is new. */
static bool name(Named *named, unsigned place) {
    while (named->used <= place / 64) named->words[named->used++] = 0;
    bool is_new = !(named->words[place / 64] >> place % 64 & 1);
    named->words[place / 64] |= 1ull << place % 64;
    return is_new;
}

static void number_columns(Named *named) {
    named->count = 0;
    for (unsigned word = 0; word < named->used; word++)
        named->before[word] = named->count, named->count += __builtin_popcountll(named->words[word]);
}

static unsigned column(const Named *named, unsigned place) {
    uint64_t earlier = named->words[place / 64] & ((1ull << place % 64) - 1);
    return named->before[place / 64] + __builtin_popcountll(earlier);
}

static PyObject *packed(const uint16_t *places, const double *weights, size_t count, double total,
                        int reach) {
    Named given, named;
    given.used = named.used = 0;
    uint8_t levels[PLACES];
    for (size_t i = 0; i < count; i++) {
        if (!(0 <= weights[i] && weights[i] <= total && isfinite(total)))
            return refuse("each weight must be finite and not negative");
        if (!name(&given, places[i])) return refuse("a reply names each candidate once");
        levels[i] = level_of(weights[i] / total);
        if (levels[i] < reach) name(&named, places[i]);
    }
    number_columns(&named);
    PyObject *reply = PyBytes_FromStringAndSize(NULL, named.count * ENTRY_BYTES);
    for (size_t i = 0; reply && i < count; i++)
        if (levels[i] < reach)
            put(contents(reply) + column(&named, places[i]) * ENTRY_BYTES, places[i], levels[i]);
    return reply;
}
