// A preloaded library that makes the compute worker register last, and from then on slows the fsyncs that a publication
// waits for.
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_ingest_worker;

__attribute__((constructor)) static void delay_compute_worker(int argument_count, char **arguments) {
    for (int index = 0; index < argument_count; index++) {
        is_ingest_worker |= strstr(arguments[index], "ingest-0") != NULL;
        if (strstr(arguments[index], "compute-0")) {
            sleep(2);
            close(creat("slow-fsyncs", 0600));
            return;
        }
    }
}

int fsync(int descriptor) {
    if (is_ingest_worker && access("slow-fsyncs", F_OK) == 0) {
        usleep(300000);
    }
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return fsync(descriptor);
}
