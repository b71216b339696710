// Preloaded, this spoils the files of records in the folder DISK/redo. They cannot be written while the file DISK.full
// exists, each write takes half a second while DISK.slow does, and reading them hangs while DISK.hung does.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is(int file, const char *flag) {
    char link[64], path[PATH_MAX] = "", *end;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) <= 0 || !(end = strstr(path, "/redo/")) || !strstr(end, ".redo")) return 0;
    strcpy(end, flag);
    return !access(path, F_OK);
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (is(file, ".slow")) usleep(500000);
    return is(file, ".full") ? (errno = ENOSPC, -1) : syscall(SYS_write, file, bytes, count);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    while (is(file, ".hung")) usleep(10000);
    return syscall(SYS_pread64, file, bytes, count, offset);
}
