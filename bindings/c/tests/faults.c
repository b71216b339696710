// Nodes are killed under load, a wait is interrupted, and a checkpoint is restored. This needs a cluster
// of five nodes on this machine, and leaves it with three.

#include "rig.h"
#include <signal.h>
#include <unistd.h>

enum { TRANSFERS = 20000, WINDOW = 200 };

static bool status_says(const Bank *bank, const char *words) {
    char *json;
    OK(farline_status(bank->client, &json));
    const bool found = strstr(json, words);
    farline_json_free(json);
    return found;
}

// The status names the sequencer first.
static pid_t sequencer(const Bank *bank) {
    char *json;
    OK(farline_status(bank->client, &json));
    const pid_t pid = atoi(strstr(json, "\"pid\":") + strlen("\"pid\":"));
    farline_json_free(json);
    EXPECT(pid > 1);
    return pid;
}

static void await_rebuild(const Bank *bank) {
    for (int tries = 0; !status_says(bank, "\"short_shards\":0,\"rebuilding\":false"); usleep(50000))
        EXPECT(++tries < 1200);
}

static void the_status_says_that_a_frozen_node_trails_and_why(const Bank *bank) {
    const pid_t pid = sequencer(bank);
    EXPECT(kill(pid, SIGSTOP) == 0);
    for (int tries = 0; !status_says(bank, "\"state\":\"trailing\",\"cause\":\"late\""); usleep(50000))
        EXPECT(++tries < 100);
    EXPECT(kill(pid, SIGCONT) == 0);
    for (int tries = 0; status_says(bank, "\"state\":\"trailing\""); usleep(50000))
        EXPECT(++tries < 1200);
    await_rebuild(bank);
}

// Every acknowledged transfer must be there exactly once, and no other.
static void transfers_survive_the_sequencer(Bank *bank, FarlineUpdate *update) {
    Account expected[ACCOUNTS], found[ACCOUNTS];
    export_accounts(bank, expected);
    const pid_t victim = sequencer(bank);
    int committed_since = 0;
    for (uint64_t sent = 0, done = 0; done < TRANSFERS; done++) {
        for (; sent < TRANSFERS && sent < done + WINDOW; sent++) {
            transfer(bank, update, sent % ACCOUNTS, sent / 7 % ACCOUNTS, 3);
            OK(farline_submit_update(bank->client, sent, update));
        }
        const FarlineCompletion completion = await_completion(bank->client);
        OK(completion.error);
        if (completion.outcome.committed) {
            Account *from = &expected[completion.tag % ACCOUNTS], *to = &expected[completion.tag / 7 % ACCOUNTS];
            from->balance -= 3, to->balance += 3, to->visits++;
            committed_since += completion.tag > TRANSFERS / 2 + WINDOW;
        }
        if (done == TRANSFERS / 2) EXPECT(kill(victim, SIGKILL) == 0);
    }
    export_accounts(bank, found);
    EXPECT(committed_since > 0 && sequencer(bank) != victim && !memcmp(expected, found, sizeof found));
    await_rebuild(bank);
}

// What a client's hooks share: whom to kill when a commit is ready, and whether to stop waiting.
typedef struct {
    pid_t victim;
    bool is_interrupted;
} Trap;

static void spring(void *context, FarlineCommitStep step) {
    Trap *trap = context;
    if (step != FARLINE_STEP_READY || !trap->victim) return;
    EXPECT(kill(trap->victim, SIGKILL) == 0);
    *trap = (Trap){.is_interrupted = true};
}

static bool is_interrupted(void *trap) { return ((Trap *)trap)->is_interrupted; }

// The sequencer dies as it is about to hear of an update, and the caller stops waiting.
static void an_unknown_outcome_is_learned_later(Bank *bank, FarlineUpdate *update) {
    Account before[ACCOUNTS], after[ACCOUNTS];
    export_accounts(bank, before);
    Trap trap = {.victim = sequencer(bank)};
    FarlineOptions options = farline_default_options();
    options.on_commit_step = spring, options.is_interrupted = is_interrupted, options.context = &trap;
    FarlineClient *client;
    FarlineOutcome outcome;
    OK(farline_connect_with(getenv("FARLINE_CLUSTER"), &options, &client));
    transfer(bank, update, 0, 1, 0);
    FAILS(farline_update(client, update, &outcome), FARLINE_UNKNOWN, "may or may not");
    trap.is_interrupted = false;
    OK(farline_outcome(client, outcome.update_id, &outcome));
    export_accounts(bank, after);
    EXPECT(after[1].visits == before[1].visits + outcome.committed);
    farline_client_free(client);
    await_rebuild(bank);
}

static void interrupt_when_ready(void *context, FarlineCommitStep step) {
    Trap *trap = context;
    if (step != FARLINE_STEP_READY || trap->is_interrupted) return;
    trap->is_interrupted = true;
    usleep(100000); // The client asks only every 50 ms, and the whole load might fit in between.
}

// The load is more than can be in flight at once, and the caller stops waiting when the first of it is out.
static void a_load_that_stops_midway_says_so(Bank *bank) {
    enum { RECORDS = 100000 };
    static Account records[RECORDS];
    Trap trap = {0};
    FarlineOptions options = farline_default_options();
    options.on_commit_step = interrupt_when_ready, options.is_interrupted = is_interrupted, options.context = &trap;
    FarlineClient *client;
    FarlineTable *table;
    OK(farline_connect_with(getenv("FARLINE_CLUSTER"), &options, &client));
    OK(farline_create_table(client, "long", bank_schema, 4, RECORDS, &table));
    FAILS(farline_load(client, table, 0, records, sizeof records), FARLINE_PARTIAL, "part of the way");
    OK(farline_drop_table(bank->client, table));
    farline_table_free(table), farline_client_free(client);
}

static void stop_once(void *has_stopped, FarlineCommitStep step) {
    if (step != FARLINE_STEP_POST || *(bool *)has_stopped) return;
    *(bool *)has_stopped = true;
    EXPECT(system("kill -STOP $PPID; sleep 2; kill -CONT $PPID") == 0);
}

static void a_long_pause_ends_an_update_unless_it_is_to_be_sent_again(Bank *bank) {
    for (int resends = 0; resends <= 1; resends++) {
        bool has_stopped = false;
        Account record = {0};
        FarlineOptions options = farline_default_options();
        options.on_commit_step = stop_once, options.context = &has_stopped, options.resend_after_pause = resends;
        FarlineClient *client;
        FarlineTable *table;
        OK(farline_connect_with(getenv("FARLINE_CLUSTER"), &options, &client));
        OK(farline_create_table(client, "paused", bank_schema, 4, 1, &table));
        EXPECT(farline_load(client, table, 0, &record, sizeof record) == (resends ? FARLINE_OK : FARLINE_PAUSED));
        OK(farline_drop_table(bank->client, table));
        farline_table_free(table), farline_client_free(client);
    }
}

static void an_update_goes_on_while_the_program_is_away(Bank *bank, FarlineUpdate *update) {
    FarlineCompletion completion;
    transfer(bank, update, 0, 1, 0);
    OK(farline_submit_update(bank->client, 7, update));
    sleep(2);
    OK(farline_next_completion(bank->client, &completion));
    EXPECT(completion.tag == 7 && completion.error == FARLINE_OK && completion.outcome.committed);
}

static void note_progress(void *stages, const char *stage, uint64_t done_bytes, uint64_t total_bytes) {
    (void)done_bytes, (void)total_bytes;
    *(int *)stages += strlen(stage) > 0;
}

static void a_checkpoint_is_restored(Bank *bank) {
    Account saved[ACCOUNTS], found[ACCOUNTS] = {0};
    char *verified, *checkpoint, *restored;
    int stages = 0;
    export_accounts(bank, saved);
    OK(farline_verify(bank->client, NULL, NULL, &verified));
    OK(farline_checkpoint(bank->client, note_progress, &stages, &checkpoint));
    char name[80];
    EXPECT(sscanf(checkpoint, "{\"name\":\"%79[^\"]", name) == 1);
    OK(farline_load(bank->client, bank->table, 0, found, sizeof found));
    OK(farline_restore(getenv("FARLINE_CLUSTER"), &(FarlineRestore){.checkpoint = name, .force = true}, NULL, NULL, &restored));
    EXPECT(strstr(verified, "\"differences\":[]") && stages > 0 && strstr(restored, "\"bank\""));
    farline_json_free(verified), farline_json_free(checkpoint), farline_json_free(restored);
    farline_table_free(bank->table);
    OK(farline_open_table(bank->client, "bank", &bank->table));
    export_accounts(bank, found);
    EXPECT(!memcmp(saved, found, sizeof found));

    const char *cluster = getenv("FARLINE_CLUSTER");
    EXPECT(farline_restore_table(cluster, "bank", NULL, &(FarlineRestore){.checkpoint = name}, NULL, NULL, &restored) == FARLINE_INVALID);
    EXPECT(farline_restore_table(cluster, "bank", "copy", &(FarlineRestore){.nodes = 3}, NULL, NULL, &restored) == FARLINE_INVALID);
    OK(farline_restore_table(cluster, "bank", "copy", &(FarlineRestore){.checkpoint = name}, NULL, NULL, &restored));
    farline_json_free(restored);
    Bank copy = *bank;
    OK(farline_open_table(bank->client, "copy", &copy.table));
    export_accounts(&copy, memset(found, 0, sizeof found));
    EXPECT(!memcmp(saved, found, sizeof found));
    farline_table_free(copy.table);
}

static void signal_every_node(const char *status, int number) {
    while ((status = strstr(status, "\"pid\":"))) {
        const pid_t pid = atoi(status += strlen("\"pid\":"));
        if (pid > 1) kill(pid, number);
    }
}

static void freeze_when_ready(void *context, FarlineCommitStep step) {
    const char **status = context;
    if (step != FARLINE_STEP_READY || !*status) return;
    signal_every_node(*status, SIGSTOP);
    *status = NULL;
}

// The load is more than can be in flight at once, so it cannot have happened whole.
static void a_load_that_may_yet_land_can_be_asked_about(Bank *bank) {
    enum { RECORDS = 100000 };
    static Account records[RECORDS];
    char *status, *to_freeze = NULL;
    FarlineOptions options = farline_default_options();
    options.on_commit_step = freeze_when_ready, options.context = &to_freeze;
    FarlineClient *client;
    FarlineTable *table;
    FarlineOutcome outcome;
    OK(farline_connect_with(getenv("FARLINE_CLUSTER"), &options, &client));
    OK(farline_create_table(client, "undecided", bank_schema, 4, RECORDS, &table));
    OK(farline_status(bank->client, &status));
    to_freeze = status;
    OK(farline_set_timeout(client, 3));
    const FarlineError loaded = farline_load(client, table, 0, records, sizeof records);
    signal_every_node(status, SIGCONT);
    EXPECT(loaded == FARLINE_UNKNOWN);
    OK(farline_set_timeout(client, 60));
    const FarlineError asked = farline_outcome(client, farline_last_update_id(), &outcome);
    EXPECT(asked == FARLINE_PARTIAL || (asked == FARLINE_OK && !outcome.committed));
    farline_json_free(status), farline_table_free(table), farline_client_free(client);
}

void test_faults(Bank *bank) {
    FarlineUpdate *update = farline_update_new();
    transfers_survive_the_sequencer(bank, update);
    an_unknown_outcome_is_learned_later(bank, update);
    a_load_that_stops_midway_says_so(bank);
    a_long_pause_ends_an_update_unless_it_is_to_be_sent_again(bank);
    an_update_goes_on_while_the_program_is_away(bank, update);
    the_status_says_that_a_frozen_node_trails_and_why(bank);
    a_checkpoint_is_restored(bank);
    a_load_that_may_yet_land_can_be_asked_about(bank);
    farline_update_free(update);
}
