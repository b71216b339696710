/* Each send of this process is a step, and adds a byte to the file "steps". The process stops just before the step whose
   number is in STEP. With FIRST_SENDS, only the first on each descriptor counts. The client makes its system calls
   itself, so only the kernel can intercept them. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int listener, last_step, counts_all;
static char has_sent[1024];
static sem_t is_listening;

static void *count_steps(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    int steps = open("steps", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    while (sem_wait(&is_listening) != 0) {
    }
    for (int step = 0;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
            continue;
        }
        int is_own = syscall(SYS_tgkill, getpid(), call.pid, 0) == 0;
        char *is_known = &has_sent[call.data.args[0] % sizeof has_sent];
        int is_step = is_own && (counts_all || !*is_known);
        *is_known |= is_own;
        if (is_step && write(steps, ".", 1) == 1 && ++step == last_step) {
            raise(SIGSTOP);
        }
        struct seccomp_notif_resp answer = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    return unused;
}

__attribute__((constructor)) static void begin(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendto, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    pthread_t thread;
    last_step = atoi(getenv("STEP"));
    counts_all = !getenv("FIRST_SENDS");
    unsetenv("LD_PRELOAD");
    sem_init(&is_listening, 0, 0);
    if (pthread_create(&thread, NULL, count_steps, NULL) != 0 || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) {
        abort();
    }
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
    if (listener < 0) {
        abort();
    }
    sem_post(&is_listening);
}
