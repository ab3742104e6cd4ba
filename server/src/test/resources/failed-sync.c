// Preloaded into a node: while the file FAIL_SYNC exists, the next sync of a value file fails with the errno SYNC_ERRNO.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".values") && !unlink(getenv("FAIL_SYNC"))) {
        errno = atoi(getenv("SYNC_ERRNO"));
        return -1;
    }
    return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
