// A preloaded library that prints the path of each fsynced file or directory to the standard error.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <unistd.h>

int fsync(int descriptor) {
    __typeof__(&fsync) sync_file = dlsym(RTLD_NEXT, "fsync");
    char link[64], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    dprintf(STDERR_FILENO, "fsync %.*s\n", length < 0 ? 0 : (int)length, path);
    return sync_file(descriptor);
}
