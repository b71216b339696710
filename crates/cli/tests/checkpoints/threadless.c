// A process can start no thread once a file in FOLDER is named after its id.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s/%d", FOLDER, getpid());
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    return access(mark, F_OK) == 0 ? EAGAIN : real(thread, attributes, run, argument);
}
