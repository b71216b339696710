/* Fails `rename`, with which a file takes the place of the notice. The notice itself is put there by `renameat`. */
#include <errno.h>

int rename(const char *from, const char *to) {
    errno = EIO;
    return -1;
}
