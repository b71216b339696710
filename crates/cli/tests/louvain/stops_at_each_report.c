/* Stops a worker after each report to its parent. A part's first worker reports at the start of every stage and sweep. */
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int file, const void *bytes, size_t length) {
    ssize_t written = syscall(SYS_write, file, bytes, length);
    struct stat own, output;
    if (getenv("FARLINE_WORKER_OF") && !fstat(file, &own) && !fstat(1, &output) && S_ISFIFO(own.st_mode) &&
        own.st_ino == output.st_ino) {
        raise(SIGSTOP);
    }
    return written;
}
