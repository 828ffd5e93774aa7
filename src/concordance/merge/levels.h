/* Levels, for any native code that makes or reads a reply. levels.py has the format. */
#pragma once

#include <math.h>

enum { ENTRY_BYTES = 3, FULL_REACH = 160, SILENT = 254, UNNAMED = 255 };

/* 2^(-k/8), written out so that no mathematics library can round one differently. */
static const double EIGHTHS[8] = {
    1.0,                0.9170040432046712, 0.8408964152537145, 0.7711054127039704,
    0.7071067811865476, 0.6484197773255048, 0.5946035575013605, 0.5452538663326288,
};

/* The first level whose chance is at most this one, or UNNAMED if that is out of reach. */
static inline int level_of(double chance) {
    if (!(chance > 0)) return UNNAMED;
    if (chance >= 1) return 0;
    int exponent, level = 0;
    double fraction = frexp(chance, &exponent);
    for (int k = 0; k < 8; k++) level += EIGHTHS[k] > fraction;
    level -= 8 * exponent;
    return level < FULL_REACH ? level : UNNAMED;
}
