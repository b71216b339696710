// A null pointer, a wrong length or a wrong type gets an error that names it, and changes nothing.

#include "rig.h"

#include <sys/wait.h>
#include <unistd.h>

#define NULL_ARGUMENT(call, name) INVALID(call, "`" name "` is a null pointer")

static int32_t stop_export(void *context, uint64_t first_id, const void *records, size_t bytes) {
    (void)first_id, (void)records, (void)bytes;
    INVALID(farline_poll(context, 0), "the client is in another call");
    return 4;
}

static void clients_and_tables(Bank *bank) {
    FarlineClient *client = NULL;
    FarlineTable *table = NULL;
    const FarlineField *field = NULL;
    FarlineOptions options = farline_default_options();
    NULL_ARGUMENT(farline_connect(NULL, &client), "cluster");
    NULL_ARGUMENT(farline_connect_with("x", NULL, &client), "options");
    NULL_ARGUMENT(farline_from_environment(NULL), "client");
    FAILS(farline_connect("/no/such/cluster", &client), FARLINE_CONNECT, "there is no cluster");
    options.route = 3;
    INVALID(farline_connect_with("x", &options, &client), "`route` is 3");
    INVALID(farline_set_timeout(bank->client, -1), "`seconds` is -1");
    INVALID(farline_poll(bank->client, strtod("nan", NULL)), "`wait_seconds` is NaN");

    NULL_ARGUMENT(farline_create_table(NULL, "new", bank_schema, 4, 1, &table), "client");
    NULL_ARGUMENT(farline_create_table(bank->client, "new", NULL, 4, 1, &table), "schema");
    NULL_ARGUMENT(farline_create_table(bank->client, "new", bank_schema, 4, 1, NULL), "table");
    NULL_ARGUMENT(farline_create_table(bank->client, "new", &(FarlineFieldSpec){0}, 1, 1, &table), "schema[0].name");
    INVALID(farline_create_table(bank->client, "\xFF", bank_schema, 4, 1, &table), "`name` is not UTF-8");
    INVALID(farline_create_table(bank->client, "new", &(FarlineFieldSpec){"a", 11, 0, 0}, 1, 1, &table), "kind` is 11");
    INVALID(farline_create_table(bank->client, "new", &(FarlineFieldSpec){"a", FARLINE_U8, 2, 0}, 1, 1, &table), "take 2");
    FAILS(farline_open_table(bank->client, "new", &table), FARLINE_NO_SUCH_TABLE, "new");
    NULL_ARGUMENT(farline_drop_table(bank->client, NULL), "table");
    NULL_ARGUMENT(farline_tables(bank->client, NULL, NULL), "take");
    NULL_ARGUMENT(farline_checkpoint(bank->client, NULL, NULL, NULL), "json");
    char *json;
    INVALID(farline_checkpoint_keeping(bank->client, 0, NULL, NULL, &json), "at least 1");
    INVALID(farline_drain(bank->client, "somewhere"), "not an IP address");
    INVALID(farline_table_field(bank->table, "balance", FARLINE_F64, &field), "is i64, not f64");
    INVALID(farline_table_field(bank->table, "colour", FARLINE_U8, &field), "has no field \"colour\"");
    EXPECT(!client && !table && !field);
    farline_client_free(NULL), farline_table_free(NULL), farline_records_free(NULL);
    farline_update_free(NULL), farline_json_free(NULL);
}

static void reads(Bank *bank) {
    const uint64_t ids[] = {1, ACCOUNTS};
    FarlineRecords *records = NULL;
    NULL_ARGUMENT(farline_read(bank->client, bank->table, NULL, 1, &records), "ids");
    NULL_ARGUMENT(farline_read(bank->client, bank->table, ids, 1, NULL), "records");
    NULL_ARGUMENT(farline_submit_read(bank->client, 0, (FarlineRecordId[]){{bank->table, 0}, {0}}, 2), "set[1].table");
    INVALID(farline_read(bank->client, bank->table, ids, 2, &records), "id 100 is out of range");
    INVALID(farline_read(bank->client, bank->table, ids, (size_t)-1, &records), "which no array can have");
    INVALID(farline_read_at(bank->client, &(FarlineSnapshot){0}, NULL, 0, &records), "does not hold a snapshot");
    EXPECT(!records);

    FarlineTable *other;
    const FarlineField *foreign;
    OK(farline_create_table(bank->client, "other", bank_schema, 4, 1, &other));
    OK(farline_table_field(other, "balance", FARLINE_I64, &foreign));
    OK(farline_read(bank->client, bank->table, ids, 1, &records));
    int64_t value = -1;
    INVALID(farline_records_get(records, 1, bank->balance, &value, 8), "out of range: 1 were read");
    INVALID(farline_records_get(records, 0, bank->balance, &value, 4), "`value` must have 8 bytes, not 4");
    INVALID(farline_records_get(records, 0, foreign, &value, 8), "not in the table of this field");
    INVALID(farline_records_bytes(records, 0, 1, &value, 8), "`into` must have 24 bytes, not 8");
    INVALID(farline_records_bytes(records, (size_t)-1, 2, &value, 8), "out of range");
    NULL_ARGUMENT(farline_records_get(records, 0, bank->balance, NULL, 8), "value");
    EXPECT(value == -1);
    farline_records_free(records);
    OK(farline_drop_table(bank->client, other));
    FAILS(farline_read(bank->client, other, (uint64_t[]){0}, 1, &records), FARLINE_NO_SUCH_TABLE, "other");
    farline_table_free(other);
    FAILS(farline_export(bank->client, bank->table, stop_export, bank->client), FARLINE_STOPPED, "returned 4");
}

// A good update, with one more step that is wrong. It fails as a whole, even if the caller ignores the step's error.
#define SPOILS(step, words)                                          \
    (transfer(bank, update, 0, 1, 1), (void)(step),                  \
     INVALID(farline_update(bank->client, update, &outcome), words), \
     INVALID(farline_submit_update(bank->client, 0, update), words), EXPECT(!outcome.committed))

static void updates(Bank *bank) {
    FarlineUpdate *update = farline_update_new();
    FarlineOutcome outcome;
    SPOILS(farline_update_set(update, 2, NULL, I64(1)), "`field` is a null pointer");
    SPOILS(farline_update_add(update, 2, bank->balance, NULL, 8), "`value` is a null pointer");
    SPOILS(farline_update_add(update, 2, bank->rate, I64(1)), "must have 4 bytes, not 8");
    SPOILS(farline_update_add(update, 2, bank->owner, "abc", 3), "cannot be added to");
    SPOILS(farline_update_set(update, ACCOUNTS, bank->balance, I64(1)), "out of range");
    SPOILS(farline_update_require(update, 2, bank->balance, 6, I64(1)), "`comparison` is 6");
    SPOILS(farline_update_require(update, 2, bank->visits, FARLINE_EQUAL, I64(0)), "is a counter");
    SPOILS(farline_update_set_record(update, bank->table, 2, I64(1)), "24 bytes, not 8");
    transfer(bank, update, 0, 1, 1);
    NULL_ARGUMENT(farline_update(bank->client, update, NULL), "outcome");
    NULL_ARGUMENT(farline_update(bank->client, NULL, &outcome), "update");
    NULL_ARGUMENT(farline_update_set(NULL, 0, bank->balance, I64(1)), "update");
    farline_update_free(update);

    const Account two[2] = {0};
    NULL_ARGUMENT(farline_load(bank->client, bank->table, 0, NULL, sizeof two), "records");
    INVALID(farline_load(bank->client, bank->table, 0, two, sizeof two - 1), "not whole records");
    INVALID(farline_load(bank->client, bank->table, ACCOUNTS - 1, two, sizeof two), "out of range");
    INVALID(farline_load_scattered(bank->client, bank->table, (uint64_t[]){0}, 1, two, sizeof two), "do not take 48");
    INVALID(farline_load_scattered(bank->client, bank->table, (uint64_t[]){0, 100}, 2, two, sizeof two), "id 100");
}

static int32_t ignore_an_error(void *context, FarlineTransaction *transaction) {
    const Bank *bank = context;
    OK(farline_transaction_set(transaction, 0, bank->balance, I64(0)));
    farline_transaction_set(transaction, 1, bank->balance, "short", 5);
    return 0;
}

static int32_t give_up(void *context, FarlineTransaction *transaction) {
    OK(farline_transaction_set(transaction, 0, ((Bank *)context)->balance, I64(0)));
    return -1;
}

// The child would commit, on its parent's sockets. The parent gives up.
static int32_t fork_midway(void *context, FarlineTransaction *transaction) {
    OK(farline_transaction_set(transaction, 0, ((Bank *)context)->balance, I64(0)));
    if (fork() == 0) return 0;
    int status;
    EXPECT(wait(&status) > 0 && status == 0);
    return -1;
}

void test_bad_input(Bank *bank) {
    Account before[ACCOUNTS], after[ACCOUNTS];
    export_accounts(bank, before);
    clients_and_tables(bank);
    reads(bank);
    updates(bank);
    NULL_ARGUMENT(farline_transact(bank->client, NULL, NULL, NULL), "body");
    NULL_ARGUMENT(farline_transaction_fetch(NULL, NULL, 0), "transaction");
    INVALID(farline_transact(bank->client, ignore_an_error, bank, NULL), "must have 8 bytes, not 5");
    FAILS(farline_transact(bank->client, give_up, bank, NULL), FARLINE_STOPPED, "`body` returned -1");
    const pid_t parent = getpid();
    const FarlineError forked = farline_transact(bank->client, fork_midway, bank, NULL);
    if (getpid() != parent) _exit(forked != FARLINE_INVALID);
    EXPECT(forked == FARLINE_STOPPED);
    size_t in_flight;
    OK(farline_in_flight(bank->client, &in_flight));
    export_accounts(bank, after);
    EXPECT(in_flight == 0 && !memcmp(before, after, sizeof before));
}
