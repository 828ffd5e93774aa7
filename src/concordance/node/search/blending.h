/* A catalogue's evidence and its blend, as model.py defines them. Include weighing.h first. */

enum { PROFILE, OWN, BORROWED, NAMED, LENGTH, CONSTANT, KINDS };
enum { LEVELS_PER_E = 64, HIGHEST_LEVEL = 1 << 29 };

typedef struct {
    uint16_t row, share; /* the share is in 65,536ths */
} Lender;

/* `sums` has the cells' and then the names', and `baselines` the biases and then the slopes. */
static void gather(const Standing *profiles, const double *sums, float length, const float *baselines,
                   size_t size, float *restrict rows)
{
    float damping = 1 / sqrtf(length);
    for (size_t at = 0; at < size; at++) {
        rows[PROFILE * size + at] = (int32_t)profiles[at].shortfall * (-1.f / LEVELS_PER_E);
        rows[OWN * size + at] = damping * (float)sums[at] + baselines[at] + length * baselines[size + at];
        rows[NAMED * size + at] = damping * (float)sums[size + at];
        rows[LENGTH * size + at] = length;
        rows[CONSTANT * size + at] = 1;
    }
}

static void borrow(const Lender *lenders, size_t each, size_t size, float *restrict rows)
{
    const float *own = rows + OWN * size;
    for (size_t at = 0; at < size; at++, lenders += each) {
        float sum = 0;
        for (size_t lender = 0; lender < each && lenders[lender].share; lender++)
            sum += lenders[lender].share * own[Py_MIN(lenders[lender].row, size - 1)];
        rows[BORROWED * size + at] = sum * (1.f / 65536);
    }
}

static void blend(const float *rows, const float *gains, size_t size, Standing *restrict standings)
{
    int32_t best = -HIGHEST_LEVEL;
    for (size_t at = 0; at < size; at++) {
        float sum = 0;
        for (size_t kind = 0; kind < KINDS; kind++)
            sum += rows[kind * size + at] * gains[kind * size + at];
        int32_t level = sum * LEVELS_PER_E;
        standings[at].level = level;
        best = Py_MAX(best, level);
    }
    for (size_t at = 0; at < size; at++)
        standings[at].shortfall = best - standings[at].level;
}
