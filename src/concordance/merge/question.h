/* One live question: from the nodes' support to the kept candidates and their assured support. */
#pragma once

#include "search.h"
#include "witness.h"

/* What leaving a missing node out earns: more than all the support, so every group does it. */
enum { FORCED = 2 * UNIT * MAX_NODES };

typedef struct {
    size_t candidates, stride; /* the stride is rounded up to whole vectors */
    int depth;                 /* how many nodes a group may leave out, missing ones included */
    int suspects;              /* how many supporters assured support does without */
    int left_out_count;
    int32_t credit;              /* the votes that stand in for unfinished nodes */
    int32_t stand_in[MAX_NODES]; /* for a missing node's support: -FORCED, or a whole vote */
    uint16_t *support; /* [node][candidate], zero for a missing node */
    int32_t *totals, *assured;
    bool *kept, exact;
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

/* Totals WIDTH candidates' votes, and their whole support without the strongest supporters. */
INLINE void add_up_lanes(const Tree *tree, Question *question, size_t first) {
    int suspects = question->suspects;
    int16_t strongest[suspects + 1][WIDTH], passed[WIDTH], cap = tree->cap, scale = tree->scale;
    int32_t totals[WIDTH] = {0}, assured[WIDTH] = {0};
    memset(strongest, 0, sizeof strongest);
    for (int i = 0; i < tree->nodes; i++) {
        memcpy(passed, question->support + i * question->stride + first, sizeof passed);
        for (int l = 0; l < WIDTH; l++) totals[l] += (int16_t)(MIN(passed[l], cap) * scale);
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

/* Whether some group reaches its cutoff, if all the nodes together give candidate `y` this total. */
INLINE bool reaches_a_cutoff(Search *search, const Question *question, size_t y, int32_t total) {
    const Tree *tree = search->tree;
    if (total >= tree->base) return true; /* no group's cutoff is higher */
    if (total < tree->base + tree->minima[0][0]) return false;
    for (int i = 0; i < tree->nodes; i++) {
        int32_t support = question->support[i * question->stride + y];
        search->cost[i] = MIN(support, tree->cap) * tree->scale + question->stand_in[i];
    }
    return search_tree(search, total - question->left_out_count * FORCED - tree->base);
}

INLINE int32_t total_of(const Question *question, size_t y) {
    return question->totals[y] + question->credit;
}

/* With a table the answer is exact. With floors it is exact if every kept candidate has a witness. */
static void decide(Search *search, const Hard *hard, Question *question) {
    const Tree *tree = search->tree;
    Hunt hunt;
    hunt.tree = tree, hunt.hard = hard, hunt.live = search->cost, hunt.work = WITNESS_WORK;
    hunt.places = question->depth - question->left_out_count;
    question->exact = true;
    for (size_t y = 0; y < question->candidates; y++) {
        int32_t total = total_of(question, y);
        question->kept[y] = reaches_a_cutoff(search, question, y, total);
        if (question->kept[y] && total < tree->base && !tree->table && question->exact)
            question->exact = finds_witness(&hunt);
    }
}

/* The least further support with which some group would reach its cutoff, found by bisection. */
static int32_t shortfall_of(Search *search, const Question *question, size_t y) {
    int32_t total = total_of(question, y), least = 0, enough = search->tree->base - total;
    while (least < enough) {
        int32_t middle = (least + enough) / 2;
        if (reaches_a_cutoff(search, question, y, total + middle)) enough = middle;
        else least = middle + 1;
    }
    return least;
}
