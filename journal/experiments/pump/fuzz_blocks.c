/* Gives the pump's reader spoiled blocks, each in memory of its exact size. From the repository's root:
 *
 *   cc -O1 -g -fsanitize=address,undefined -fno-sanitize-recover=all $(python3-config --includes) \
 *       -Isrc/concordance/wire journal/experiments/pump/fuzz_blocks.c -lm -o fuzz && ./fuzz 30000000
 */
#include "blocks.h"

int main(int count, char **words) {
    const uint8_t sound[] = {0x91, 0x94, 23, 0xcd, 1, 44, 0xc3, 0x93, 0xc4, 3, 1, 0, 80, 0xc4, 0,
                             0xc5, 0, 6, 2, 0, 90, 4, 0, 90};
    uint32_t limits[2 * MOST_IN_A_BLOCK];
    for (int at = 0; at < 2 * MOST_IN_A_BLOCK; at++) limits[at] = 300;
    fill_chances();
    long valid = 0, turns = atol(words[1]);
    for (long turn = 0; turn < turns; turn++) {
        size_t size = rand() % 2 ? sizeof sound : rand() % (sizeof sound + 9);
        uint8_t *frame = malloc(size);
        for (size_t at = 0; at < size; at++) frame[at] = at < sizeof sound ? sound[at] : rand();
        for (int left = rand() % 4; size && left; left--)
            frame[rand() % size] = rand() % 2 ? rand() : 0xc0 + rand() % 32;
        Block block;
        valid += read_head((Cursor){frame, frame + size}, &block) && is_valid(block, limits);
        free(frame);
    }
    printf("%ld of %ld were valid\n", valid, turns);
}
