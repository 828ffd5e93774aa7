/* One live question: from the nodes' votes to the kept candidates. */
#pragma once

#include "search.h"

/* What leaving a missing node out earns: more than all the votes, so every group does it. */
enum { FORCED = 2 * UNIT * MAX_NODES };

typedef struct {
    size_t candidates;
    int left_out_count;
    const uint16_t *votes[MAX_NODES]; /* in the tree's order, and NULL for a node left out */
    int32_t *totals;
} Question;

/* Returns false if any vote is more than whole. */
VECTORISED static bool add_up(const Tree *tree, const Question *question) {
    int32_t *restrict totals = question->totals;
    uint16_t most = 0;
    for (int i = 0; i < tree->nodes; i++) {
        const uint16_t *restrict votes = question->votes[i];
        for (size_t y = 0, count = votes ? question->candidates : 0; y < count; y++)
            totals[y] += votes[y], most = MAX(most, votes[y]);
    }
    return most <= UNIT;
}

/* Whether some group reaches its cutoff, if all the nodes together give candidate `y` this total. */
INLINE bool reaches_a_cutoff(Search *search, const Question *question, size_t y, int32_t total) {
    const Tree *tree = search->tree;
    if (total >= tree->base) return true; /* no group's cutoff is higher */
    if (total < tree->base + tree->minima[0][0]) return false;
    for (int i = 0; i < tree->nodes; i++)
        search->cost[i] = question->votes[i] ? question->votes[i][y] : -FORCED;
    return search_tree(search, total - question->left_out_count * FORCED - tree->base);
}

/* The least further votes with which some group would reach its cutoff, found by bisection. */
static int32_t shortfall_of(Search *search, const Question *question, size_t y) {
    int32_t total = question->totals[y], least = 0, enough = search->tree->base - total;
    while (least < enough) {
        int32_t middle = (least + enough) / 2;
        if (reaches_a_cutoff(search, question, y, total + middle)) enough = middle;
        else least = middle + 1;
    }
    return least;
}
