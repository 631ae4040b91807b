/* Preloaded into a test. Widens the moment in which glibc reads from a thread that it has just detached. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

int pthread_detach(pthread_t thread) {
    int error = ((__typeof__(pthread_detach) *)dlsym(RTLD_NEXT, "pthread_detach"))(thread);
    usleep(50000);
    (void)*(volatile char *)thread;
    return error;
}
