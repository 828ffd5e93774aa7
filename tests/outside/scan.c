/* The documented rule for one candidate, with no table of cutoffs.
 *
 * A group's live support reaches its r-th smallest calibration total exactly when at least r
 * questions have sum(calibration - live) <= 0 over the group. This walks the groups, and skips a
 * branch only when fewer than r questions could get there even if each chose its own group.
 */
#include <stdlib.h>

typedef struct { int question, excess; } Item;
typedef struct { int nodes, questions, spare, rank; const int *excess; int *best; long work; } Scan;

/* For each question, the most that leaving out `spare` nodes from `node` on can remove. */
static int *best(Scan *s, int node, int spare) {
    return s->best + ((long)node * (s->spare + 1) + spare) * s->questions;
}

static int walk(Scan *s, int first, int spare, Item *items, int count) {
    int reached = 0;
    for (int i = 0; i < count; i++) reached += items[i].excess <= 0;
    if (reached >= s->rank) return 1;
    Item *next = items + count;
    for (int node = first; spare && node < s->nodes; node++) {
        if ((s->work -= count) < 0) return -1;
        const int *row = s->excess + (long)node * s->questions;
        const int *with = best(s, node + 1, spare - 1), *any = best(s, node, spare);
        int left = 0, possible = 0;
        for (int i = 0; i < count; i++) {
            int j = items[i].question, excess = items[i].excess - row[j];
            possible += items[i].excess <= any[j];
            next[left] = (Item){j, excess};
            left += excess <= with[j];
        }
        if (possible < s->rank) break;
        int found = left >= s->rank ? walk(s, node + 1, spare - 1, next, left) : 0;
        if (found) return found;
    }
    return 0;
}

/* 1: kept. 0: not kept. -1: out of work. `excess` is (nodes, questions). */
int keep(const int *excess, int nodes, int questions, int spare, int rank, long work) {
    Scan s = {nodes, questions, spare, rank, excess, NULL, work};
    s.best = calloc((long)(nodes + 1) * (spare + 1) * questions, sizeof(int));
    Item *items = calloc((long)(spare + 2) * questions + 1, sizeof(Item));
    if (!s.best || !items) abort();
    for (int node = nodes - 1; node >= 0; node--) {
        const int *row = excess + (long)node * questions;
        for (int k = 1; k <= spare; k++) {
            int *out = best(&s, node, k), *in = best(&s, node + 1, k), *less = best(&s, node + 1, k - 1);
            for (int j = 0; j < questions; j++) out[j] = less[j] + row[j] > in[j] ? less[j] + row[j] : in[j];
        }
        for (int j = 0; j < questions; j++) items[j] = (Item){j, items[j].excess + row[j]};
    }
    int found = walk(&s, 0, spare, items, questions);
    free(items);
    free(s.best);
    return found;
}
