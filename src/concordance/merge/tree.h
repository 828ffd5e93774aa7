/* The layout of the cutoff table, and the sums that filling and searching it share.
 *
 * The table has one entry for each set X of at most `budget` nodes left out, in the order of X read
 * as a binary number. So the subtree (m, k), "leave out at most k more of nodes 0 to m - 1", is one
 * contiguous run: first (m - 1, k), where node m - 1 stays in, then (m - 1, k - 1), where it is
 * left out. A subtree of at most BLOCK entries is a block, and is handled by vector instructions,
 * one lane for each entry.
 *
 * An entry is the cutoff less the cutoff of all the nodes. That lies between -UNIT * budget and
 * zero, so it fits 16 bits however many nodes there are.
 */
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "unit.h"

enum {
    BLOCK = 256,
    WIDTH = 32, /* 16-bit lanes in the widest vector */
    SLOPES = 4,
    MAX_NODES = 1024,
    MAX_BUDGET = 15, /* of a table: twice UNIT * budget must fit an int16_t */
};

/* The loader picks the widest version that the processor has. All give the same integers. */
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && __GNUC__ >= 12
#define VECTORISED __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__) && (!defined(__clang__) || __clang_major__ >= 14)
#define VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORISED
#endif
#define INLINE static inline __attribute__((always_inline))
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

typedef int32_t ByBudget[MAX_BUDGET + 1];
typedef int32_t Lanes[MAX_BUDGET + 1][BLOCK];
typedef int32_t Minima[SLOPES];

typedef struct {
    int nodes, budget;
    int32_t base;                     /* the cutoff of all the nodes */
    ByBudget entries[MAX_NODES + 1];  /* the size of subtree (m, k) in the table */
    ByBudget subtrees[MAX_NODES + 1]; /* how many subtrees it holds, with itself */
    int32_t order[MAX_NODES];         /* the row of votes that each node reads */
    int32_t slopes[SLOPES][MAX_NODES];
    int16_t *table;
    /* For each subtree, depth first, and each slope: its least entry + slope(X), where X counts
     * only the nodes that the subtree decides. */
    Minima *minima;
} Tree;

typedef struct {
    int m, k;
    int32_t entry, index; /* where it starts in the table and in the minima */
} Subtree;

/* Returns false if the table is too large to index. */
static bool lay_out(Tree *tree) {
    if (tree->budget > MAX_BUDGET) return false;
    for (int m = 0; m <= tree->nodes; m++)
        for (int k = 0; k <= tree->budget; k++) {
            int32_t size = m && k ? tree->entries[m - 1][k] + tree->entries[m - 1][k - 1] : 1;
            if (size >= 1 << 30) return false;
            tree->entries[m][k] = size;
            tree->subtrees[m][k] =
                size <= BLOCK ? 1 : 1 + tree->subtrees[m - 1][k] + tree->subtrees[m - 1][k - 1];
        }
    return true;
}

INLINE Subtree root(const Tree *tree) { return (Subtree){tree->nodes, tree->budget, 0, 0}; }

INLINE int32_t size_of(const Tree *tree, Subtree at) { return tree->entries[at.m][at.k]; }

INLINE Subtree staying_in(Subtree at) { return (Subtree){at.m - 1, at.k, at.entry, at.index + 1}; }

INLINE Subtree leaving_out(const Tree *tree, Subtree at) {
    return (Subtree){at.m - 1, at.k - 1, at.entry + tree->entries[at.m - 1][at.k],
                     at.index + 1 + tree->subtrees[at.m - 1][at.k]};
}

/* Sets lanes[k][l] to cost(X) for the l-th set X of any block (m, k). One array serves every m,
 * since (m, k) is a prefix of (m + 1, k). */
INLINE void sum_lanes(const Tree *tree, const int32_t *cost, Lanes lanes) {
    for (int k = 0; k <= tree->budget; k++) {
        lanes[k][0] = 0;
        for (int m = 0; k && m < tree->nodes && tree->entries[m + 1][k] <= BLOCK; m++) {
            int32_t *restrict to = lanes[k] + tree->entries[m][k];
            const int32_t *restrict from = lanes[k - 1];
            for (int l = 0, count = tree->entries[m][k - 1]; l < count; l++)
                to[l] = from[l] + cost[m];
        }
    }
}

/* Where (m, k) is in an array that has a place for every m and k. */
INLINE size_t place_of(const Tree *tree, int m, int k) { return k * (tree->nodes + 1) + m; }

INLINE size_t places(const Tree *tree) { return place_of(tree, 0, tree->budget + 1); }

/* Sets `least` at each (m, k) to the least cost(X) of any set X in that subtree. */
INLINE void find_cheapest(const Tree *tree, const int32_t *cost, int32_t *least) {
    int nodes = tree->nodes;
    for (int m = 0; m <= nodes; m++) least[m] = 0;
    for (int k = 1; k <= tree->budget; k++) {
        const int32_t *fewer = least + place_of(tree, 0, k - 1);
        int32_t *row = least + place_of(tree, 0, k), best = row[0] = 0;
        for (int m = 0; m < nodes; m++) row[m + 1] = best = MIN(best, fewer[m] + cost[m]);
    }
}

/* The least entry + cost(X) in a block. */
INLINE int32_t scan_block(const Tree *tree, Subtree at, const Lanes lanes) {
    const int16_t *entries = tree->table + at.entry;
    int32_t least = INT32_MAX;
    for (int l = 0, count = size_of(tree, at); l < count; l++)
        least = MIN(least, entries[l] + lanes[at.k][l]);
    return least;
}
