/* Kills the process as it syncs a folder, which it does right after a rename. */
#include <signal.h>
#include <sys/stat.h>

int fsync(int file) {
    struct stat found;
    return fstat(file, &found) == 0 && S_ISDIR(found.st_mode) ? raise(SIGKILL) : 0;
}
