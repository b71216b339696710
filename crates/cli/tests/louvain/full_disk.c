// Preloaded, this makes every sync fail, as a quota on NFS does.
#include <errno.h>

int fsync(int file) {
    errno = ENOSPC;
    return -1;
}
