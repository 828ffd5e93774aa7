/* A term's marks, as marks.py describes them. */

#include <stdint.h>
#include <string.h>

enum { CONTEXTS = 6, CONTEXT_BITS = 31, SENTENCE = 1 << 5, BREAK = 1 << 6, CAPITALS = 1 << 7 };

static inline int from_earlier(uint8_t marks) { return (marks & CONTEXT_BITS) % CONTEXTS; }

static inline int from_later(uint8_t marks)
{
    static const uint8_t contexts[] = {0, 1, 2, 3, 5, 5};
    return contexts[(marks & CONTEXT_BITS) / CONTEXTS];
}

static inline uint8_t with_later(uint8_t marks, int context)
{
    return (marks & ~CONTEXT_BITS) | (from_earlier(marks) + CONTEXTS * (context - (context > 3)));
}
