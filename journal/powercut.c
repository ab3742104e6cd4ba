// Makes every start of a node follow a power cut: writes under --data that no fsync covered are undone, all of them or
// a random choice of their 4 KiB blocks. Names (creates, renames) count as durable at once.
//   cc -shared -fPIC -O2 -o powercut.so powercut.c && LD_PRELOAD=$PWD/powercut.so lhstore chaos --faults KILL,KILL_ALL
// With POWERCUT_IGNORE=.segment, syncs of such files count for nothing, and chaos must fail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Followed by `kept` old bytes. With length -1, the records before `offset` in this undo file are durable.
struct record { long offset, length, kept, size; };
static char data[2048];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int torn;

static int undo_name(int fd, char *name, char *path, long *size) {
    struct statx s;
    char link[64];
    if (!*data || statx(fd, "", AT_EMPTY_PATH, STATX_ALL, &s) || !S_ISREG(s.stx_mode)) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    long n = readlink(link, path, 4095);
    path[n < 0 ? 0 : n] = 0;
    if (strncmp(path, data, strlen(data)) || path[strlen(data)] != '/') return 0;
    sprintf(name, "%s-undo/%llu-%lld-%u", data, s.stx_ino, s.stx_btime.tv_sec, s.stx_btime.tv_nsec);
    *size = s.stx_size;
    return 1;
}

static void append(const char *name, struct record *r) {
    int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0600);
    syscall(SYS_write, fd, r, sizeof *r + r->kept);
    close(fd);
}

static ssize_t put(int fd, const void *bytes, size_t length, long offset) {
    char name[4096], path[4096];
    long size;
    int ours = undo_name(fd, name, path, &size);
    if (ours) {
        pthread_mutex_lock(&lock);
        struct record *r = malloc(sizeof *r + length);
        *r = (struct record){offset >= 0 ? offset : fcntl(fd, F_GETFL) & O_APPEND ? size : lseek(fd, 0, SEEK_CUR), length, 0, size};
        int in = open(path, O_RDONLY);
        r->kept = in < 0 ? 0 : pread(in, r + 1, length, r->offset);
        close(in);
        append(name, r);
        free(r);
    }
    ssize_t done = offset < 0 ? syscall(SYS_write, fd, bytes, length) : syscall(SYS_pwrite64, fd, bytes, length, offset);
    if (ours) pthread_mutex_unlock(&lock);
    return done;
}

static int synced(int fd, long call) {
    char name[4096], path[4096];
    long size;
    struct stat before, after;
    const char *ignored = getenv("POWERCUT_IGNORE");
    if (!undo_name(fd, name, path, &size) || (ignored && strstr(path, ignored))) return syscall(call, fd);
    pthread_mutex_lock(&lock);
    int clean = stat(name, &before);
    pthread_mutex_unlock(&lock);
    int result = syscall(call, fd);
    pthread_mutex_lock(&lock);
    if (!result && !clean && !stat(name, &after)) {
        if (after.st_size == before.st_size) unlink(name);
        else append(name, &(struct record){before.st_size, -1, 0, 0});
    }
    pthread_mutex_unlock(&lock);
    return result;
}

ssize_t write(int fd, const void *b, size_t n) { return put(fd, b, n, -1); }
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) { return put(fd, b, n, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { return put(fd, b, n, at); }
int fsync(int fd) { return synced(fd, SYS_fsync); }
int fdatasync(int fd) { return synced(fd, SYS_fdatasync); }

static int cut(const char *file, const struct stat *s, int kind, struct FTW *walk) {
    static const char zeros[4096];
    char name[4096], path[4096];
    long size, count = 0, durable = 0, undone = 0;
    int fd = kind == FTW_F ? open(file, O_RDWR) : -1;
    int in = fd >= 0 && undo_name(fd, name, path, &size) ? open(name, O_RDONLY) : -1;
    if (in >= 0) {
        long total = lseek(in, 0, SEEK_END), *starts = malloc(total + 8);
        char *all = malloc(total + 1);
        pread(in, all, total, 0);
        for (long at = 0; at + (long) sizeof(struct record) <= total;) {
            struct record *r = (void *) (all + at);
            if (at + (long) sizeof *r + r->kept > total) break;
            if (r->length >= 0) starts[count++] = at;
            else durable = r->offset;
            at += sizeof *r + r->kept;
        }
        while (count-- > 0 && starts[count] >= durable) {
            struct record *r = (void *) (all + starts[count]);
            for (long at = 0, n; at < r->length; at += n) {
                n = 4096 - (r->offset + at) % 4096;
                if (n > r->length - at) n = r->length - at;
                if (torn && rand() % 2) continue;
                syscall(SYS_pwrite64, fd, zeros, n, r->offset + at);
                if (at < r->kept) syscall(SYS_pwrite64, fd, (char *) (r + 1) + at, n < r->kept - at ? n : r->kept - at, r->offset + at);
                undone += n;
            }
            if (!torn) ftruncate(fd, r->size);
        }
        fprintf(stderr, "powercut: %s %ld bytes of %s\n", torn ? "tore" : "dropped", undone, file);
        free(all), free(starts), close(in), unlink(name);
    }
    if (fd >= 0) close(fd);
    return 0;
}

__attribute__((constructor)) static void start(int argc, char **argv) {
    char folder[4096];
    for (int i = 1; i + 1 < argc; i++) {
        if (!strcmp(argv[i], "--data") && strstr(argv[0], "java")) snprintf(data, sizeof data, "%s", argv[i + 1]);
    }
    if (!*data) return;
    sprintf(folder, "%s-undo", data);
    mkdir(folder, 0700);
    srand(getpid());
    torn = rand() % 2;
    nftw(data, cut, 16, FTW_PHYS);
}

// With POWERCUT_SKEW set, the JVM's time of day is up to 8 hours off, differently on each node, and jumps every 16 s.
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    static __thread void *known;
    static __thread int is_jvm;
    Dl_info caller;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (!*data || clock != CLOCK_REALTIME || !getenv("POWERCUT_SKEW")) return result;
    if (known != __builtin_return_address(0)) {
        known = __builtin_return_address(0);
        is_jvm = dladdr(known, &caller) && strstr(caller.dli_fname, "libjvm");
    }
    if (is_jvm) {
        now->tv_sec += (long) (((now->tv_sec / 16 * 31 + getpid()) * 0x9e3779b97f4a7c15UL >> 40) % 57600) - 28800;
    }
    return result;
}
