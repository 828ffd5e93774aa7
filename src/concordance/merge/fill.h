/* Fills the cutoff table by a depth-first walk.
 *
 * Every cutoff in a subtree lies between a floor and a ceiling. Only the questions whose sums can
 * fall between the two decide anything there. The walk drops the questions above that band, and
 * drops those below it while lowering the rank, so a block sees a few dozen of the thousands.
 *
 * Adding the same amount to every question's sum moves the cutoff by just that. So a node that is left
 * out takes only its vote less a *slope*, and the slopes are settled when a cutoff is stored. Where
 * most votes are whole, a slope of a whole vote leaves most sums still, and so out of the band.
 *
 * The walk counts in the votes' common divisor. Smaller numbers take fewer steps to select.
 */
#pragma once

#include "tree.h"

typedef struct {
    int16_t least, most;
} Span;

/* What every part of the walk reads. */
typedef struct {
    const Tree *tree;
    size_t questions;
    int rank, scale;
    int32_t slopes[MAX_NODES];
    Lanes slope_lanes;
    const uint16_t *support; /* [node][question]: votes over the scale */
    int16_t *sums;           /* [question]: all nodes' support, less the base */
    Span *spans;             /* [k][m][question]: what the sets of subtree (m, k) take from the sum */
    int16_t *taken;          /* [k][question][lane]: what each set of a block takes */
} Questions;

typedef struct {
    int count, rank;
    int16_t floor, ceiling;
    int16_t owed; /* the slopes of the nodes left out so far */
    uint16_t *ids;
    int16_t *sums;
} Band;

typedef struct {
    const Questions *all;
    int32_t first, last; /* the entries that this walk fills */
    int16_t *lows, *highs;
    int16_t (*values)[WIDTH];
} Walk;

INLINE Span *spans_of(const Questions *all, int m, int k) {
    return all->spans + place_of(all->tree, m, k) * all->questions;
}

INLINE int16_t *taken_of(const Questions *all, int k, size_t question) {
    return all->taken + (k * all->questions + question) * BLOCK;
}

/* Returns false if memory ran out. */
VECTORISED static bool prepare_questions(Questions *all) {
    const Tree *tree = all->tree;
    size_t levels = (tree->budget + 1) * all->questions;
    all->sums = malloc(all->questions * sizeof(int16_t));
    all->spans = malloc(all->questions * places(tree) * sizeof(Span));
    all->taken = aligned_alloc(64, levels * BLOCK * sizeof(int16_t));
    if (!all->sums || !all->spans || !all->taken) return false;

    Lanes lanes = {{0}};
    int32_t least[places(tree)], most[places(tree)], takes[MAX_NODES], gives[MAX_NODES];
    int32_t reach = UNIT / all->scale * tree->budget;
    sum_lanes(tree, all->slopes, all->slope_lanes);
    for (size_t j = 0; j < all->questions; j++) {
        int32_t sum = -tree->base / all->scale;
        for (int i = 0; i < tree->nodes; i++) {
            int32_t support = all->support[i * all->questions + j];
            takes[i] = support - all->slopes[i], gives[i] = -takes[i];
            sum += support;
        }
        /* A sum that is out of the budget's reach stays on its side of every cutoff. */
        all->sums[j] = MAX(-reach, MIN(reach, sum));
        sum_lanes(tree, takes, lanes);
        find_cheapest(tree, takes, least), find_cheapest(tree, gives, most);
        for (int k = 0; k <= tree->budget; k++) {
            for (int l = 0; l < BLOCK; l++) taken_of(all, k, j)[l] = lanes[k][l];
            for (int m = 0, at = place_of(tree, 0, k); m <= tree->nodes; m++, at++)
                spans_of(all, m, k)[j] = (Span){least[at], -most[at]};
        }
    }
    return true;
}

INLINE int first_step(const Band *band) {
    int span = band->ceiling - band->floor;
    return span ? 1 << (31 - __builtin_clz(span)) : 0;
}

/* The band's rank-th smallest value, held between its floor and ceiling. */
INLINE int16_t select_rank(const Band *band, const int16_t *values) {
    int found = band->floor;
    for (int step = first_step(band); step; step /= 2) {
        int16_t probe = found + step;
        uint16_t below = 0;
        for (int j = 0; j < band->count; j++) below += values[j] < probe;
        found += below < band->rank ? step : 0;
    }
    return MIN(found, band->ceiling);
}

INLINE void narrow(const Walk *walk, Subtree at, Band *band) {
    const Span *spans = spans_of(walk->all, at.m, at.k);
    int16_t *restrict lows = walk->lows, *restrict highs = walk->highs, *restrict sums = band->sums;
    uint16_t *restrict ids = band->ids;
    int count = band->count, kept = 0, below = 0;
    for (int j = 0; j < count; j++)
        lows[j] = sums[j] - spans[ids[j]].most, highs[j] = sums[j] - spans[ids[j]].least;
    int16_t floor = band->floor = select_rank(band, lows);
    int16_t ceiling = band->ceiling = select_rank(band, highs);
    for (int j = 0; j < count; j++) {
        sums[kept] = sums[j], ids[kept] = ids[j];
        below += highs[j] <= floor;
        kept += (highs[j] > floor) & (lows[j] < ceiling);
    }
    band->count = floor < ceiling ? kept : 0;
    band->rank -= below;
}

/* select_rank for WIDTH sets at once. */
INLINE void select_lanes(const Band *band, const int16_t (*values)[WIDTH], int16_t *found) {
    uint16_t rank = band->rank;
    for (int l = 0; l < WIDTH; l++) found[l] = band->floor;
    for (int16_t step = first_step(band); step; step /= 2) {
        int16_t probe[WIDTH];
        uint16_t below[WIDTH] = {0};
        for (int l = 0; l < WIDTH; l++) probe[l] = found[l] + step;
        for (int j = 0; j < band->count; j++)
            for (int l = 0; l < WIDTH; l++) below[l] += values[j][l] < probe[l];
        for (int l = 0; l < WIDTH; l++) found[l] = below[l] < rank ? probe[l] : found[l];
    }
    for (int l = 0; l < WIDTH; l++) found[l] = MIN(found[l], band->ceiling);
}

INLINE void fill_block(const Walk *walk, Subtree at, const Band *band, int32_t from, int32_t to) {
    int16_t cutoffs[BLOCK];
    for (int lane = 0; lane < to - at.entry; lane += WIDTH) {
        for (int j = 0; j < band->count; j++) {
            const int16_t *restrict taken = taken_of(walk->all, at.k, band->ids[j]) + lane;
            int16_t *restrict values = walk->values[j], sum = band->sums[j];
            for (int l = 0; l < WIDTH; l++) values[l] = sum - taken[l];
        }
        select_lanes(band, walk->values, cutoffs + lane);
    }
    int16_t *restrict table = walk->all->tree->table + at.entry, scale = walk->all->scale;
    const int32_t *slopes = walk->all->slope_lanes[at.k];
    for (size_t l = from - at.entry, end = to - at.entry; l < end; l++)
        table[l] = (cutoffs[l] - band->owed - slopes[l]) * scale;
}

VECTORISED static void fill_subtree(const Walk *walk, Subtree at, Band band) {
    const Tree *tree = walk->all->tree;
    for (;; at = staying_in(at)) {
        int32_t from = MAX(walk->first, at.entry);
        int32_t to = MIN(walk->last, at.entry + size_of(tree, at));
        if (from >= to) return;
        narrow(walk, at, &band);
        if (size_of(tree, at) <= BLOCK) {
            fill_block(walk, at, &band, from, to);
            return;
        }
        Band next = band;
        next.ids += band.count;
        next.sums += band.count;
        int16_t slope = walk->all->slopes[at.m - 1];
        next.owed += slope;
        const uint16_t *support = walk->all->support + (at.m - 1) * walk->all->questions;
        for (int j = 0; j < band.count; j++) {
            next.ids[j] = band.ids[j];
            next.sums[j] = band.sums[j] - support[band.ids[j]] + slope;
        }
        fill_subtree(walk, leaving_out(tree, at), next);
    }
}

/* Fills entries `first` to `last` - 1. Returns false if memory ran out. */
static bool fill_entries(const Questions *all, int32_t first, int32_t last) {
    const Tree *tree = all->tree;
    size_t count = all->questions, stack = (tree->budget + 1) * count;
    Walk walk = {all, first, last, malloc(count * sizeof(int16_t)), malloc(count * sizeof(int16_t)),
                 aligned_alloc(64, count * WIDTH * sizeof(int16_t))};
    int16_t reach = UNIT / all->scale * tree->budget;
    Band band = {count, all->rank, -reach, reach, 0, malloc(stack * sizeof(uint16_t)),
                 malloc(stack * sizeof(int16_t))};
    bool allocated = walk.lows && walk.highs && walk.values && band.ids && band.sums;
    if (allocated) {
        for (size_t j = 0; j < count; j++) band.ids[j] = j;
        memcpy(band.sums, all->sums, count * sizeof(int16_t));
        fill_subtree(&walk, root(tree), band);
    }
    free(walk.lows), free(walk.highs), free(walk.values), free(band.ids), free(band.sums);
    return allocated;
}

/* Fills the minima of a subtree and all below it. `lanes` holds each slope's sums. */
VECTORISED static void summarise(const Tree *tree, Subtree at, const Lanes *lanes) {
    int32_t *minima = tree->minima[at.index];
    if (size_of(tree, at) <= BLOCK) {
        for (int s = 0; s < SLOPES; s++) minima[s] = scan_block(tree, at, lanes[s]);
        return;
    }
    Subtree in = staying_in(at), out = leaving_out(tree, at);
    summarise(tree, in, lanes);
    summarise(tree, out, lanes);
    for (int s = 0; s < SLOPES; s++)
        minima[s] = MIN(tree->minima[in.index][s],
                        tree->minima[out.index][s] + tree->slopes[s][in.m]);
}
