/* Visits every group and counts. It shares no code and no idea with the kernel. */
#include <stdint.h>

/* A total reaches the rank-th smallest sum exactly when `rank` sums are at or under it. */
int any_group_keeps(int nodes, int questions, int rank, const uint16_t *calibration,
                    const uint16_t *support, const uint16_t *sums, uint16_t total, int first,
                    int budget) {
    uint16_t reached = 0, without[questions];
    for (int j = 0; j < questions; j++) reached += sums[j] <= total;
    if (reached >= rank) return 1;
    for (int node = first; budget && node < nodes; node++) {
        for (int j = 0; j < questions; j++) without[j] = sums[j] - calibration[node * questions + j];
        if (any_group_keeps(nodes, questions, rank, calibration, support, without,
                            total - support[node], node + 1, budget - 1))
            return 1;
    }
    return 0;
}
