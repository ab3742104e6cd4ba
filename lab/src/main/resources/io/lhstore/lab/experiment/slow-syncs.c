// Preloaded, it makes each sync of a process take 50 ms longer while the file $SLOW_SYNCS/PID exists,
// and wait for as long as PID.hangs does.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long call, int file) {
  char mark[4096];
  snprintf(mark, sizeof mark, "%s/%d", getenv("SLOW_SYNCS"), getpid());
  if (access(mark, F_OK) == 0) usleep(50000);
  snprintf(mark, sizeof mark, "%s/%d.hangs", getenv("SLOW_SYNCS"), getpid());
  while (access(mark, F_OK) == 0) usleep(50000);
  return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
