// The C client's side of rows.py, on its table `t` of 16 records. `bank rules` tries the rules of the binding.
// `bank N` moves amounts of `a` until SIGTERM, counts its updates in `b` of record N, and prints how many were acknowledged.

#include <farline.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define EXPECT(held) ((held) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, farline_last_error()), exit(1)))
#define OK(call) EXPECT((call) == FARLINE_OK)
#define I64(value) &(int64_t){value}, sizeof(int64_t)

static FarlineClient *client;
static FarlineTable *table;
static const FarlineField *a, *b;
static volatile sig_atomic_t is_over;

static void end(int signal) { is_over = signal; }

static int64_t value(const FarlineRecords *records, size_t index, const FarlineField *field) {
    int64_t found;
    OK(farline_records_get(records, index, field, &found, sizeof found));
    return found;
}

static void rules(FarlineUpdate *update) {
    FarlineOutcome outcome;
    FarlineRecords *records;
    FarlineSnapshot snapshot;
    FarlineRecordId last = {table, 15};

    // A failed builder call fails the whole.
    OK(farline_update_set(update, 15, b, I64(9)));
    EXPECT(farline_update_set(update, 14, b, &(int32_t){1}, sizeof(int32_t)) == FARLINE_INVALID);
    EXPECT(farline_update(client, update, &outcome) == FARLINE_INVALID);

    // Another process can read at a snapshot.
    OK(farline_snapshot(client, &snapshot));
    OK(farline_update_clear(update));
    OK(farline_update_add(update, 15, b, I64(1)));
    OK(farline_update(client, update, &outcome));
    if (!fork()) {
        OK(farline_from_environment(&client));
        OK(farline_read_at(client, &snapshot, &last, 1, &records));
        _exit(value(records, 0, b) != 0);
    }
    int status;
    EXPECT(wait(&status) > 0 && status == 0);

    // The limit on operations in flight.
    for (uint64_t tag = 0; tag < 1048576; tag++) OK(farline_submit_read(client, tag, &last, 1));
    EXPECT(farline_submit_read(client, 0, &last, 1) == FARLINE_BUSY);
}

static void move_amounts(FarlineUpdate *update, int own) {
    uint64_t ids[16];
    int64_t acknowledged = 0;
    for (int id = 0; id < 16; id++) ids[id] = id;
    for (srand(own + 1); !is_over; usleep(2000)) {
        FarlineRecords *records;
        FarlineOutcome outcome;
        int64_t sum = 0, source = rand() % 16;
        OK(farline_read(client, table, ids, 16, &records));
        for (int id = 0; id < 16; id++) sum += value(records, id, a);
        EXPECT(sum == 120 && value(records, own, b) == acknowledged);
        int64_t old = value(records, source, a);
        farline_records_free(records);

        OK(farline_update_clear(update));
        OK(farline_update_require(update, source, a, FARLINE_EQUAL, I64(old)));
        OK(farline_update_set(update, source, a, I64(old - 1)));
        OK(farline_update_add(update, rand() % 16, a, I64(1)));
        OK(farline_update_add(update, own, b, I64(1)));
        FarlineError error = farline_update(client, update, &outcome);
        EXPECT(error == FARLINE_OK || error == FARLINE_PAUSED);
        acknowledged += error == FARLINE_OK && outcome.committed;
    }
    printf("%ld\n", (long)acknowledged);
}

int main(int count, char **arguments) {
    EXPECT(count == 2);
    signal(SIGTERM, end);
    OK(farline_from_environment(&client));
    OK(farline_open_table(client, "t", &table));
    OK(farline_table_field(table, "a", FARLINE_I64, &a));
    OK(farline_table_field(table, "b", FARLINE_I64, &b));
    FarlineUpdate *update = farline_update_new();
    strcmp(arguments[1], "rules") ? move_amounts(update, atoi(arguments[1])) : rules(update);
    farline_update_free(update);
    farline_table_free(table);
    farline_client_free(client);
}
