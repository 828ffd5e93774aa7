/* A term's marks, as marks.py describes them. */

#include <stdint.h>
#include <string.h>

enum { CONTEXT_BITS = 3, CONTEXT_MASK = 7, BREAK = 1 << 6, CAPITALS = 1 << 7 };

static inline int from_earlier(uint8_t marks) { return marks & CONTEXT_MASK; }
static inline int from_later(uint8_t marks) { return marks >> CONTEXT_BITS & CONTEXT_MASK; }
