/* Preloaded into nodes, to make their calls on files go wrong, and to record what is durable. See fsync.py. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#define RULES 8
#define NO_FOLDER AT_FDCWD

/* The function that this library hides. */
#define REAL(name)                                         \
    ({                                                     \
        static __typeof__(name) *real;                     \
        real ? real : (real = dlsym(RTLD_NEXT, #name));    \
    })

/* Set while this library makes calls of its own, which no rule applies to. */
static __thread int is_busy;

/* Keeps names from changing while a folder is recorded, and an older record from replacing a newer one. */
static pthread_mutex_t recording = PTHREAD_MUTEX_INITIALIZER;

/* The whole path of `name` in the folder `fd`, or of `fd` itself if there is no name. */
static int path_of(int fd, const char *name, char *path) {
    char link[64];
    if (name && *name == '/') return snprintf(path, PATH_MAX, "%s", name) < PATH_MAX;
    snprintf(link, sizeof link, fd == NO_FOLDER ? "/proc/self/cwd" : "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    if (length <= 0 || *path != '/') return 0;
    snprintf(path + length, PATH_MAX - length, name && *name ? "/%s" : "", name);
    return 1;
}

/* Appends to a file beside a rule, and returns its new length. */
static long note(const char *rule, const char *kind, const char *text) {
    char path[PATH_MAX + 16];
    snprintf(path, sizeof path, "%s.%s", rule, kind);
    int fd = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
    long length = fd >= 0 && write(fd, text, strlen(text)) > 0 ? lseek(fd, 0, SEEK_CUR) : 0;
    if (fd >= 0) close(fd);
    return length;
}

/* Does what a rule says, and returns an errno if the call is to fail. The rule is the target of a link. */
static int obey(const char *rule, const char *call, const char *path) {
    char text[PATH_MAX] = "", later[PATH_MAX], action[16], calls[128], thread[16] = "", line[PATH_MAX + 32];
    int error, at = 0;
    long skip, times;
    ssize_t length = readlink(rule, text, sizeof text - 1);
    if (length <= 0 || sscanf(text, "%15s %d %ld %ld %127s %n", action, &error, &skip, &times, calls, &at) < 5) return 0;
    prctl(PR_GET_NAME, thread);
    snprintf(line, sizeof line, "%s:%s", thread, path);
    if (!strstr(calls, call) || fnmatch(text + at, line, 0) != 0) return 0;

    long number = note(rule, "count", ".");
    if (number <= skip || number > skip + times) return 0;
    snprintf(line, sizeof line, "%s %s\n", call, path);
    note(rule, "hits", line);
    if (!strcmp(action, "kill")) {
        kill(getpid(), SIGKILL);
        for (;;) pause();
    }
    if (!strcmp(action, "slow")) usleep(10000);
    if (!strcmp(action, "hang"))
        while (readlink(rule, later, sizeof later) == length && !memcmp(text, later, length)) usleep(20000);
    if (error) dprintf(STDERR_FILENO, "failing the %s of %s\n", call, path);
    return error;
}

/* Whether a call is to fail, with errno set. */
static int fails(const char *call, int fd, const char *name) {
    char path[PATH_MAX], rule[PATH_MAX];
    const char *rules = getenv("FSYNC_RULES");
    int before = errno, error = 0;
    if (is_busy || !rules) return 0;
    is_busy = 1;
    if (path_of(fd, name, path))
        for (int slot = 0; slot < RULES && !error; slot++) {
            snprintf(rule, sizeof rule, "%s/rule-%d", rules, slot);
            error = obey(rule, call, path);
        }
    is_busy = 0;
    errno = error ? error : before;
    return error != 0;
}

/* Names a file or folder for all time. A file is linked into `records`, so that its inode is never used again. */
static int identify(const char *records, const char *path, char *id) {
    char pin[PATH_MAX];
    struct statx found;
    if (statx(NO_FOLDER, path, 0, STATX_INO | STATX_TYPE | STATX_BTIME, &found) != 0) return 0;
    if (S_ISDIR(found.stx_mode))
        return sprintf(id, "folder-%llu-%lld-%u", found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
    sprintf(id, "file-%llu", found.stx_ino);
    snprintf(pin, sizeof pin, "%s/%s.cached", records, id);
    return linkat(NO_FOLDER, path, NO_FOLDER, pin, AT_SYMLINK_FOLLOW) == 0 || errno == EEXIST;
}

/* Saves the bytes of a file or the names in a folder, if it is in a data directory whose power may be cut. */
static void record(int fd) {
    char path[PATH_MAX], records[PATH_MAX + 16], draft[PATH_MAX + 32], id[96], child[PATH_MAX], buffer[1 << 14];
    const char *data;
    if (!path_of(fd, NULL, path) || !(data = strstr(path, "/data"))) return;
    snprintf(records, sizeof records, "%.*s/durable", (int)(data - path), path);
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (access(records, F_OK) != 0 || !identify(records, path, id)) return;

    snprintf(draft, sizeof draft, "%s/draft", records);
    int in = open(path, O_RDONLY | O_CLOEXEC), out = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
    if (in < 0 || out < 0) abort();
    DIR *folder = fdopendir(in);
    if (folder) {
        char childs_id[96];
        for (struct dirent *entry; (entry = readdir(folder));) {
            snprintf(child, sizeof child, "/proc/self/fd/%d/%s", fd, entry->d_name);
            if (*entry->d_name != '.' && identify(records, child, childs_id)) dprintf(out, "%s %s\n", childs_id, entry->d_name);
        }
        closedir(folder);
    } else {
        for (ssize_t length; (length = read(in, buffer, sizeof buffer)) > 0;)
            if (write(out, buffer, length) != length) abort();
        close(in);
    }
    close(out);
    strcat(strcat(records, "/"), id);
    if (REAL(rename)(draft, records) != 0) abort();
}

#define IN_TURN(call)                        \
    ({                                       \
        pthread_mutex_lock(&recording);      \
        int outcome = call;                  \
        pthread_mutex_unlock(&recording);    \
        outcome;                             \
    })

static int sync_with(int (*real)(int), int fd) {
    if (fails("fsync", fd, NULL)) return -1;
    is_busy = 1;
    IN_TURN((record(fd), 0));
    is_busy = 0;
    return real(fd);
}

int fsync(int fd) { return sync_with(REAL(fsync), fd); }
int fdatasync(int fd) { return sync_with(REAL(fdatasync), fd); }

int open64(const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return fails(flags & O_CREAT ? "create" : "open", NO_FOLDER, name) ? -1 : REAL(open64)(name, flags, mode);
}

ssize_t read(int fd, void *bytes, size_t length) {
    return fails("read", fd, NULL) ? -1 : REAL(read)(fd, bytes, length);
}

ssize_t pread(int fd, void *bytes, size_t length, off_t at) { return pread64(fd, bytes, length, at); }
ssize_t pread64(int fd, void *bytes, size_t length, off64_t at) {
    return fails("read", fd, NULL) ? -1 : REAL(pread64)(fd, bytes, length, at);
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return fails("write", fd, NULL) ? -1 : REAL(write)(fd, bytes, length);
}

/* A write that fails may have written a part. */
ssize_t pwrite(int fd, const void *bytes, size_t length, off_t at) { return pwrite64(fd, bytes, length, at); }
ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    if (!fails("write", fd, NULL)) return REAL(pwrite64)(fd, bytes, length, at);
    int error = errno;
    REAL(pwrite64)(fd, bytes, length / 2, at);
    errno = error;
    return -1;
}

int ftruncate(int fd, off_t length) { return ftruncate64(fd, length); }
int ftruncate64(int fd, off64_t length) { return fails("truncate", fd, NULL) ? -1 : REAL(ftruncate64)(fd, length); }

int statx(int fd, const char *name, int flags, unsigned mask, struct statx *found) {
    /* Rust passes no name to find out whether the kernel has this call, though the header forbids that. */
    const char *volatile given = name;
    return given && fails("stat", fd, name) ? -1 : REAL(statx)(fd, name, flags, mask, found);
}

DIR *opendir(const char *name) { return fails("list", NO_FOLDER, name) ? NULL : REAL(opendir)(name); }
struct dirent64 *readdir64(DIR *folder) { return fails("list", dirfd(folder), NULL) ? NULL : REAL(readdir64)(folder); }

int mkdir(const char *name, mode_t mode) { return fails("mkdir", NO_FOLDER, name) ? -1 : REAL(mkdir)(name, mode); }

int linkat(int old_fd, const char *old, int fd, const char *name, int flags) {
    return fails("hardlink", fd, name) ? -1 : REAL(linkat)(old_fd, old, fd, name, flags);
}

int rename(const char *old, const char *name) {
    return fails("rename", NO_FOLDER, name) ? -1 : IN_TURN(REAL(rename)(old, name));
}

int unlink(const char *name) { return unlinkat(NO_FOLDER, name, 0); }
int unlinkat(int fd, const char *name, int flags) {
    return fails("unlink", fd, name) ? -1 : IN_TURN(REAL(unlinkat)(fd, name, flags));
}
