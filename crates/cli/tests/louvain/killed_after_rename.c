/* Kills a part as its worker syncs a folder, which it does right after a rename. */
#include <signal.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int file) {
    struct stat found;
    return fstat(file, &found) == 0 && S_ISDIR(found.st_mode) ? kill(getppid(), SIGKILL) || raise(SIGKILL) : 0;
}
