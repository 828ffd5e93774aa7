/* One live question: from the nodes' support to the kept candidates and their assured support. */
#pragma once

#include "search.h"

/* What leaving a missing node out earns: more than all the support, so every witness does it. */
enum { FORCED = 2 * UNIT * MAX_NODES };

typedef struct {
    size_t candidates;
    bool strict;
    int missing_count;
    bool missing[MAX_NODES];
    uint16_t *support;          /* [node][candidate], zero for a missing node */
    uint16_t *strongest;        /* scratch: [budget + 1][candidate], zeroed */
    int32_t *totals, *assured;  /* [candidate], zeroed */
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

/* Totals each candidate's support, with and without its strongest supporters. */
VECTORISED static void add_up(const Tree *tree, Question *question) {
    size_t count = question->candidates;
    int suspects = tree->budget - question->missing_count;
    uint16_t *restrict passed = question->strongest;
    for (int i = 0; i < tree->nodes; i++) {
        memcpy(passed, question->support + i * count, count * sizeof(uint16_t));
        for (size_t y = 0; y < count; y++) question->totals[y] += passed[y];
        for (int place = 1; place <= suspects; place++) {
            uint16_t *restrict held = question->strongest + place * count;
            for (size_t y = 0; y < count; y++) {
                uint16_t weaker = MIN(held[y], passed[y]);
                held[y] = MAX(held[y], passed[y]);
                passed[y] = weaker;
            }
        }
        for (size_t y = 0; y < count; y++) question->assured[y] += passed[y];
    }
}

static void decide(Search *search, Question *question) {
    const Tree *tree = search->tree;
    int32_t cost[MAX_NODES], missing_cost = question->strict ? UNIT : -FORCED;
    int32_t smallest = tree->base + tree->minima[0][0];
    search->cost = cost;
    search->spare = question->strict ? question->missing_count : 0;
    add_up(tree, question);
    for (size_t y = 0; y < question->candidates; y++) {
        int32_t total = question->totals[y] + search->spare * UNIT;
        question->kept[y] = total >= tree->base; /* no group's cutoff is higher */
        if (question->kept[y] || total < smallest) continue;
        for (int i = 0; i < tree->nodes; i++)
            cost[i] = question->missing[i] ? missing_cost : question->support[i * question->candidates + y];
        int32_t limit = question->totals[y] + question->missing_count * missing_cost - tree->base;
        question->kept[y] = search_table(search, limit);
    }
}
