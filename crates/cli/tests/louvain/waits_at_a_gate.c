/* A worker's first sync makes the folder "gate", and waits until that is removed. The process's other threads go on. */
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int file) {
    static int calls;
    if (getenv("FARLINE_WORKER_OF") && calls++ == 0) {
        mkdir("gate", 0700);
    }
    while (access("gate", F_OK) == 0) {
        usleep(10000);
    }
    return 0;
}
