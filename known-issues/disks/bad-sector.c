// Preloaded into a node. While the file $BAD_SECTOR exists, a read of one byte of each value file fails, and is noted in that file.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BAD_BYTE = 5000 };

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
  char link[40], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (at <= BAD_BYTE && at + count > BAD_BYTE && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".values") &&
      truncate(getenv("BAD_SECTOR"), 1) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, bytes, count, at);
}
