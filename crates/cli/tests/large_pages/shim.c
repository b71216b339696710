// Preloaded, this makes a process see a kernel whose pages are 64 KiB: in what it is told, in where its mappings
// lie, and in how ranges are refused or rounded.
#define _GNU_SOURCE
#include <errno.h>
#include <stdint.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE 65536ul

// The C library's other names for these. Looking the first ones up might allocate, and so come back here.
extern long __sysconf(int name);
extern unsigned long __getauxval(unsigned long type);

static uintptr_t round_up(uintptr_t bytes) { return (bytes + PAGE - 1) & ~(PAGE - 1); }

static int refuse(void) {
    errno = EINVAL;
    return -1;
}

int getpagesize(void) { return PAGE; }

long sysconf(int name) { return name == _SC_PAGESIZE ? (long)PAGE : __sysconf(name); }

unsigned long getauxval(unsigned long type) { return type == AT_PAGESZ ? PAGE : __getauxval(type); }

void *mmap64(void *address, size_t bytes, int protection, int flags, int file, off64_t offset) {
    bytes = round_up(bytes);
    if (!address) {
        long room = syscall(SYS_mmap, 0, bytes + PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (room == -1) return MAP_FAILED;
        uintptr_t start = round_up(room);
        syscall(SYS_munmap, room, start - room);
        syscall(SYS_munmap, start + bytes, room + PAGE - start);
        address = (void *)start;
        flags |= MAP_FIXED;
    }
    return (void *)syscall(SYS_mmap, address, bytes, protection, flags, file, offset);
}

void *mmap(void *address, size_t bytes, int protection, int flags, int file, off_t offset) {
    return mmap64(address, bytes, protection, flags, file, offset);
}

int munmap(void *address, size_t bytes) {
    return (uintptr_t)address % PAGE ? refuse() : syscall(SYS_munmap, address, round_up(bytes));
}

int madvise(void *address, size_t bytes, int advice) {
    return (uintptr_t)address % PAGE ? refuse() : syscall(SYS_madvise, address, round_up(bytes), advice);
}
