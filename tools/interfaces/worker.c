// Times one feature through C, for table.py. It does the work of worker.rs, and takes and prints the same.

#include <farline.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define OK(call) ((call) == FARLINE_OK ? (void)0 : (fprintf(stderr, "%s: %s\n", #call, farline_last_error()), exit(1)))

enum { SET = 7, LENGTH_MAX = 15 };

static const int64_t one = 1, minus_one = -1;
static FarlineClient *client;
static FarlineTable *graph;
static FarlineDescription shape;
static const FarlineField *label, *weight, *total;
static FarlineUpdate *update;
static FarlineUpdates *updates;
static size_t size, *lengths;
static uint64_t *ids, *old;
static int64_t *amounts;
static FarlineRecordId *set;
static FarlineCompletion *rows;
static void *records;

static uint64_t draw(uint64_t limit) {
    static uint64_t state;
    if (!state) state = (uint64_t)time(NULL);
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 32) * limit >> 32;
}

static uint64_t *draw_ids(size_t count) {
    for (size_t index = 0; index < count; index++) ids[index] = draw(shape.record_count);
    return ids;
}

static FarlineRecordId *draw_set(void) {
    for (size_t index = 0; index < size; index++) set[index] = (FarlineRecordId){graph, draw(shape.record_count)};
    return set;
}

static void update_each(void) {
    OK(farline_update_each(client, updates, rows, size));
    for (size_t row = 0; row < size; row++) OK(rows[row].error);
}

static int32_t increment(void *context, FarlineTransaction *transaction) {
    OK(farline_transaction_fetch(transaction, context, size));
    for (size_t index = 0; index < size; index++) {
        int64_t value;
        OK(farline_transaction_get(transaction, set[index].id, weight, &value, sizeof value));
        OK(farline_transaction_set(transaction, set[index].id, weight, &(int64_t){value + 1}, sizeof value));
    }
    return 0;
}

static int32_t discard(void *context, uint64_t first_id, const void *piece, size_t bytes) {
    (void)context, (void)first_id, (void)piece, (void)bytes;
    return 0;
}

static size_t moves(void) {
    uint64_t *vertices = draw_ids(SET * size), *new = ids + size;
    for (size_t row = 0; row < size; row++) new[row] = draw(shape.record_count / 100);
    FarlineRecords *found;
    OK(farline_read(client, graph, ids, SET * size, &found));
    size_t committed = 0, left, count;
    for (OK(farline_in_flight(client, &left)); left > 0; left -= count) {
        OK(farline_poll(client, 1));
        OK(farline_next_completions(client, rows, size, &count));
        for (size_t row = 0; row < count; row++) OK(rows[row].error), committed += rows[row].outcome.committed;
    }
    for (size_t row = 0; row < size; row++) {
        OK(farline_records_get(found, row, label, &old[row], 8));
        OK(farline_records_get(found, row, weight, &amounts[row], 8));
    }
    farline_records_free(found);
    OK(farline_updates_require(updates, vertices, size, label, FARLINE_EQUAL, old, 8 * size));
    OK(farline_updates_set(updates, vertices, size, label, new, 8 * size));
    OK(farline_updates_add(updates, new, size, total, amounts, 8 * size));
    for (size_t row = 0; row < size; row++) amounts[row] *= -1;
    OK(farline_updates_add(updates, old, size, total, amounts, 8 * size));
    OK(farline_submit_update_each(client, vertices, size, updates));
    return committed;
}

static size_t call(const char *feature) {
    FarlineRecords *found = NULL;
    FarlineOutcome outcome;
    OK(farline_updates_clear(updates));
    if (!strcmp(feature, "read")) {
        OK(farline_read(client, graph, draw_ids(size), size, &found));
    } else if (!strcmp(feature, "read_each")) {
        for (size_t row = 0; row < size; row++) lengths[row] = SET;
        const size_t count = SET * size;
        OK(farline_read_each(client, graph, draw_ids(count), count, lengths, size, records, count * shape.record_bytes));
    } else if (!strcmp(feature, "snapshot")) {
        FarlineSnapshot snapshot;
        OK(farline_snapshot_of(client, graph, &snapshot));
        OK(farline_read_at(client, &snapshot, draw_set(), size, &found));
    } else if (!strcmp(feature, "update")) {
        OK(farline_update_clear(update));
        for (size_t index = 0; index < size; index++) OK(farline_update_add(update, draw(shape.record_count), total, &one, 8));
        OK(farline_update(client, update, &outcome));
    } else if (!strcmp(feature, "update_each")) {
        OK(farline_updates_add(updates, draw_ids(size), size, weight, &one, 8));
        OK(farline_updates_add(updates, draw_ids(size), size, total, &minus_one, 8));
        update_each();
    } else if (!strcmp(feature, "varying")) {
        size_t count = 0;
        for (size_t row = 0; row < size; row++) count += lengths[row] = 1 + draw(LENGTH_MAX);
        OK(farline_updates_add(updates, draw_ids(size), size, weight, &one, 8));
        OK(farline_updates_add(updates, draw_ids(count), count, total, &one, 8));
        OK(farline_updates_with_lengths(updates, lengths, size));
        update_each();
    } else if (!strcmp(feature, "transact")) {
        OK(farline_transact(client, increment, draw_set(), &outcome));
    } else if (!strcmp(feature, "moves")) {
        return moves();
    } else if (!strcmp(feature, "load")) {
        OK(farline_load(client, graph, 0, records, size * shape.record_bytes));
    } else if (!strcmp(feature, "export")) {
        OK(farline_export(client, graph, discard, NULL));
    } else {
        fprintf(stderr, "there is no feature %s\n", feature);
        exit(1);
    }
    farline_records_free(found);
    return size;
}

static double seconds_on(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void *filled(size_t bytes) {
    void *memory = malloc(bytes);
    if (!memory) abort();
    return memset(memory, 1, bytes);
}

int main(int count, char **arguments) {
    if (count != 4) return fputs("table.py runs this\n", stderr), 1;
    size = strtoull(arguments[2], NULL, 10);
    OK(farline_from_environment(&client));
    OK(farline_open_table(client, "graph", &graph));
    OK(farline_table_describe(graph, &shape));
    OK(farline_table_field(graph, "label", FARLINE_U64, &label));
    OK(farline_table_field(graph, "weight", FARLINE_I64, &weight));
    OK(farline_table_field(graph, "total", FARLINE_I64, &total));
    update = farline_update_new(), updates = farline_updates_new();
    ids = filled(8 * LENGTH_MAX * size), old = filled(8 * size), amounts = filled(8 * size);
    lengths = filled(size * sizeof *lengths), set = filled(size * sizeof *set), rows = filled(size * sizeof *rows);
    records = filled((strcmp(arguments[1], "read_each") ? 1 : SET) * size * shape.record_bytes);

    call(arguments[1]);
    size_t items = 0;
    const double started = seconds_on(CLOCK_MONOTONIC), cpu_before = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    for (const double end = started + atof(arguments[3]); seconds_on(CLOCK_MONOTONIC) < end;) items += call(arguments[1]);
    printf("%zu %f %f\n", items, seconds_on(CLOCK_MONOTONIC) - started, seconds_on(CLOCK_PROCESS_CPUTIME_ID) - cpu_before);
    farline_client_free(client);
}
