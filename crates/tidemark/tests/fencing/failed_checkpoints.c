// A preloaded library that fails every checkpoint while the working directory has the file `fail-checkpoints`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int rename(const char *source, const char *target) {
    if (strstr(target, ".snapshot") && access("fail-checkpoints", F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    __typeof__(&rename) rename_file = dlsym(RTLD_NEXT, "rename");
    return rename_file(source, target);
}
