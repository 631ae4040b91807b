/* Preloaded into nodes, to make their fsyncs go wrong. See fsync.py. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

/* Whether the rule of this name, which is the target of a link, is a pattern that matches `call`. */
static int applies(const char *rule, const char *call) {
    char link[4096], pattern[4096] = "";
    snprintf(link, sizeof link, "%s/%s", getenv("FSYNC_RULES"), rule);
    return readlink(link, pattern, sizeof pattern - 1) > 0 && fnmatch(pattern, call, 0) == 0;
}

static int sync_unless_told(const char *function, int fd) {
    char link[64], thread[16] = "", path[4000] = "", call[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    prctl(PR_GET_NAME, thread);
    if (readlink(link, path, sizeof path - 1) < 0) return -1;
    snprintf(call, sizeof call, "%s:%s", thread, path);

    while (applies("hang", call)) usleep(20000);
    if (applies("fail", call)) {
        fprintf(stderr, "failing the fsync of %s\n", path);
        errno = EIO;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, function))(fd);
}

int fsync(int fd) { return sync_unless_told("fsync", fd); }
int fdatasync(int fd) { return sync_unless_told("fdatasync", fd); }
