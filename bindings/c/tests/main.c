// Runs the tests that the arguments name, each with a new client and a new table.

#include "rig.h"

const FarlineFieldSpec bank_schema[4] = {
    {"balance", FARLINE_I64, 0, false},
    {"owner", FARLINE_BYTES, 3, false},
    {"rate", FARLINE_F32, 0, false},
    {"visits", FARLINE_I64, 0, true},
};

_Noreturn void fail(const char *file, int line, const char *condition) {
    fprintf(stderr, "%s:%d: expected %s\nthe last error was: %s\n", file, line, condition, farline_last_error());
    exit(EXIT_FAILURE);
}

void transfer(const Bank *bank, FarlineUpdate *update, uint64_t from, uint64_t to, int64_t amount) {
    OK(farline_update_clear(update));
    OK(farline_update_require(update, from, bank->balance, FARLINE_GREATER_OR_EQUAL, I64(amount)));
    OK(farline_update_add(update, from, bank->balance, I64(-amount)));
    OK(farline_update_add(update, to, bank->balance, I64(amount)));
    OK(farline_update_add(update, to, bank->visits, I64(1)));
}

static int32_t keep(void *accounts, uint64_t first_id, const void *records, size_t bytes) {
    memcpy((Account *)accounts + first_id, records, bytes);
    return 0;
}

void export_accounts(const Bank *bank, Account accounts[ACCOUNTS]) {
    memset(accounts, 0xFF, ACCOUNTS * sizeof(Account));
    OK(farline_export(bank->client, bank->table, keep, accounts));
}

FarlineCompletion await_completion(FarlineClient *client) {
    for (FarlineCompletion done;; OK(farline_poll(client, 1))) {
        OK(farline_next_completion(client, &done));
        if (done.kind != FARLINE_COMPLETION_NONE) return done;
    }
}

static void run(void (*test)(Bank *)) {
    Bank bank;
    OK(farline_from_environment(&bank.client));
    OK(farline_create_table(bank.client, "bank", bank_schema, 4, ACCOUNTS, &bank.table));
    OK(farline_table_field(bank.table, "balance", FARLINE_I64, &bank.balance));
    OK(farline_table_field(bank.table, "owner", FARLINE_BYTES, &bank.owner));
    OK(farline_table_field(bank.table, "rate", FARLINE_F32, &bank.rate));
    OK(farline_table_field(bank.table, "visits", FARLINE_I64, &bank.visits));
    static Account accounts[ACCOUNTS];
    for (int id = 0; id < ACCOUNTS; id++) accounts[id].balance = OPENING_BALANCE;
    OK(farline_load(bank.client, bank.table, 0, accounts, sizeof accounts));
    test(&bank);
    OK(farline_drop_table(bank.client, bank.table));
    farline_table_free(bank.table);
    farline_client_free(bank.client);
}

int main(int count, char **names) {
    for (int index = 1; index < count; index++) {
        const char *name = names[index];
        if (!strcmp(name, "connecting")) {
            FarlineClient *client;
            OK(farline_from_environment(&client));
            farline_client_free(client);
            continue;
        }
        void (*test)(Bank *) = !strcmp(name, "abilities")   ? test_abilities
                               : !strcmp(name, "bad_input") ? test_bad_input
                               : !strcmp(name, "columns")   ? test_columns
                               : !strcmp(name, "counters")  ? test_counters
                               : !strcmp(name, "fields")    ? test_fields
                               : !strcmp(name, "keyed")     ? test_keyed
                               : !strcmp(name, "group")     ? test_group
                               : !strcmp(name, "loops")     ? test_loops
                               : !strcmp(name, "fence")     ? test_fence
                               : !strcmp(name, "faults")    ? test_faults
                                                            : NULL;
        EXPECT(test);
        run(test);
        printf("%s: ok\n", name);
    }
}
