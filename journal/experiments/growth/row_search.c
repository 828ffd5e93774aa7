/* Branch and bound with only the row bound: a question counts as fallen wherever its own k
 * strongest remaining supporters could close its gap. Nodes are taken in a fixed order. */
#include <stdint.h>

typedef struct {
    int32_t question, gap;
} Gap;

/* `most` is [question][m][k], for nodes 0 to m - 1. Returns 0 on a counterexample or no steps. */
int holds(const int32_t *support, const int32_t *most, int nodes, int budget, Gap *gaps, int count,
          int m, int k, int needed, int64_t *steps) {
    if (needed <= 0) return 0;
    for (;; m--) {
        if (--*steps < 0) return 0;
        int kept = 0;
        for (int j = 0; j < count; j++) {
            gaps[kept] = gaps[j];
            kept += most[(gaps[j].question * (nodes + 1) + m) * (budget + 1) + k] >= gaps[j].gap;
        }
        if ((count = kept) < needed) return 1;
        Gap *next = gaps + count;
        int standing = 0;
        for (int j = 0; j < count; j++) {
            next[standing] = gaps[j];
            next[standing].gap -= support[gaps[j].question * nodes + m - 1];
            standing += next[standing].gap > 0;
        }
        if (!holds(support, most, nodes, budget, next, standing, m - 1, k - 1,
                   needed - (count - standing), steps))
            return 0;
    }
}
