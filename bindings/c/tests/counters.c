// Bounded counters, fetch-and-add, min and max.

#include "rig.h"

typedef struct {
    const FarlineField *size, *level;
    FarlineReceipt *receipt;
} Community;

// What the receipt has for an item, or -1 if that is blank.
static int64_t fetched(const FarlineReceipt *receipt, size_t item) {
    int64_t value;
    bool committed;
    OK(farline_receipt_get(receipt, item, &value, sizeof value, &committed));
    return committed ? value : -1;
}

static int32_t join(void *context, FarlineTransaction *transaction) {
    Community *it = context;
    farline_receipt_free(it->receipt);
    OK(farline_transaction_fetch_add(transaction, 0, it->size, I64(1), &it->receipt));
    OK(farline_transaction_max(transaction, 2, it->level, I64(8)));
    OK(farline_transaction_min(transaction, 2, it->level, I64(7)));
    return 0;
}

void test_counters(Bank *bank) {
    const FarlineFieldSpec schema[] = {{"size", FARLINE_I64 | FARLINE_BOUNDED, 0, true}, {"level", FARLINE_I64, 0, true}};
    FarlineTable *table;
    FarlineDescription description;
    Community it = {0};
    OK(farline_create_table(bank->client, "communities", schema, 2, 3, &table));
    OK(farline_table_describe(table, &description));
    EXPECT(description.schema[0].kind == schema[0].kind && description.schema[1].kind == FARLINE_I64);
    OK(farline_table_field(table, "size", FARLINE_I64, &it.size));
    OK(farline_table_field(table, "level", FARLINE_I64, &it.level));

    int64_t before = -1;
    INVALID(farline_fetch_add(bank->client, 0, it.level, I64(5), &before), "not a bounded counter");
    INVALID(farline_fetch_add(bank->client, 0, it.size, I64(5), NULL), "`before`");
    OK(farline_fetch_add(bank->client, 0, it.size, I64(5), &before));
    EXPECT(before == 0);

    FarlineUpdate *update = farline_update_new();
    FarlineReceipt *receipt;
    FarlineOutcome outcome;
    OK(farline_update_require(update, 0, it.size, FARLINE_LESS, I64(6)));
    OK(farline_update_fetch_add(update, 0, it.size, I64(1), &receipt));
    OK(farline_update_max(update, 0, it.level, I64(4)));
    OK(farline_update_min(update, 0, it.level, I64(3)));
    OK(farline_update(bank->client, update, &outcome));
    EXPECT(outcome.committed && fetched(receipt, 0) == 5);
    OK(farline_update(bank->client, update, &outcome));
    EXPECT(outcome.refused && fetched(receipt, 0) == -1);
    INVALID(farline_receipt_get(receipt, 1, &before, sizeof before, &outcome.committed), "no item 1");
    INVALID(farline_receipt_get(receipt, 0, &before, 4, &outcome.committed), "8 bytes");
    farline_receipt_free(receipt);
    farline_update_free(update);

    FarlineUpdates *updates = farline_updates_new();
    FarlineCompletion done[2];
    const uint64_t ids[] = {0, 1, 2};
    const int64_t limits[] = {0, 100};
    OK(farline_updates_fetch_add(updates, ids, 1, it.size, I64(1), &receipt));
    OK(farline_updates_require(updates, ids, 1, it.size, FARLINE_LESS, limits, sizeof limits));
    OK(farline_updates_min(updates, ids + 1, 1, it.level, I64(-6)));
    OK(farline_updates_max(updates, ids + 1, 1, it.level, I64(-5)));
    OK(farline_update_each(bank->client, updates, done, 2));
    EXPECT(done[0].outcome.refused && fetched(receipt, 0) == -1 && fetched(receipt, 1) == 6);
    farline_receipt_free(receipt);
    farline_updates_free(updates);

    OK(farline_transact(bank->client, join, &it, &outcome));
    EXPECT(fetched(it.receipt, 0) == 7);
    farline_receipt_free(it.receipt);

    int64_t found[3][2];
    OK(farline_read_each(bank->client, table, ids, 3, &(size_t){3}, 1, found, sizeof found));
    EXPECT(found[0][0] == 8 && found[0][1] == 3 && found[1][1] == -5 && found[2][1] == 7);
    OK(farline_drop_table(bank->client, table));
    farline_table_free(table);
}
