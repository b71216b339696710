// Drawn loops of tasks end right, though members are killed, paused and joined at any call.

#include <signal.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "rig.h"

// Each call may be the one before or in which the member's fault strikes.
#define CALL(call) do { count_call(); FarlineError error = (call); if (error) return error; } while (0)

enum { STAGES = 3, SWEEPS_MAX = 3, TASKS_MAX = 8, PARTITIONS = 4, LOOPS = 3 };
// The accounts whose balances are the latest generation, and a count of updates that came after their own.
enum { LATEST, LATE };
enum { FIRST_APPLIED = (1 + STAGES * SWEEPS_MAX) * TASKS_MAX };

static const Bank *bank;
static FarlineGroup *group;
static FarlineUpdate *update;
// The tasks of the setup, and then those of each sweep. One without any is left out.
static uint64_t counts[1 + STAGES * SWEEPS_MAX];
// SIGKILL, SIGSTOP, or 0. Half of the faults come before their call, and half in the midst of it.
static int fault, fault_call, calls;

static void count_call(void) {
    if (calls++ != fault_call / 2 || !fault) return;
    timer_t timer;
    EXPECT(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = fault}, &timer));
    if (fault_call % 2) EXPECT(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 200000}, NULL));
    else raise(fault);
}

static FarlineUpdate *visit(uint64_t id) {
    OK(farline_update_clear(update));
    OK(farline_update_add(update, id, bank->visits, I64(1)));
    return update;
}

static FarlineError take_tasks(const FarlineView *view, uint32_t round) {
    FarlineApplied applied;
    FarlineOutcome outcome;
    for (uint64_t task; counts[round];) {
        CALL(farline_group_claim_in(group, view->client, "tasks", &round, sizeof round, counts[round], &task));
        if (task == counts[round]) break;
        usleep(5000);
        OK(farline_update_clear(update));
        OK(farline_update_require(update, LATEST, bank->balance, FARLINE_GREATER, I64(view->generation)));
        OK(farline_update_add(update, LATE, bank->balance, I64(1)));
        CALL(farline_update(view->client, update, &outcome));
        CALL(farline_group_finish(group, view->client, "tasks", task, visit(round * TASKS_MAX + task), &applied));
    }
    return FARLINE_OK;
}

static FarlineError work(void *context, const FarlineView *view) {
    (void)context;
    FarlineApplied applied;
    FarlineOutcome outcome;
    OK(farline_update_clear(update));
    OK(farline_update_max(update, LATEST, bank->balance, I64(view->generation)));
    CALL(farline_update(view->client, update, &outcome));
    CALL(take_tasks(view, 0));
    for (uint64_t stage = view->stage; stage < STAGES; stage++) {
        for (int sweep = 0; sweep < SWEEPS_MAX; sweep++) CALL(take_tasks(view, 1 + stage * SWEEPS_MAX + sweep));
        for (size_t index = 0; index < view->partition_count; index++) {
            uint64_t id = FIRST_APPLIED + stage * PARTITIONS + view->partitions[index];
            CALL(farline_group_apply(group, view->client, &id, sizeof id, visit(id), &applied));
        }
        CALL(farline_group_commit(group, view->client, stage + 1, NULL, 0));
    }
    return FARLINE_OK;
}

static pid_t start_member(unsigned seed, int signal) {
    // Every member makes 16 calls or more, so one fault of each loop is sure to strike.
    fault = signal, fault_call = rand() % (2 * ((signal == SIGKILL) == seed % 2 ? 16 : 50));
    pid_t child = fork();
    if (child) return child;
    FarlineClient *client;
    FarlinePlan plan = farline_default_plan(PARTITIONS);
    plan.min_members = 3, plan.silence_seconds = 1;
    alarm(120);
    update = farline_update_new();
    OK(farline_from_environment(&client));
    OK(farline_group_open(client, "loops", &seed, sizeof seed, &plan, NULL, &group));
    OK(farline_group_run(group, client, work, NULL));
    _exit(EXIT_SUCCESS);
}

// Each member that is struck brings a newcomer.
static void run_loop(unsigned seed) {
    srand(seed);
    for (int round = 0; round <= STAGES * SWEEPS_MAX; round++) counts[round] = rand() % (TASKS_MAX + 1);
    static Account accounts[ACCOUNTS];
    memset(accounts, 0, sizeof accounts);
    OK(farline_load(bank->client, bank->table, 0, accounts, sizeof accounts));
    pid_t killed = start_member(seed, SIGKILL);
    start_member(seed, SIGSTOP), start_member(seed, 0);
    int struck = 0;
    for (int child, status; (child = waitpid(-1, &status, WUNTRACED)) > 0;) {
        if (status == 0) continue;
        EXPECT(WIFSTOPPED(status) || (child == killed && WTERMSIG(status) == SIGKILL));
        struck++, start_member(seed, 0);
        if (WIFSTOPPED(status)) sleep(2), kill(child, SIGCONT);
    }
    export_accounts(bank, accounts);
    for (uint64_t id = 0; id < FIRST_APPLIED + STAGES * PARTITIONS; id++)
        EXPECT(accounts[id].visits == (id >= FIRST_APPLIED || id % TASKS_MAX < counts[id / TASKS_MAX]));
    EXPECT(struck && accounts[LATE].balance == 0);
    OK(farline_group_remove(bank->client, "loops"));
}

void test_loops(Bank *given) {
    bank = given;
    for (unsigned seed = 1; seed <= LOOPS; seed++) run_loop(seed);
}
