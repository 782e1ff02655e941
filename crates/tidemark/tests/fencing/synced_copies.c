// A preloaded library that shows what a loss of power leaves of the files that are overwritten in place.
//
// Each `fdatasync` of such a file copies it to `NAME.durable`. It is slow, so that an acknowledgment that does not wait
// for it arrives first.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { SYNC_DELAY_US = 50000, MAX_FILE_BYTES = 64 };

static int copy_file(const char *path) {
    char bytes[MAX_FILE_BYTES], copy_path[PATH_MAX + 16];
    snprintf(copy_path, sizeof copy_path, "%s.durable", path);
    int source = open(path, O_RDONLY), copy = open(copy_path, O_WRONLY | O_CREAT, 0600);
    ssize_t length = read(source, bytes, sizeof bytes);
    int status = length >= 0 && write(copy, bytes, length) == length ? 0 : -1;
    close(source);
    close(copy);
    return status;
}

int fdatasync(int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "/wal.synced") || strstr(path, "/lineage.last"))) {
        usleep(SYNC_DELAY_US);
        return copy_file(path);
    }
    __typeof__(&fdatasync) sync_file = dlsym(RTLD_NEXT, "fdatasync");
    return sync_file(descriptor);
}
