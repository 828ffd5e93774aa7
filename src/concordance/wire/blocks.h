/* Reads a frame that holds one `Replies` and nothing else, as messages.py has it. Liars write these.
 *
 * It only recognises. Whatever it does not is decoded and judged in Python, so it need not know
 * every way to write a block in MessagePack.
 */
#pragma once

#include "../merge/replies.h"
#include "cursor.h"

enum { REPLIES_TAG = 23, MOST_IN_A_BLOCK = 512 };

typedef struct {
    uint64_t first_id, count;
    bool is_confirmed;
    Cursor supports;
} Block;

static bool read_head(Cursor in, Block *block) {
    uint64_t opening, is_confirmed;
    if (!read_number(&in, 3, &opening) || opening != (0x91 << 16 | 0x94 << 8 | REPLIES_TAG) ||
        !read_whole(&in, &block->first_id) || !read_small(&in, 0xc2, 0xc3, &is_confirmed) ||
        !read_count(&in, &block->count))
        return false;
    block->is_confirmed = is_confirmed, block->supports = in;
    return block->count <= MOST_IN_A_BLOCK;
}

/* `limits` has two for each question: its candidates, and the most that a reply may name. */
static bool is_valid(Block block, const uint32_t *limits) {
    for (Cursor support; block.count; block.count--, limits += 2)
        if (!read_bytes(&block.supports, &support) ||
            !is_fit(support.at, left_in(support), limits[0], limits[1]))
            return false;
    return !left_in(block.supports);
}
