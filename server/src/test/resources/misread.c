// Preloaded into a node: while the file MISREAD exists, the next read of the end of the file MISREAD_OF has one wrong bit.
// The file on the disk stays as it is.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread(int fd, void *into, size_t bytes, off_t at) {
    ssize_t got = ((ssize_t (*)(int, void *, size_t, off_t)) dlsym(RTLD_NEXT, "pread"))(fd, into, bytes, at);
    struct stat read, aim;
    if (got >= 53 && !fstat(fd, &read) && !stat(getenv("MISREAD_OF"), &aim) && read.st_dev == aim.st_dev && read.st_ino == aim.st_ino
            && at + got == read.st_size && !unlink(getenv("MISREAD"))) {
        ((char *) into)[got - 46] ^= 1;
    }
    return got;
}
