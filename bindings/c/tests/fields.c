// Reads, exports and loads of some fields, and of ranges of ids.

#include "rig.h"

typedef struct {
    int64_t visits;
    int64_t balance;
} Row;

static int32_t keep(void *rows, uint64_t first_id, const void *piece, size_t piece_bytes) {
    EXPECT(first_id == 3 && piece_bytes == 2 * sizeof(Row));
    memcpy(rows, piece, piece_bytes);
    return 0;
}

// Frees the records, which must be accounts 3 and 4 after so much has moved between them.
static void expect_moved(FarlineRecords *records, const FarlineFields *fields, int64_t amount) {
    Row rows[2];
    OK(farline_records_rows(records, fields, 0, 2, rows, sizeof rows));
    EXPECT(rows[0].balance == OPENING_BALANCE - amount && rows[1].balance == OPENING_BALANCE + amount);
    EXPECT(rows[0].visits == 0 && rows[1].visits == (amount > 0));
    farline_records_free(records);
}

static void expect_none(void *context, uint64_t id) {
    (void)context, (void)id;
    EXPECT(!"a lost record");
}

void test_fields(Bank *bank) {
    FarlineFields *fields, *all;
    FarlineSnapshot before;
    FarlineRecords *records;
    OK(farline_table_select(bank->table, (const char *[]){"visits", "balance"}, 2, &fields));
    OK(farline_table_select_all(bank->table, &all));
    OK(farline_snapshot(bank->client, &before));
    Account moved[2] = {{.balance = OPENING_BALANCE - 7}, {.balance = OPENING_BALANCE + 7, .visits = 1}};
    OK(farline_load(bank->client, bank->table, 3, moved, sizeof moved));

    const uint64_t ids[] = {3, 4};
    OK(farline_read_fields(bank->client, fields, &before, ids, 2, &records));
    expect_moved(records, fields, 0);
    OK(farline_read_range(bank->client, all, NULL, 3, 5, &records));
    expect_moved(records, fields, 7);
    OK(farline_submit_read_fields(bank->client, 1, fields, NULL, ids, 2));
    expect_moved(await_completion(bank->client).records, fields, 7);
    Row rows[2] = {0};
    OK(farline_export_fields(bank->client, fields, 3, 5, keep, rows));
    EXPECT(rows[1].visits == 1 && rows[1].balance == OPENING_BALANCE + 7);

    OK(farline_read_range(bank->client, fields, NULL, 3, 5, &records));
    INVALID(farline_records_get(records, 0, bank->rate, &moved[0].rate, sizeof(float)), "read without it");
    INVALID(farline_records_bytes(records, 0, 2, moved, sizeof moved), "only some fields");
    INVALID(farline_records_rows(records, all, 0, 2, moved, sizeof moved), "not read with these fields");
    INVALID(farline_records_rows(records, fields, 1, 2, rows, sizeof rows), "out of range");
    expect_moved(records, fields, 7);
    INVALID(farline_read_range(bank->client, fields, NULL, 0, UINT64_MAX, &records), "out of range");
    INVALID(farline_table_select(bank->table, (const char *[]){"rate", NULL}, 2, &fields), "names[1]");

    const Account filled = {.rate = 2.5};
    OK(farline_load(bank->client, bank->table, 9, &filled, sizeof filled));
    INVALID(farline_load_fields(bank->client, fields, ids, 2, moved, sizeof moved), "do not take");
    OK(farline_load_fields(bank->client, fields, &(uint64_t){9}, 1, &(Row){5, 6}, sizeof(Row)));
    OK(farline_read_range(bank->client, all, NULL, 9, 10, &records));
    OK(farline_records_bytes(records, 0, 1, moved, sizeof *moved));
    EXPECT(moved->visits == 5 && moved->balance == 6 && moved->rate == 2.5);
    farline_records_free(records);
    OK(farline_lost_ids(bank->client, bank->table, expect_none, NULL));
    farline_fields_free(fields);
    farline_fields_free(all);
}
