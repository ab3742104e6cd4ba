// A hard NFS mount whose server this machine can't reach: opening anything below $STUCK_DIR blocks while $STUCK_FLAG exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  const char *dir = getenv("STUCK_DIR");
  while (dir && !strncmp(path, dir, strlen(dir)) && !access(getenv("STUCK_FLAG"), F_OK)) usleep(100000);
  return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
