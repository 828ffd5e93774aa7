/* Shifts a process's wall clock, as Python, TLS and every other library in it see it.
 *
 * This is loaded with LD_PRELOAD, not imported. The shift is one 64-bit count of seconds in the
 * file that CONCORDANCE_CLOCK_FILE names, which another process may change at any time.
 * The monotonic clock is left alone: to a process, a jump in that one is a pause.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *shift_s;
static int (*true_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_shift(void) {
    const char *path = getenv("CONCORDANCE_CLOCK_FILE");
    int file = path ? open(path, O_RDONLY) : -1;
    void *mapped = mmap(NULL, sizeof *shift_s, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort(); /* or a run would report jumps that never happened */
    shift_s = mapped;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = true_clock(clock, now);
    if (!failed && shift_s && clock == CLOCK_REALTIME) now->tv_sec += *shift_s;
    return failed;
}

time_t time(time_t *copy) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (copy) *copy = now.tv_sec;
    return now.tv_sec;
}
