// Preloaded, this breaks the clock of a thread once the working directory has a file named `break-` and the
// thread's name. Rust panics when it cannot read the clock.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char file[32] = "break-";
    prctl(PR_GET_NAME, file + 6);
    if (access(file, F_OK) == 0) {
        errno = EINVAL;
        return -1;
    }
    return syscall(SYS_clock_gettime, clock, time);
}
