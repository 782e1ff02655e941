// A preloaded library that resolves the host `dual-stack.test` to ::1 and then 127.0.0.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **result) {
    __typeof__(&getaddrinfo) resolve_host = dlsym(RTLD_NEXT, "getaddrinfo");
    if (host == NULL || strcmp(host, "dual-stack.test") != 0) {
        return resolve_host(host, port, hints, result);
    }
    int status = resolve_host("::1", port, hints, result);
    return status != 0 ? status : resolve_host("127.0.0.1", port, hints, &(*result)->ai_next);
}
