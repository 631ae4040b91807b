/* Preloaded into a node, which then holds as much memory as the file BALLAST is long, and in no account. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static void *follow(void *path) {
    void *held = NULL;
    for (off_t bytes = 0;; usleep(10000)) {
        struct stat file;
        if (stat(path, &file) || file.st_size == bytes) continue;
        if (bytes) munmap(held, bytes);
        if ((bytes = file.st_size)) held = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    }
}

__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    if (!getenv("BALLAST")) return;
    pthread_create(&thread, NULL, follow, strdup(getenv("BALLAST")));
    /* Its workers get none. */
    unsetenv("BALLAST");
}
