"""Small C libraries that a process preloads, to change or watch what its disk does."""

import subprocess

# Syncs wait for as long as the file $HANG_WHILE exists, and make it one byte long.
HANGING_SYNCS = """
static void hang(void) { while (!truncate(getenv("HANG_WHILE"), 1)) usleep(20000); }
int fsync(int file) { hang(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hang(); return syscall(SYS_fdatasync, file); }
"""

# Syncs wait, and so do writes to a node's record.
HANGING_RECORD = (
    HANGING_SYNCS
    + """
#include <string.h>
ssize_t write(int file, const void *data, size_t size) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".record")) hang();
    return syscall(SYS_write, file, data, size);
}
"""
)

# The folder $FREED gets each tail that is cut off, and each unlinked file as it is at the exit.
KEEPING_FREED_BYTES = """
static int unlinked[1000], count, copies;
static void keep(int file, off_t at) {
    char bytes[4096];
    snprintf(bytes, sizeof bytes, "%s/%d-%d", getenv("FREED"), getpid(), copies++);
    int copy = open(bytes, O_WRONLY | O_CREAT, 0600);
    for (ssize_t size; (size = pread(file, bytes, sizeof bytes, at)) > 0; at += size)
        write(copy, bytes, size);
    close(copy);
}
__attribute__((destructor)) static void end(void) { while (count) keep(unlinked[--count], 0); }
int unlink(const char *path) {
    unlinked[count++] = open(path, O_RDONLY);
    return unlinkat(AT_FDCWD, path, 0);
}
int ftruncate64(int file, off_t size) {
    keep(file, size);
    return syscall(SYS_ftruncate, file, size);
}
int ftruncate(int file, off_t length) { return ftruncate64(file, length); }
"""

# A sync is slow, and then leaves in the folder $SYNCED what its file held when it began.
# They take turns, or one thread's older copy could replace another's.
KEEPING_SYNCED_BYTES = """
#include <pthread.h>
#include <string.h>
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
int fdatasync(int file) {
    pthread_mutex_lock(&turn);
    char link[64], path[4096] = "", copy[4096], part[4096], bytes[65536];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    snprintf(copy, sizeof copy, "%s%s", getenv("SYNCED"), strrchr(path, '/'));
    snprintf(part, sizeof part, "%s/%ld", getenv("SYNCED"), syscall(SYS_gettid));
    int from = open(path, O_RDONLY), to = open(part, O_WRONLY | O_CREAT, 0600);
    for (ssize_t size; (size = read(from, bytes, sizeof bytes)) > 0;) write(to, bytes, size);
    close(from), close(to), usleep(5000);
    int failed = rename(part, copy);
    pthread_mutex_unlock(&turn);
    return failed;
}
"""

_HEADERS = "fcntl", "stdio", "stdlib", "sys/syscall", "unistd"


def preloading(source, folder):
    """Builds a shim, and returns the environment that loads it."""
    text = "".join(f"#include <{name}.h>\n" for name in _HEADERS) + source
    command = ["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", folder / "shim.so"]
    subprocess.run(command, input=text, text=True, check=True)
    return {"LD_PRELOAD": str(folder / "shim.so")}
