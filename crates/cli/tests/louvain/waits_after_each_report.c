/* After each report to its parent, a worker sends its pid and the report to the socket that GATE names, and waits until
 * that connection is closed. Its other threads go on, so it is not taken for lost. With nobody listening, it does not wait. */
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

static void wait_at_the_gate(const void *report, size_t length) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path + 1, getenv("GATE"), sizeof address.sun_path - 2);
    socklen_t size = sizeof address.sun_family + 1 + strlen(address.sun_path + 1);
    int gate = socket(AF_UNIX, SOCK_STREAM, 0), pid = getpid(), failed;
    while ((failed = connect(gate, (struct sockaddr *)&address, size)) && errno == EINTR) {
    }
    if (!failed) {
        send(gate, &pid, sizeof pid, MSG_NOSIGNAL);
        send(gate, report, length, MSG_NOSIGNAL);
        while (read(gate, &pid, 1) < 0 && errno == EINTR) {
        }
    }
    close(gate);
}

ssize_t write(int file, const void *bytes, size_t length) {
    ssize_t written = syscall(SYS_write, file, bytes, length);
    struct stat own, output;
    if (written > 0 && getenv("FARLINE_WORKER_OF") && !fstat(file, &own) && !fstat(1, &output) &&
        S_ISFIFO(own.st_mode) && own.st_ino == output.st_ino) {
        wait_at_the_gate(bytes, length);
    }
    return written;
}
