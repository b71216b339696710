// Tables whose records are found by key.

#include "rig.h"

typedef char Name[8];

static int32_t add_up(void *total, const void *keys, const uint64_t *ids, const void *records, size_t count) {
    for (size_t index = 0; index < count; index++) {
        Account account;
        memcpy(&account, (const Account *)records + index, sizeof account);
        EXPECT(!strcmp((const char *)keys + index * sizeof(Name), ids[index] == 1 ? "bob" : "cat"));
        *(int64_t *)total += account.balance;
    }
    return 0;
}

void test_keyed(Bank *bank) {
    FarlineClient *client = bank->client;
    FarlineKeyedTable *accounts, *again;
    INVALID(farline_keyed_create(client, "keyed", FARLINE_U64, 4, bank_schema, 4, false, &accounts), "4 bytes");
    OK(farline_keyed_create(client, "keyed", FARLINE_BYTES, sizeof(Name), bank_schema, 4, false, &accounts));

    const Name names[3] = {"ann", "bob", "ann"}, later[2] = {"cat", "ann"};
    const Account opening[3] = {{.balance = 5}, {.balance = 7}, {.balance = 5}};
    uint64_t ids[3], count;
    bool is_new[3];
    INVALID(farline_keyed_insert(client, accounts, names, 4, 3, NULL, 0, ids, NULL), "has 8 bytes, not 4");
    INVALID(farline_keyed_insert(client, accounts, names, sizeof(Name), 3, opening, 8, ids, NULL), "records of 24");
    INVALID(farline_keyed_insert(client, accounts, names, sizeof(Name), 3, NULL, 0, NULL, NULL), "`ids`");
    INVALID(farline_keyed_find(client, accounts, names, sizeof(Name), SIZE_MAX, ids), "no array can have");
    OK(farline_keyed_insert(client, accounts, names, sizeof(Name), 3, opening, sizeof(Account), ids, is_new));
    EXPECT(ids[0] == 0 && ids[1] == 1 && ids[2] == 0 && is_new[0] && is_new[1] && !is_new[2]);

    OK(farline_keyed_rename(client, accounts, "renamed"));
    OK(farline_keyed_open(client, "renamed", &again));
    OK(farline_keyed_delete(client, again, later, sizeof(Name), 2, ids));
    EXPECT(ids[0] == FARLINE_ABSENT && ids[1] == 0);
    OK(farline_keyed_insert(client, accounts, later, sizeof(Name), 1, NULL, 0, ids, NULL));
    OK(farline_keyed_find(client, accounts, later, sizeof(Name), 2, ids));
    EXPECT(ids[0] == 2 && ids[1] == FARLINE_ABSENT);
    Name key;
    OK(farline_keyed_keys(client, accounts, ids, 1, key, sizeof key));
    OK(farline_keyed_count(client, accounts, &count));
    EXPECT(!strcmp(key, "cat") && count == 2);

    FarlineTable *records, *keys;
    const FarlineField *balance, *present;
    OK(farline_keyed_records(accounts, &records));
    OK(farline_keyed_key_table(accounts, &keys));
    OK(farline_table_field(records, "balance", FARLINE_I64, &balance));
    OK(farline_table_field(keys, "present", FARLINE_U8, &present));
    FarlineUpdate *update = farline_update_new();
    FarlineOutcome outcome;
    OK(farline_update_require(update, ids[0], present, FARLINE_EQUAL, &(uint8_t){1}, 1));
    OK(farline_update_add(update, ids[0], balance, I64(30)));
    OK(farline_update(client, update, &outcome));
    OK(farline_update_add(update, FARLINE_ABSENT, balance, I64(1)));
    INVALID(farline_update(client, update, &outcome), "out of range");
    int64_t total = 0;
    OK(farline_keyed_export(client, accounts, add_up, &total));
    EXPECT(total == 37);

    OK(farline_rename_table(client, records, "by records"));
    FarlineKeyedTable *moved;
    OK(farline_keyed_open(client, "by records", &moved));
    OK(farline_keyed_rename(client, moved, "renamed"));
    farline_keyed_free(moved);
    OK(farline_drop_table(client, records));
    farline_keyed_free(again);
    FAILS(farline_keyed_open(client, "renamed", &again), FARLINE_NO_SUCH_TABLE, "renamed");
    farline_update_free(update);
    farline_table_free(keys);
    farline_table_free(records);
    farline_keyed_free(accounts);
}
