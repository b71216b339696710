// What the Rust client can do, C can.

#include "rig.h"
#include <sys/wait.h>
#include <unistd.h>

static int64_t balance_in(const Bank *bank, FarlineRecords *records, size_t index) {
    int64_t balance;
    OK(farline_records_get(records, index, bank->balance, &balance, sizeof balance));
    farline_records_free(records);
    return balance;
}

static int64_t balance_of(const Bank *bank, uint64_t id) {
    FarlineRecords *records;
    OK(farline_read(bank->client, bank->table, &id, 1, &records));
    return balance_in(bank, records, 0);
}

static void count_bank(void *count, FarlineTable *table) {
    FarlineDescription description;
    OK(farline_table_describe(table, &description));
    *(int *)count += !strcmp(description.name, "bank");
    farline_table_free(table);
}

static void tables(Bank *bank) {
    FarlineTable *table;
    FarlineDescription description;
    OK(farline_open_table(bank->client, "bank", &table));
    OK(farline_table_describe(table, &description));
    EXPECT(description.record_count == ACCOUNTS && description.record_bytes == sizeof(Account));
    EXPECT(description.field_count == 4 && description.schema[1].bytes == 3);
    for (int index = 0; index < 4; index++) {
        const FarlineFieldSpec found = description.schema[index], declared = bank_schema[index];
        EXPECT(!strcmp(found.name, declared.name) && found.kind == declared.kind && found.counter == declared.counter);
    }
    farline_table_free(table);
    int count = 0;
    OK(farline_tables(bank->client, count_bank, &count));
    EXPECT(count == 1);
    FAILS(farline_open_table(bank->client, "bonk", &table), FARLINE_NO_SUCH_TABLE, "bonk");
    FAILS(farline_create_table(bank->client, "bank", bank_schema, 4, 1, &table), FARLINE_TABLE_EXISTS, "bank");
    FAILS(farline_create_table(bank->client, "huge", bank_schema, 4, 1ull << 36, &table), FARLINE_TOO_LARGE, "huge");
}

static void updates(Bank *bank, FarlineUpdate *update) {
    FarlineOutcome outcome;
    transfer(bank, update, 0, 1, 30);
    OK(farline_update(bank->client, update, &outcome));
    EXPECT(outcome.committed && !outcome.refused);
    OK(farline_update(bank->client, update, &outcome));
    EXPECT(!outcome.committed && outcome.refused && balance_of(bank, 0) == 20 && balance_of(bank, 1) == 80);

    // Each comparison of 20 with -1, 20 and 21, behind a condition that holds.
    const struct { FarlineComparison comparison; bool holds[3]; } cases[] = {
        {FARLINE_EQUAL, {0, 1, 0}},         {FARLINE_UNEQUAL, {1, 0, 1}}, {FARLINE_LESS, {0, 0, 1}},
        {FARLINE_LESS_OR_EQUAL, {0, 1, 1}}, {FARLINE_GREATER, {1, 0, 0}}, {FARLINE_GREATER_OR_EQUAL, {1, 1, 0}},
    };
    for (int index = 0; index < 18; index++) {
        const int64_t values[] = {-1, 20, 21};
        OK(farline_update_clear(update));
        OK(farline_update_require(update, 0, bank->owner, FARLINE_LESS, "abc", 3));
        OK(farline_update_require(update, 0, bank->balance, cases[index / 3].comparison, I64(values[index % 3])));
        OK(farline_update(bank->client, update, &outcome));
        EXPECT(cases[index / 3].holds[index % 3] ? outcome.committed : outcome.refused && outcome.condition == 1);
    }

    Account read[2], written[2] = {{.balance = 7, .rate = 1.5f}, {.balance = 8}};
    OK(farline_update_clear(update));
    OK(farline_update_set_record(update, bank->table, 2, written, sizeof(Account)));
    OK(farline_update_add(update, 2, bank->rate, &(float){0.25f}, sizeof(float)));
    OK(farline_update_set(update, 2, bank->owner, "ada", 3));
    OK(farline_update(bank->client, update, &outcome));
    OK(farline_load_scattered(bank->client, bank->table, (uint64_t[]){9, 3}, 2, written, sizeof written));
    FarlineRecords *records;
    size_t count;
    OK(farline_read_set(bank->client, (FarlineRecordId[]){{bank->table, 2}, {bank->table, 3}}, 2, &records));
    OK(farline_records_count(records, &count));
    OK(farline_records_bytes(records, 0, count, read, sizeof read));
    farline_records_free(records);
    EXPECT(read[0].balance == 7 && read[0].rate == 1.75f && !memcmp(read[0].owner, "ada", 3) && read[1].balance == 8);
}

static void snapshots_and_pipelining(Bank *bank, FarlineUpdate *update) {
    const FarlineRecordId set[] = {{bank->table, 10}, {bank->table, 11}};
    FarlineSnapshot snapshots[3];
    FarlineRecords *records;
    OK(farline_snapshot(bank->client, &snapshots[0]));
    OK(farline_snapshot_of(bank->client, bank->table, &snapshots[1]));
    OK(farline_read_at(bank->client, &snapshots[0], set, 2, &records));
    OK(farline_records_snapshot(records, &snapshots[2]));
    farline_records_free(records);

    transfer(bank, update, 10, 11, 1);
    size_t in_flight, committed = 0, tags = 0;
    for (uint64_t tag = 1; tag <= 60; tag++) OK(farline_submit_update(bank->client, tag, update));
    OK(farline_in_flight(bank->client, &in_flight));
    for (EXPECT(in_flight == 60); in_flight > 0; in_flight--) {
        const FarlineCompletion done = await_completion(bank->client);
        EXPECT(done.kind == FARLINE_COMPLETION_UPDATE && done.error == FARLINE_OK && !done.records);
        committed += done.outcome.committed, tags += done.tag;
    }
    EXPECT(committed == OPENING_BALANCE && tags == 60 * 61 / 2);

    OK(farline_submit_read(bank->client, 77, set, 2));
    const FarlineCompletion done = await_completion(bank->client);
    EXPECT(done.kind == FARLINE_COMPLETION_READ && done.tag == 77 && balance_in(bank, done.records, 1) == 100);
    for (int index = 0; index < 3; index++) {
        OK(farline_submit_read_at(bank->client, 0, &snapshots[index], set, 2));
        EXPECT(balance_in(bank, await_completion(bank->client).records, 1) == OPENING_BALANCE);
    }
}

typedef struct {
    Bank *bank;
    FarlineClient *rival;
    FarlineUpdate *update;
    int runs, steps;
} Race;

static void count_step(void *race, FarlineCommitStep step) { ((Race *)race)->steps |= 1 << step; }

// Doubles a balance, which a rival changes during the first run.
static int32_t double_balance(void *context, FarlineTransaction *transaction) {
    Race *race = context;
    const Bank *bank = race->bank;
    int64_t balance, visits;
    OK(farline_transaction_fetch(transaction, (FarlineRecordId[]){{bank->table, 20}}, 1));
    OK(farline_transaction_get(transaction, 20, bank->balance, &balance, sizeof balance));
    if (race->runs++ == 0) OK(farline_update(race->rival, race->update, &(FarlineOutcome){0}));
    OK(farline_transaction_set(transaction, 20, bank->balance, I64(2 * balance)));
    OK(farline_transaction_add(transaction, 20, bank->visits, I64(5)));
    OK(farline_transaction_get_unchecked(transaction, 20, bank->visits, &visits, sizeof visits));
    EXPECT(visits == 5);
    return 0;
}

static void transactions(Bank *bank, FarlineUpdate *update) {
    Race race = {.bank = bank, .update = update};
    FarlineOptions options = farline_default_options();
    options.route = FARLINE_ROUTE_SHARED, options.on_commit_step = count_step, options.context = &race;
    OK(farline_connect_with(getenv("FARLINE_CLUSTER"), &options, &race.rival));
    transfer(bank, update, 20, 21, 10);
    FarlineOutcome outcome;
    OK(farline_transact(bank->client, double_balance, &race, &outcome));
    EXPECT(outcome.committed && race.runs == 2 && balance_of(bank, 20) == 80);
    EXPECT(race.steps & 1 << FARLINE_STEP_LOCK && race.steps & 1 << FARLINE_STEP_READY);
    FarlineCounters counters;
    OK(farline_counters(race.rival, &counters));
    EXPECT(counters.wire_bytes > 0);
    farline_client_free(race.rival);
}

// If both drew the same nonce, the parent's order would pass for the child's, sent again.
static void a_forked_child_is_not_taken_for_its_parent(Bank *bank) {
    const pid_t child = fork();
    int status = 0;
    EXPECT(child == 0 || (waitpid(child, &status, 0) == child && status == 0));
    FarlineClient *client;
    FarlineTable *table;
    OK(farline_from_environment(&client));
    const FarlineError error = farline_create_table(client, "twin", bank_schema, 4, 1, &table);
    if (child == 0) _exit(error);
    EXPECT(error == FARLINE_TABLE_EXISTS);
    farline_client_free(client);
    OK(farline_open_table(bank->client, "twin", &table));
    OK(farline_drop_table(bank->client, table));
    farline_table_free(table);
}

static int32_t count_bytes(void *context, uint64_t first_id, const void *records, size_t bytes) {
    (void)first_id, (void)records;
    *(size_t *)context += bytes;
    return 0;
}

static void growth(Bank *bank, FarlineUpdate *update) {
    FarlineTable *table, *again;
    const FarlineField *balance;
    OK(farline_open_or_create(bank->client, "small", bank_schema, 4, 10, &table));
    OK(farline_table_field(table, "balance", FARLINE_I64, &balance));
    INVALID(farline_open_or_create(bank->client, "small", bank_schema, 3, 10, &again), "other fields");
    OK(farline_grow_table(bank->client, table, 1000));
    OK(farline_rename_table(bank->client, table, "large"));
    FarlineOutcome outcome;
    farline_update_clear(update);
    farline_update_set(update, 999, balance, I64(7));
    OK(farline_update(bank->client, update, &outcome));
    EXPECT(outcome.committed);
    size_t bytes = 0;
    INVALID(farline_export(bank->client, table, count_bytes, &bytes), "has grown");
    OK(farline_reopen_table(bank->client, table, &again));
    OK(farline_export(bank->client, again, count_bytes, &bytes));
    FarlineDescription description;
    OK(farline_table_describe(again, &description));
    EXPECT(bytes == 1000 * sizeof(Account) && strcmp(description.name, "large") == 0);
    OK(farline_drop_table(bank->client, table));
    farline_table_free(table);
    farline_table_free(again);
}

void test_abilities(Bank *bank) {
    FarlineUpdate *update = farline_update_new();
    tables(bank);
    updates(bank, update);
    snapshots_and_pipelining(bank, update);
    transactions(bank, update);
    growth(bank, update);
    OK(farline_sync(bank->client));
    a_forked_child_is_not_taken_for_its_parent(bank);
    farline_update_free(update);
}
