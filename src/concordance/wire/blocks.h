/* Reads a frame that holds one `Replies` and nothing else, as messages.py has it. Liars write these.
 *
 * It only recognises. Whatever it does not is decoded and judged in Python, so it need not know
 * every way to write a block in MessagePack.
 */
#pragma once

#include "../merge/replies.h"

enum { HEADER_BYTES = 4, REPLIES_TAG = 23, MOST_IN_A_BLOCK = 512 };

typedef struct {
    const uint8_t *at, *end;
} Cursor;

typedef struct {
    uint64_t first_id, count;
    bool is_confirmed;
    Cursor supports;
} Block;

static bool read_number(Cursor *in, size_t width, uint64_t *number) {
    if ((size_t)(in->end - in->at) < width) return false;
    for (*number = 0; width; width--) *number = *number << 8 | *in->at++;
    return true;
}

/* Of a family of markers in a row, each has a number after it that is twice as wide as the last. */
static bool read_marked(Cursor *in, uint8_t first, uint8_t last, size_t width, uint64_t *number) {
    if (in->at == in->end || *in->at < first || *in->at > last) return false;
    width <<= *in->at++ - first;
    return read_number(in, width, number);
}

static bool read_small(Cursor *in, uint8_t first, uint8_t last, uint64_t *number) {
    if (in->at == in->end || *in->at < first || *in->at > last) return false;
    *number = *in->at++ - first;
    return true;
}

static bool read_support(Cursor *in, Cursor *support) {
    uint64_t size;
    if (!read_marked(in, 0xc4, 0xc6, 1, &size) || size > (size_t)(in->end - in->at)) return false;
    *support = (Cursor){in->at, in->at + size};
    in->at += size;
    return true;
}

static bool read_head(Cursor in, Block *block) {
    uint64_t opening, is_confirmed;
    if (!read_number(&in, 3, &opening) || opening != (0x91 << 16 | 0x94 << 8 | REPLIES_TAG) ||
        !(read_small(&in, 0, 0x7f, &block->first_id) ||
          read_marked(&in, 0xcc, 0xcf, 1, &block->first_id)) ||
        !read_small(&in, 0xc2, 0xc3, &is_confirmed) ||
        !(read_small(&in, 0x90, 0x9f, &block->count) ||
          read_marked(&in, 0xdc, 0xdc, 2, &block->count)))
        return false;
    block->is_confirmed = is_confirmed, block->supports = in;
    return block->count <= MOST_IN_A_BLOCK;
}

/* `limits` has two for each question: its candidates, and the most that a reply may name. */
static bool is_valid(Block block, const uint32_t *limits) {
    for (Cursor support; block.count; block.count--, limits += 2)
        if (!read_support(&block.supports, &support) ||
            !is_fit(support.at, support.end - support.at, limits[0], limits[1]))
            return false;
    return block.supports.at == block.supports.end;
}
