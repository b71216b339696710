// A group's fence holds for the client of each view, in any thread, and no other group lifts it.

#include <pthread.h>
#include <time.h>

#include "rig.h"

static FarlineError visit(const Bank *bank, const FarlineClient *client, int64_t amount) {
    FarlineUpdate *update = farline_update_new();
    FarlineOutcome outcome;
    OK(farline_update_add(update, 0, bank->visits, I64(amount)));
    FarlineError error = farline_update(client, update, &outcome);
    farline_update_free(update);
    return error;
}

typedef struct {
    const Bank *bank;
    const FarlineClient *client;
    FarlineError expected;
} Job;

static void *do_job(void *context) {
    Job *job = context;
    EXPECT(visit(job->bank, job->client, 1) == job->expected);
    if (job->expected) EXPECT(farline_load(job->client, job->bank->table, 0, &(Account){.visits = 99}, sizeof(Account)) == job->expected);
    return NULL;
}

static void expect_in_a_thread(const Bank *bank, const FarlineClient *client, FarlineError expected) {
    pthread_t thread;
    Job job = {bank, client, expected};
    EXPECT(!pthread_create(&thread, NULL, do_job, &job) && !pthread_join(thread, NULL));
}

typedef struct {
    Bank *bank;
    const FarlineClient *client;
    pthread_t thread;
    int generations;
    _Atomic bool is_over;
} Run;

static void *keep_visiting(void *context) {
    for (Run *run = context; !run->is_over;) {
        FarlineError error = visit(run->bank, run->client, 0);
        EXPECT(error == FARLINE_OK || error == FARLINE_GROUP_CHANGED);
        nanosleep(&(struct timespec){.tv_nsec = 200000}, NULL);
    }
    return NULL;
}

// It leaves a job running, which meets the calls that farline_group_run makes itself.
static FarlineError leave_a_job(void *context, const FarlineView *view) {
    Run *run = context;
    if (!run->generations) run->client = view->client;
    EXPECT(!view->is_closed && (run->generations || !pthread_create(&run->thread, NULL, keep_visiting, run)));
    if (++run->generations < 3) return FARLINE_GROUP_CHANGED;
    run->is_over = true;
    EXPECT(!pthread_join(run->thread, NULL));
    return FARLINE_FAILED;
}

static FarlineError keep_an_old_view(void *context, const FarlineView *view) {
    Job *job = context;
    EXPECT(view->generation < 100);
    return visit(job->bank, job->client, 1);
}

static FarlineError leave_early(void *group, const FarlineView *view) {
    static int calls;
    EXPECT(!calls++);
    return farline_group_leave(group, view->client);
}

void test_fence(Bank *bank) {
    FarlineClient *client = bank->client;
    FarlinePlan plan = farline_default_plan(1);
    FarlineGroup *group, *inner;
    FarlineView old, view;
    FarlineApplied applied;
    OK(farline_group_open(client, "outer", NULL, 0, &plan, NULL, &group));
    OK(farline_group_open(client, "inner", NULL, 0, &plan, NULL, &inner));

    OK(farline_group_join(group, client, &old));
    OK(farline_group_join(group, client, &view));
    do_job(&(Job){bank, old.client, FARLINE_GROUP_CHANGED});
    expect_in_a_thread(bank, old.client, FARLINE_GROUP_CHANGED);
    expect_in_a_thread(bank, view.client, FARLINE_OK);
    FarlineUpdate *nothing = farline_update_new();
    EXPECT(farline_group_check_view(group, old.client) == FARLINE_GROUP_CHANGED);
    EXPECT(farline_group_barrier(group, old.client) == FARLINE_GROUP_CHANGED);
    EXPECT(farline_group_apply(group, old.client, "key", 3, nothing, &applied) == FARLINE_GROUP_CHANGED);
    OK(farline_group_apply(group, view.client, "key", 3, nothing, &applied));
    EXPECT(applied.now);
    farline_update_free(nothing);
    OK(farline_group_check_view(group, view.client));
    OK(farline_group_barrier(group, view.client));

    // The plain client is refused, and a program that ignores this does not get past its next collective call.
    do_job(&(Job){bank, client, FARLINE_INVALID});
    expect_in_a_thread(bank, client, FARLINE_INVALID);
    INVALID(farline_group_barrier(group, view.client), "view");
    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_barrier(group, client), "view");

    OK(farline_group_leave(group, client));
    expect_in_a_thread(bank, view.client, FARLINE_GROUP_CHANGED);
    expect_in_a_thread(bank, client, FARLINE_INVALID);
    OK(visit(bank, client, 1));

    EXPECT(farline_group_run(group, client, leave_a_job, &(Run){.bank = bank}) == FARLINE_FAILED);

    EXPECT(farline_group_run(group, client, keep_an_old_view, &(Job){bank, old.client, 0}) == FARLINE_GROUP_CHANGED);

    EXPECT(farline_group_run(group, client, leave_early, group) == FARLINE_GROUP_CHANGED);

    // A collective call that is refused for an argument ends the generation.
    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_all_reduce_i64(group, view.client, NULL, 1, FARLINE_SUM), "null");
    EXPECT(farline_group_barrier(group, view.client) == FARLINE_GROUP_CHANGED);
    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_barrier(group, NULL), "null");
    EXPECT(farline_group_barrier(group, view.client) == FARLINE_GROUP_CHANGED);

    OK(farline_group_join(group, client, &view));
    INVALID(farline_group_join(inner, client, &view), "a client of its own");
    OK(farline_group_leave(inner, client));
    OK(farline_group_remove(client, "outer"));
    EXPECT(visit(bank, view.client, 1) == FARLINE_GROUP_CHANGED);

    Account accounts[ACCOUNTS];
    export_accounts(bank, accounts);
    EXPECT(accounts[0].visits == 2);
    OK(farline_group_remove(client, "inner"));
    farline_group_free(inner);
    farline_group_free(group);
}
