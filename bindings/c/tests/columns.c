// Many read sets or many updates in one call.

#include "rig.h"

enum { ROWS = 3 };

void test_columns(Bank *bank) {
    const uint64_t from[ROWS] = {1, 2, 3}, to = 9, visited[] = {4, 5, 6, 7}, tags[ROWS] = {10, 11, 12};
    const int64_t amounts[ROWS] = {20, 60, 30}, negated[ROWS] = {-20, -60, -30};
    const size_t lengths[ROWS] = {3, 1, 0};
    FarlineUpdates *updates = farline_updates_new();
    OK(farline_updates_require(updates, from, ROWS, bank->balance, FARLINE_GREATER_OR_EQUAL, amounts, sizeof amounts));
    OK(farline_updates_add(updates, from, ROWS, bank->balance, negated, sizeof negated));
    OK(farline_updates_add(updates, &to, 1, bank->balance, amounts, sizeof amounts));
    OK(farline_updates_set(updates, from, ROWS, bank->owner, "annbobcat", 9));
    OK(farline_updates_add(updates, visited, 4, bank->visits, I64(1)));
    OK(farline_updates_with_lengths(updates, lengths, ROWS));
    FarlineCompletion done[2 * ROWS];
    INVALID(farline_update_each(bank->client, updates, done, 2), "the updates have 3");
    INVALID(farline_update_each(bank->client, updates, NULL, ROWS), "null");
    OK(farline_update_each(bank->client, updates, done, ROWS));
    EXPECT(done[0].outcome.committed && done[1].outcome.refused && done[2].outcome.committed && done[2].tag == 2);

    const uint64_t ids[] = {3, 9, 6, 7};
    Account found[4];
    INVALID(farline_reserve(bank->client, &(FarlineRecordId){bank->table, ACCOUNTS}, 1), "out of range");
    OK(farline_reserve(bank->client, &(FarlineRecordId){bank->table, 9}, 1));
    INVALID(farline_read_each(bank->client, bank->table, ids, 4, lengths, 1, found, sizeof found), "add up");
    INVALID(farline_read_each(bank->client, bank->table, ids, 4, lengths, ROWS, found, 1), "`into`");
    OK(farline_read_each(bank->client, bank->table, ids, 4, lengths, ROWS, found, sizeof found));
    EXPECT(found[0].balance == 20 && !memcmp(found[0].owner, "cat", 3) && found[1].balance == 100);
    EXPECT(found[2].visits == 1 && found[3].visits == 0);

    // Now only the first has enough.
    OK(farline_submit_update_each(bank->client, tags, ROWS, updates));
    OK(farline_submit_read_each(bank->client, tags, bank->table, ids, 4, lengths, ROWS));
    for (size_t taken = 0, count; taken < 2 * ROWS; taken += count) {
        OK(farline_poll(bank->client, 1));
        OK(farline_next_completions(bank->client, done + taken, taken ? 2 * ROWS - taken : 1, &count));
    }
    unsigned seen = 0;
    for (const FarlineCompletion *one = done; one < done + 2 * ROWS; one++) {
        size_t row = one->tag - 10, count = 0;
        const bool is_read = one->kind == FARLINE_COMPLETION_READ;
        OK(is_read ? farline_records_count(one->records, &count) : one->error);
        EXPECT(is_read ? count == lengths[row] : one->outcome.committed == (row == 0));
        seen |= 1u << (2 * row + is_read);
        farline_records_free(one->records);
    }
    EXPECT(seen == 63);

    INVALID(farline_updates_add(updates, NULL, ROWS, bank->visits, I64(1)), "`ids`");
    INVALID(farline_submit_update_each(bank->client, tags, ROWS, updates), "in building");
    OK(farline_updates_clear(updates));
    OK(farline_updates_set(updates, from, ROWS, bank->owner, "annbob", 6));
    INVALID(farline_update_each(bank->client, updates, done, ROWS), "3 ids but 2 values");
    farline_updates_free(updates);
}
