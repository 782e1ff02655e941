// A preloaded library that counts the syncs, renames, links and unlinks of all processes that load it.
// From operation number KILL_OPERATION on, each of them gets SIGKILL instead of running its operation.
// The count is the length of the file OPERATION_COUNTER_PATH, on which all those processes have a shared lock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

static int counter_descriptor;
static long kill_operation;

// The descriptor has no O_CLOEXEC, so that a child also has the lock until it loads this library.
__attribute__((constructor)) static void open_counter(void) {
    kill_operation = atol(getenv("KILL_OPERATION"));
    counter_descriptor = open(getenv("OPERATION_COUNTER_PATH"), O_WRONLY | O_APPEND);
    if (counter_descriptor < 0 || flock(counter_descriptor, LOCK_SH) != 0) abort();
}

static void count_operation(void) {
    if (write(counter_descriptor, ".", 1) != 1) abort();
    if (lseek(counter_descriptor, 0, SEEK_CUR) >= kill_operation) raise(SIGKILL);
}

#define INTERCEPT(name, parameters, arguments) \
    int name parameters { \
        count_operation(); \
        return ((__typeof__(&name))dlsym(RTLD_NEXT, #name))arguments; \
    }

INTERCEPT(fsync, (int descriptor), (descriptor))
INTERCEPT(fdatasync, (int descriptor), (descriptor))
INTERCEPT(rename, (const char *source, const char *target), (source, target))
INTERCEPT(unlink, (const char *path), (path))
INTERCEPT(linkat, (int source_directory, const char *source, int target_directory, const char *target, int flags),
          (source_directory, source, target_directory, target, flags))
