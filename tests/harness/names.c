/* Stands in for the name server: 127.0.0.2.test is 127.0.0.2 and so on, any other name is 127.0.0.1, and
 * no query leaves the process.
 * A lookup takes the milliseconds that the file in SLOW_NAMES holds, also if that changes meanwhile. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int delay(void) {
    int milliseconds = 0;
    FILE *file = fopen(getenv("SLOW_NAMES"), "r");
    if (file) {
        fscanf(file, "%d", &milliseconds);
        fclose(file);
    }
    return milliseconds;
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    for (int waited = 0; waited < delay(); waited += 10) usleep(10000);
    char address[16] = "127.0.0.1";
    unsigned last;
    if (name && sscanf(name, "127.0.0.%u.test", &last) == 1) sprintf(address, "127.0.0.%u", last % 256);
    return real(address, service, hints, found);
}
