// Preloaded, it makes the files under $DEVICE fail as a device does.
// - A page that begins with "BAD SECTOR" can't be read, nor written in part. Writing all of it heals it.
// - While the file $DEVICE.away exists, nothing can be read.
// - While $DEVICE.sector exists, the sixth page of the files whose paths have its text fails likewise, even once it is written.
// - While $DEVICE.flaky exists, two reads in three fail, at random.
// - While $DEVICE.quota exists, no file whose path has that file's text can be written.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096 };
static const char MARK[] = "BAD SECTOR";

static int is_switched_on(const char *name, const char *path) {
  char file[PAGE], text[64] = "";
  snprintf(file, sizeof file, "%s.%s", getenv("DEVICE"), name);
  int in = open(file, O_RDONLY);
  if (in < 0) return 0;
  syscall(SYS_read, in, text, sizeof text - 1);
  close(in);
  return strstr(path, text) != NULL;
}

static int fails(int file, off64_t at, size_t count, int writes) {
  char link[40], path[PAGE] = "", start[sizeof MARK - 1];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char *device = getenv("DEVICE");
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, device, strlen(device)) || path[strlen(device)] != '/') return 0;
  int error = is_switched_on(writes ? "quota" : "away", path) ? (writes ? EDQUOT : EIO) : 0;
  if (!writes && is_switched_on("flaky", path) && rand() % 3) error = EIO;
  if (at < 0) at = lseek(file, 0, SEEK_CUR);
  off64_t end = at + count;
  int in = open(link, O_RDONLY);
  for (off64_t page = at / PAGE * PAGE; page < end && syscall(SYS_pread64, in, start, sizeof start, page) == sizeof start; page += PAGE) {
    int is_bad = !memcmp(start, MARK, sizeof start) || (page == 5 * PAGE && is_switched_on("sector", path));
    if (is_bad && !(writes && at <= page && end >= page + PAGE)) error = EIO;
  }
  close(in);
  errno = error;
  return error;
}

ssize_t read(int file, void *bytes, size_t count) { return fails(file, -1, count, 0) ? -1 : syscall(SYS_read, file, bytes, count); }
ssize_t write(int file, const void *bytes, size_t count) { return fails(file, -1, count, 1) ? -1 : syscall(SYS_write, file, bytes, count); }

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
  return fails(file, at, count, 0) ? -1 : syscall(SYS_pread64, file, bytes, count, at);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  return fails(file, at, count, 1) ? -1 : syscall(SYS_pwrite64, file, bytes, count, at);
}

ssize_t pread(int file, void *bytes, size_t count, off_t at) { return pread64(file, bytes, count, at); }
ssize_t pwrite(int file, const void *bytes, size_t count, off_t at) { return pwrite64(file, bytes, count, at); }
