/* Decides one candidate by branch and bound: is there a set X with entry(X) + cost(X) <= limit?
 *
 * For any slope, entry + cost = (entry + slope) + (cost - slope). The tree stores the least of the
 * first term for each subtree, and the least of the second is a sum of the cheapest nodes. Together
 * they bound the subtree from below. The more promising branch goes first, so the first descent is
 * the greedy witness.
 */
#pragma once

#include "tree.h"

typedef struct {
    const Tree *tree;
    int32_t cost[MAX_NODES];
    int32_t *cheapest[SLOPES]; /* of cost - slope */
    bool has_lanes;
    Lanes lanes;
    int64_t steps;
    void (*when_long)(void *), *context; /* called once, after LONG_STEPS */
} Search;

enum { LONG_STEPS = 4000 };

INLINE int32_t lower_bound(const Search *search, Subtree at) {
    int32_t bound = INT32_MIN;
    size_t place = place_of(search->tree, at.m, at.k);
    for (int s = 0; s < SLOPES; s++)
        bound = MAX(bound, search->tree->minima[at.index][s] + search->cheapest[s][place]);
    return bound;
}

/* A long search mostly waits for memory. */
INLINE void prefetch(const Tree *tree, Subtree at) {
    int32_t size = size_of(tree, at);
    if (size > BLOCK) __builtin_prefetch(tree->minima + leaving_out(tree, at).index);
    else
        for (int l = 0; l < size; l += WIDTH) __builtin_prefetch(tree->table + at.entry + l);
}

VECTORISED static bool has_witness(Search *search, Subtree at, int32_t limit) {
    const Tree *tree = search->tree;
    if (++search->steps == LONG_STEPS) search->when_long(search->context);
    if (size_of(tree, at) <= BLOCK) {
        if (!search->has_lanes) sum_lanes(tree, search->cost, search->lanes);
        search->has_lanes = true;
        return scan_block(tree, at, search->lanes) <= limit;
    }
    Subtree next[2] = {staying_in(at), leaving_out(tree, at)};
    int32_t limits[2] = {limit, limit - search->cost[at.m - 1]}, room[2];
    for (int side = 0; side < 2; side++) {
        room[side] = limits[side] - lower_bound(search, next[side]);
        if (room[side] >= 0) prefetch(tree, next[side]);
    }
    int first = room[1] > room[0], second = !first;
    return (room[first] >= 0 && has_witness(search, next[first], limits[first])) ||
           (room[second] >= 0 && has_witness(search, next[second], limits[second]));
}

VECTORISED static bool search_tree(Search *search, int32_t limit) {
    const Tree *tree = search->tree;
    size_t whole = place_of(tree, tree->nodes, tree->budget);
    int32_t reduced[MAX_NODES];
    for (int s = 0; s < SLOPES; s++) {
        for (int i = 0; i < tree->nodes; i++) reduced[i] = search->cost[i] - tree->slopes[s][i];
        find_cheapest(tree, reduced, search->cheapest[s]);
        if (tree->minima[0][s] + search->cheapest[s][whole] > limit) return false;
    }
    search->has_lanes = false;
    return has_witness(search, root(tree), limit);
}
