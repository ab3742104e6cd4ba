// Preloaded into a node. While the file $OVER_QUOTA exists, a write to one of RocksDB's tables fails as at a quota, and is noted in that file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_refused(int file) {
  char link[40], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path);
  if (length < 4 || memcmp(path + length - 4, ".sst", 4) != 0) return 0;
  int note = open(getenv("OVER_QUOTA"), O_WRONLY);
  if (note < 0) return 0;
  syscall(SYS_write, note, "met\n", 4);
  close(note);
  errno = ERROR;
  return 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
  return is_refused(file) ? -1 : syscall(SYS_write, file, bytes, count);
}
