/* A worker makes the folder "late", and takes three seconds to start. */
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

__attribute__((constructor)) static void start_late(void) {
    if (getenv("FARLINE_WORKER_OF")) {
        mkdir("late", 0700);
        sleep(3);
    }
}
