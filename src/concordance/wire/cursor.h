/* Reads the few kinds of MessagePack that native code needs. No read passes the cursor's end. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { HEADER_BYTES = 4 }; /* of a frame: its length, as frames.py writes it */

typedef struct {
    const uint8_t *at, *end;
} Cursor;

static size_t left_in(Cursor in) { return in.end - in.at; }

static bool read_number(Cursor *in, size_t width, uint64_t *number) {
    if (left_in(*in) < width) return false;
    for (*number = 0; width; width--) *number = *number << 8 | *in->at++;
    return true;
}

/* Of a family of markers in a row, each has a number after it that is twice as wide as the last. */
static bool read_marked(Cursor *in, uint8_t first, uint8_t last, size_t width, uint64_t *number) {
    if (in->at == in->end || *in->at < first || *in->at > last) return false;
    width <<= *in->at++ - first;
    if (read_number(in, width, number)) return true;
    in->at = in->end;
    return false;
}

static bool read_small(Cursor *in, uint8_t first, uint8_t last, uint64_t *number) {
    if (in->at == in->end || *in->at < first || *in->at > last) return false;
    *number = *in->at++ - first;
    return true;
}

static bool read_span(Cursor *in, uint64_t size, Cursor *span) {
    if (size > left_in(*in)) return false;
    *span = (Cursor){in->at, in->at + size};
    in->at += size;
    return true;
}

static bool read_whole(Cursor *in, uint64_t *number) {
    return read_small(in, 0, 0x7f, number) || read_marked(in, 0xcc, 0xcf, 1, number);
}

/* The start of a list. */
static bool read_count(Cursor *in, uint64_t *count) {
    return read_small(in, 0x90, 0x9f, count) || read_marked(in, 0xdc, 0xdc, 2, count);
}

static bool read_bytes(Cursor *in, Cursor *bytes) {
    uint64_t size;
    return read_marked(in, 0xc4, 0xc6, 1, &size) && read_span(in, size, bytes);
}

static bool read_text(Cursor *in, Cursor *text) {
    uint64_t size;
    return (read_small(in, 0xa0, 0xbf, &size) || read_marked(in, 0xd9, 0xdb, 1, &size)) &&
           read_span(in, size, text);
}
