/* One live question: from the nodes' support to the kept candidates and their assured support. */
#pragma once

#include "search.h"

/* What leaving a missing node out earns: more than all the support, so every witness does it. */
enum { FORCED = 2 * UNIT * MAX_NODES };

typedef struct {
    size_t candidates, stride; /* the stride is rounded up to whole vectors */
    bool strict;
    int missing_count;
    bool missing[MAX_NODES];
    uint16_t *support; /* [node][candidate], zero for a missing node */
    int32_t *totals, *assured;
    bool *kept;
} Question;

INLINE uint64_t raised(uint64_t value, int power) {
    uint64_t square = value * value;
    return power == 2 ? square : square * square;
}

/* Sharpens one reply in place. Power 1 leaves it as it is. */
static void sharpen(uint16_t *support, size_t candidates, int power) {
    if (power == 1) return;
    uint64_t total = 0;
    for (size_t y = 0; y < candidates; y++) total += raised(support[y], power);
    for (size_t y = 0; y < candidates; y++) {
        uint64_t share = raised(support[y], power) * UNIT;
        support[y] = share && share >= total ? share / total : 0;
    }
}

/* Totals WIDTH candidates' support, with and without their strongest supporters. */
INLINE void add_up_lanes(const Tree *tree, Question *question, size_t first) {
    int suspects = tree->budget - question->missing_count;
    int16_t strongest[suspects + 1][WIDTH], passed[WIDTH];
    int32_t totals[WIDTH] = {0}, assured[WIDTH] = {0};
    memset(strongest, 0, sizeof strongest);
    for (int i = 0; i < tree->nodes; i++) {
        memcpy(passed, question->support + i * question->stride + first, sizeof passed);
        for (int l = 0; l < WIDTH; l++) totals[l] += passed[l];
        for (int place = 0; place < suspects; place++) {
            for (int l = 0; l < WIDTH; l++) {
                int16_t held = strongest[place][l], weaker = MIN(held, passed[l]);
                strongest[place][l] = MAX(held, passed[l]);
                passed[l] = weaker;
            }
        }
        for (int l = 0; l < WIDTH; l++) assured[l] += passed[l];
    }
    memcpy(question->totals + first, totals, sizeof totals);
    memcpy(question->assured + first, assured, sizeof assured);
}

VECTORISED static void add_up(const Tree *tree, Question *question) {
    for (size_t first = 0; first < question->candidates; first += WIDTH)
        add_up_lanes(tree, question, first);
}

static void decide(Search *search, Question *question) {
    const Tree *tree = search->tree;
    int32_t cost[MAX_NODES], missing_cost = question->strict ? UNIT : -FORCED;
    int32_t smallest = tree->base + tree->minima[0][0];
    search->cost = cost;
    search->spare = question->strict ? question->missing_count : 0;
    for (size_t y = 0; y < question->candidates; y++) {
        int32_t total = question->totals[y] + search->spare * UNIT;
        question->kept[y] = total >= tree->base; /* no group's cutoff is higher */
        if (question->kept[y] || total < smallest) continue;
        const uint16_t *support = question->support + y;
        for (int i = 0; i < tree->nodes; i++)
            cost[i] = question->missing[i] ? missing_cost : support[i * question->stride];
        int32_t limit = question->totals[y] + question->missing_count * missing_cost - tree->base;
        question->kept[y] = search_tree(search, limit);
    }
}
