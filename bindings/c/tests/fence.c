// A group's fence holds for the threads that share its client, and no other group lifts it.

#include <pthread.h>
#include <time.h>

#include "rig.h"

// A thread has it while it uses the client.
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

static FarlineError visit(Bank *bank) {
    FarlineUpdate *update = farline_update_new();
    FarlineOutcome outcome;
    OK(farline_update_add(update, 0, bank->visits, I64(1)));
    FarlineError error = farline_update(bank->client, update, &outcome);
    farline_update_free(update);
    return error;
}

static void *do_old_work(void *context) {
    Bank *bank = context;
    pthread_mutex_lock(&turn);
    EXPECT(visit(bank) == FARLINE_GROUP_CHANGED);
    EXPECT(farline_load(bank->client, bank->table, 0, &(Account){.visits = 99}, sizeof(Account)) == FARLINE_GROUP_CHANGED);
    pthread_mutex_unlock(&turn);
    return NULL;
}

static void *do_new_work(void *bank) {
    OK(visit(bank));
    return NULL;
}

typedef struct {
    Bank *bank;
    FarlineGroup *group;
    const FarlineView *view;
} Pool;

// It has lived through a join, and has a job from before that and one from after.
static void *serve(void *context) {
    Pool *pool = context;
    pthread_mutex_lock(&turn);
    EXPECT(farline_group_work_for(pool->group, pool->bank->client, pool->view->generation - 1) == FARLINE_GROUP_CHANGED);
    EXPECT(visit(pool->bank) == FARLINE_GROUP_CHANGED);
    OK(farline_group_work_for(pool->group, pool->bank->client, pool->view->generation));
    OK(visit(pool->bank));
    pthread_mutex_unlock(&turn);
    return NULL;
}

typedef struct {
    Bank *bank;
    pthread_t thread;
    int generations;
    _Atomic bool is_over;
} Run;

static void *keep_visiting(void *context) {
    for (Run *run = context; !run->is_over;) {
        FarlineOutcome outcome;
        FarlineUpdate *update = farline_update_new();
        OK(farline_update_add(update, 0, run->bank->visits, I64(0)));
        FarlineError error = farline_update(run->bank->client, update, &outcome);
        EXPECT(error == FARLINE_OK || error == FARLINE_GROUP_CHANGED);
        farline_update_free(update);
        nanosleep(&(struct timespec){.tv_nsec = 200000}, NULL);
    }
    return NULL;
}

// It leaves a job running, which meets the calls that farline_group_run makes itself.
static FarlineError leave_a_job(void *context, const FarlineView *view) {
    Run *run = context;
    EXPECT(!view->is_closed && (run->generations || !pthread_create(&run->thread, NULL, keep_visiting, run)));
    if (++run->generations < 3) return FARLINE_GROUP_CHANGED;
    run->is_over = true;
    EXPECT(!pthread_join(run->thread, NULL));
    return FARLINE_FAILED;
}

void test_fence(Bank *bank) {
    FarlineClient *client = bank->client;
    FarlinePlan plan = farline_default_plan(1);
    FarlineGroup *group, *inner;
    FarlineView view;
    OK(farline_group_new(client, "outer", &plan, NULL, &group));
    OK(farline_group_new(client, "inner", &plan, NULL, &inner));

    for (int leaves = 0; leaves < 2; leaves++) {
        pthread_t thread;
        OK(farline_group_join(group, client, &view));
        pthread_mutex_lock(&turn);
        EXPECT(!pthread_create(&thread, NULL, do_old_work, bank));
        OK(leaves ? farline_group_leave(group, client) : farline_group_join(group, client, &view));
        pthread_mutex_unlock(&turn);
        EXPECT(!pthread_join(thread, NULL));
        EXPECT(!pthread_create(&thread, NULL, do_new_work, bank) && !pthread_join(thread, NULL));
    }

    pthread_t server;
    Pool pool = {bank, group, &view};
    OK(farline_group_join(group, client, &view));
    pthread_mutex_lock(&turn);
    EXPECT(!pthread_create(&server, NULL, serve, &pool));
    OK(farline_group_join(group, client, &view));
    pthread_mutex_unlock(&turn);
    EXPECT(!pthread_join(server, NULL));
    OK(farline_group_barrier(group, client));

    EXPECT(farline_group_run(group, client, leave_a_job, &(Run){.bank = bank}) == FARLINE_FAILED);

    // A collective call that is refused for an argument ends the generation.
    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_all_reduce_i64(group, client, NULL, 1, FARLINE_SUM), "null");
    EXPECT(farline_group_barrier(group, client) == FARLINE_GROUP_CHANGED);
    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_barrier(group, NULL), "null");
    EXPECT(farline_group_barrier(group, client) == FARLINE_GROUP_CHANGED);

    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_join(inner, client, &view), "a client of its own");
    OK(farline_group_leave(inner, client));
    OK(farline_group_remove(client, "outer"));
    EXPECT(visit(bank) == FARLINE_GROUP_CHANGED);

    Account accounts[ACCOUNTS];
    export_accounts(bank, accounts);
    EXPECT(accounts[0].visits == 3);
    OK(farline_group_remove(client, "inner"));
    farline_group_free(inner);
    farline_group_free(group);
}
