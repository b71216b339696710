// Preloaded, this gives the records in each data directory a quota, of which the disk's figures say nothing. It is as
// many bytes as the file QUOTA is long, if that exists.
#define _GNU_SOURCE
#include <errno.h>
#include <glob.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_refused(int file, size_t count) {
    struct stat found, quota;
    if (fstat(file, &found) || !S_ISREG(found.st_mode) || stat(QUOTA, &quota)) return 0;
    char link[64], path[PATH_MAX] = "", *name;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !(name = strstr(path, "/checkpoint-")) || !strstr(name, "/records")) return 0;
    strcpy(name, "/checkpoint-*/records");
    glob_t all = {0};
    glob(path, 0, NULL, &all);
    for (size_t index = 0; index < all.gl_pathc; index++) count += stat(all.gl_pathv[index], &found) ? 0 : found.st_size;
    globfree(&all);
    return count > (size_t)quota.st_size;
}

ssize_t write(int file, const void *bytes, size_t count) {
    return is_refused(file, count) ? (errno = EDQUOT, -1) : syscall(SYS_write, file, bytes, count);
}
