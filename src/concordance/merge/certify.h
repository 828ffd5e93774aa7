/* Proves that every group's cutoff lies on or above a plane, for sizes that have no table.
 *
 * Leaving out a set X takes take(X) from each question's gap to the plane, and the question *falls*
 * when nothing is left of the gap. The claim holds if no X makes `rank` questions fall.
 *
 * Give each node, for each question, the share of the gap that it takes, from zero to one. The
 * shares of X add up to at least one wherever X makes a question fall. So X fells no more questions
 * than the sum of its nodes' *credits*, each credit being a node's total share, and the largest
 * credits bound every X at once. Where that is not enough, branch on the node with the most credit.
 * Every share is rounded up, so the proof is exact.
 */
#pragma once

#include "tree.h"

enum { SHARE_BITS = 15 }; /* a whole share, times 65,535 questions, fits 32 bits */

typedef enum { PROVED, REFUTED, PAUSED } Verdict;

typedef struct {
    int32_t question, gap;
} Gap;

typedef struct {
    int nodes, rank;
    const int16_t *takes;     /* [question][node]: support less slope, so it may be negative */
    const uint16_t *by_take;  /* [question]: its nodes, largest take first */
    int64_t work;             /* what is left; the proof pauses once there is none */
    int paused_at;            /* the k of the innermost case that was open at the pause */
    int counts[MAX_NODES];    /* [k]: how many gaps that case had then */
    uint32_t credits[MAX_NODES], largest[MAX_NODES + 1];
} Proof;

/* Whether k of the open nodes can close a gap. */
INLINE bool can_fall(const Proof *proof, Gap gap, const bool *open, int k) {
    const int16_t *takes = proof->takes + (size_t)gap.question * proof->nodes;
    const uint16_t *by_take = proof->by_take + (size_t)gap.question * proof->nodes;
    for (int place = 0; place < proof->nodes && k && takes[by_take[place]] > 0; place++) {
        int node = by_take[place];
        k -= open[node];
        gap.gap -= open[node] * takes[node];
        if (gap.gap <= 0) return true;
    }
    return false;
}

INLINE void add_shares(Proof *proof, Gap gap) {
    const int16_t *restrict takes = proof->takes + (size_t)gap.question * proof->nodes;
    uint32_t *restrict credits = proof->credits;
    uint32_t per_unit = ((1u << 2 * SHARE_BITS) + gap.gap - 1) / gap.gap;
    for (int node = 0, nodes = proof->nodes; node < nodes; node++) {
        uint32_t taken = MIN(MAX(takes[node], 0), gap.gap);
        credits[node] += (taken * per_unit + (1 << SHARE_BITS) - 1) >> SHARE_BITS;
    }
}

/* Drops the gaps that can no longer close, and totals the credits. Returns how many have fallen. */
INLINE int assess(Proof *proof, Gap *gaps, int *count, const bool *open, int k) {
    int kept = 0, fallen = 0;
    memset(proof->credits, 0, proof->nodes * sizeof(uint32_t));
    for (int j = 0; j < *count; j++) {
        if (gaps[j].gap <= 0) fallen++;
        else if (can_fall(proof, gaps[j], open, k)) add_shares(proof, gaps[j]);
        else continue;
        gaps[kept++] = gaps[j];
    }
    *count = kept;
    return fallen;
}

/* Closes each node that is in no set of k open nodes with credit for `needed` more questions.
 * Returns the open node with the most credit, or -1 if there is no such set. */
INLINE int close_hopeless(Proof *proof, bool *open, int k, int needed) {
    const uint32_t *credits = proof->credits;
    uint32_t *largest = proof->largest;
    int best = -1;
    memset(largest, 0, k * sizeof(uint32_t));
    for (int node = 0; node < proof->nodes; node++) {
        if (!open[node] || credits[node] <= largest[k - 1]) continue;
        int place = k - 1;
        for (; place && largest[place - 1] < credits[node]; place--)
            largest[place] = largest[place - 1];
        largest[place] = credits[node];
        if (!place) best = node;
    }
    int64_t excess = -((int64_t)needed << SHARE_BITS);
    for (int place = 0; place < k; place++) excess += largest[place];
    if (excess < 0) return -1;
    for (int node = 0; node < proof->nodes; node++)
        open[node] &= credits[node] + excess >= largest[k - 1];
    return best;
}

/* Proves a *case*: that leaving out at most k of the open nodes always fells fewer than `rank`
 * questions. `gaps` and `open` must have room for k more lists after their own. After a pause those
 * lists are the cases that are left, one for each k from `paused_at` up. */
VECTORISED static Verdict holds(Proof *proof, Gap *gaps, int count, bool *open, int k) {
    for (;;) {
        if (proof->work <= 0) {
            proof->counts[k] = count, proof->paused_at = k;
            return PAUSED;
        }
        /* About proportional to the time that this step takes. */
        proof->work -= (int64_t)(count + k + 8) * (proof->nodes + 64);
        int fallen = assess(proof, gaps, &count, open, k);
        if (fallen >= proof->rank) return REFUTED;
        if (count < proof->rank || !k) return PROVED;
        int node = close_hopeless(proof, open, k, proof->rank - fallen);
        if (node < 0) return PROVED;
        open[node] = false;
        Gap *next = gaps + count;
        for (int j = 0; j < count; j++) {
            next[j] = gaps[j];
            next[j].gap -= proof->takes[(size_t)gaps[j].question * proof->nodes + node];
        }
        proof->counts[k] = count;
        bool *next_open = memcpy(open + proof->nodes, open, proof->nodes);
        Verdict verdict = holds(proof, next, count, next_open, k - 1);
        if (verdict != PROVED) return verdict;
    }
}
