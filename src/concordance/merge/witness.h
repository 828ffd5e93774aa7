/* Looks for a group that keeps a candidate, where floors stand in for the table.
 *
 * A floor can only rule candidates out. A *witness* is a group whose live support reaches its own
 * cutoff, so it proves that the exact rule keeps the candidate too. The search is local: it swaps
 * one left-out node at a time. It never changes a set, only whether the set is known to be exact.
 *
 * A question's *excess* is the group's support for its answer, less the group's support for the
 * candidate. The group is a witness once `rank` excesses are at most zero. Only the hardest
 * questions are held, which can hide a witness but never fake one.
 */
#pragma once

#include "tree.h"

enum {
    MAX_HARD = 4096,
    WITNESS_WORK = 4000000, /* for one live question, in calibration scores read */
    BAND = 96,              /* excesses this near the cutoff steer the search */
};

typedef struct {
    int rank, count;
    const uint16_t *support; /* [node][question] */
} Hard;

typedef struct {
    const Tree *tree;
    const Hard *hard;
    const int32_t *live; /* each node's support for the candidate; negative if it is left out */
    int places;          /* how many more nodes may be left out */
    int64_t work;        /* what is left */
    int16_t chosen[MAX_NODES]; /* the node in each place, or -1 */
    bool in_group[MAX_NODES];
    int32_t excess[MAX_HARD];
} Hunt;

INLINE void set_member(Hunt *hunt, int node, bool in_group) {
    if (node < 0) return;
    const uint16_t *restrict support = hunt->hard->support + node * hunt->hard->count;
    int32_t *restrict excess = hunt->excess, sign = in_group ? 1 : -1, live = hunt->live[node];
    for (int j = 0, count = hunt->hard->count; j < count; j++)
        excess[j] += sign * (support[j] - live);
    hunt->in_group[node] = in_group;
}

INLINE bool reaches(const Hunt *hunt, int32_t level) {
    int reached = 0;
    for (int j = 0; j < hunt->hard->count; j++) reached += hunt->excess[j] <= level;
    return reached >= hunt->hard->rank;
}

/* How much support the group lacks to be a witness. */
INLINE int32_t shortfall(const Hunt *hunt) {
    if (reaches(hunt, 0)) return 0;
    int32_t level = 0;
    for (int32_t step = 1 << 13; step; step /= 2) level += reaches(hunt, level + step) ? 0 : step;
    return level + 1;
}

/* A smoothed count of the excesses that would stay above `level` without this node. */
INLINE int32_t mass_above(const Hunt *hunt, int node, int32_t level) {
    const uint16_t *support = hunt->hard->support + MAX(node, 0) * hunt->hard->count;
    int32_t mass = 0, mask = node < 0 ? 0 : UINT16_MAX, shift = (node < 0 ? 0 : hunt->live[node]);
    for (int j = 0; j < hunt->hard->count; j++)
        mass += MIN(MAX(hunt->excess[j] - (support[j] & mask) + shift - level, -BAND), BAND);
    return mass;
}

/* Leaves out the nodes whose slope most exceeds their live support. */
INLINE void start_from(Hunt *hunt, const int32_t *slopes, int percent) {
    int nodes = hunt->tree->nodes;
    memset(hunt->excess, 0, hunt->hard->count * sizeof(int32_t));
    for (int i = 0; i < nodes; i++) hunt->in_group[i] = hunt->live[i] >= 0;
    for (int place = 0; place < hunt->places; place++) {
        int best = -1;
        for (int i = 0, most = 0; i < nodes; i++) {
            int32_t gain = slopes[i] * percent - hunt->live[i] * 100;
            if (hunt->in_group[i] && gain > most) best = i, most = gain;
        }
        if ((hunt->chosen[place] = best) >= 0) hunt->in_group[best] = false;
    }
    for (int i = 0; i < nodes; i++)
        if (hunt->in_group[i]) set_member(hunt, i, true);
    hunt->work -= nodes * hunt->hard->count;
}

/* Gives each place in turn to its best node, until no place changes hands. */
INLINE bool descend(Hunt *hunt) {
    int32_t level = shortfall(hunt);
    for (int place = 0, settled = 0; level && settled < hunt->places && hunt->work > 0;) {
        int before = hunt->chosen[place], best = before;
        set_member(hunt, before, true);
        int32_t least = mass_above(hunt, before, level);
        for (int i = -1; i < hunt->tree->nodes; i++) {
            if (i >= 0 && !hunt->in_group[i]) continue;
            int32_t mass = mass_above(hunt, i, level);
            if (mass < least) best = i, least = mass;
        }
        set_member(hunt, hunt->chosen[place] = best, false);
        if (best != before) level = MIN(level, shortfall(hunt));
        settled = best == before ? settled + 1 : 1;
        place = (place + 1) % hunt->places;
        hunt->work -= hunt->tree->nodes * hunt->hard->count;
    }
    return !level;
}

VECTORISED static bool finds_witness(Hunt *hunt) {
    const int32_t *slopes = hunt->tree->slopes[hunt->tree->slope_count - 1];
    for (int percent = 100; percent <= 400 && hunt->work > 0; percent *= 4) {
        start_from(hunt, slopes, percent);
        if (descend(hunt)) return true;
    }
    return false;
}
