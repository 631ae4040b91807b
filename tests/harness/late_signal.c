/* Preloaded into a node. At the last moment before it starts over, each of its threads gets the signal LATE_SIGNAL. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int execvp(const char *program, char *const arguments[]) {
    static const char note[] = "a late signal comes\n";
    DIR *threads = opendir("/proc/self/task");
    write(STDERR_FILENO, note, sizeof note - 1);
    for (struct dirent *thread; (thread = readdir(threads));)
        if (atoi(thread->d_name)) syscall(SYS_tgkill, getpid(), atoi(thread->d_name), atoi(getenv("LATE_SIGNAL")));
    closedir(threads);
    /* In a namespace of its own, it has another id than /proc shows. */
    raise(atoi(getenv("LATE_SIGNAL")));
    return ((__typeof__(execvp) *)dlsym(RTLD_NEXT, "execvp"))(program, arguments);
}
