// Preloaded, this stands for disks that refuse records, however many others are removed. While the file `late` exists, only
// a sync says so, as on NFS. While `thin` exists, no file of records takes over 3 MiB, as on a thin volume at its end.
// While `slow` exists, each write of records takes two seconds.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static off_t length_of_records(int file) {
    struct stat found;
    char link[64], path[PATH_MAX] = "";
    if (fstat(file, &found) || !S_ISREG(found.st_mode)) return 0;
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/records") ? found.st_size : 0;
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (length_of_records(file) && !access(FOLDER "/slow", F_OK)) sleep(2);
    const int is_refused = length_of_records(file) > 3 << 20 && !access(FOLDER "/thin", F_OK);
    return is_refused ? (errno = ENOSPC, -1) : syscall(SYS_write, file, bytes, count);
}

int fdatasync(int file) {
    const int is_refused = length_of_records(file) && !access(FOLDER "/late", F_OK);
    return is_refused ? (errno = EDQUOT, -1) : syscall(SYS_fdatasync, file);
}
