// Preloaded, this hangs the disk of node 1 while the file FLAG exists: its syncs, and its listings too if that says "all".
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hang(const char *path, int is_listing) {
    struct stat flag;
    while (strstr(path, "data/node-1") && !stat(FLAG, &flag) && (!is_listing || flag.st_size == 3)) usleep(10000);
}

static int sync_by(long call, int file) {
    char link[64], path[PATH_MAX] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) hang(path, 0);
    return syscall(call, file);
}

int fsync(int file) { return sync_by(SYS_fsync, file); }

int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

DIR *opendir(const char *path) {
    if (gettid() != getpid()) hang(path, 1);
    return ((DIR * (*)(const char *)) dlsym(RTLD_NEXT, "opendir"))(path);
}
