// Times one feature through C, for table.py. It does the work of worker.rs, and takes and prints the same.

#include <farline.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define EXPECT(it) ((it) ? (void)0 : (fprintf(stderr, "expected %s: %s\n", #it, farline_last_error()), exit(1)))
#define OK(call) EXPECT((call) == FARLINE_OK)
#define IS(name) (!strcmp(feature, name))

enum { SET = 7, LENGTH_MAX = 15, MEMBERS = 4, TASKS = 10000 };
enum { ID, LABEL, WEIGHT, TOTAL, COUNT, LOW, HIGH, WORDS = 12 };
typedef uint64_t Record[WORDS];

static const uint64_t one = 1, limit = 40;
static FarlineClient *client;
static FarlineTable *graph;
static FarlineDescription shape;
static const FarlineField *fields[HIGH + 1];
static FarlineFields *only_id, *all_fields;
static FarlineUpdate *update;
static FarlineUpdates *updates;
static FarlineGroup *group;
static FarlineView view;
static size_t size, drawn, pool_bytes, *lengths;
static uint64_t *pool, *numbers, *amounts;
static FarlineRecordId *set;
static FarlineCompletion *rows;
static Record *records;

static uint64_t *draw(size_t count) {
    drawn += count;
    return pool + (drawn - count) % (pool_bytes / 16);
}

static FarlineRecordId *set_of(const uint64_t *ids) {
    for (size_t index = 0; index < size; index++) set[index] = (FarlineRecordId){graph, ids[index]};
    return set;
}

static uint64_t get(const FarlineRecords *found, size_t index, int field) {
    uint64_t value;
    OK(farline_records_get(found, index, fields[field], &value, 8));
    return value;
}

static void check_and_free(FarlineRecords *found, const uint64_t *ids, size_t count) {
    for (size_t index = 0; index < count; index++) EXPECT(get(found, index, ID) == ids[index]);
    farline_records_free(found);
}

static FarlineUpdate *additions(const uint64_t *ids) {
    OK(farline_update_clear(update));
    for (size_t index = 0; index < size; index++) OK(farline_update_add(update, ids[index], fields[TOTAL], &one, 8));
    return update;
}

static size_t count_committed(size_t count) {
    size_t committed = 0;
    for (size_t row = 0; row < count; row++) OK(rows[row].error), committed += rows[row].outcome.committed;
    return committed;
}

static size_t update_each(void) {
    OK(farline_update_each(client, updates, rows, size));
    return count_committed(size);
}

static int32_t increment(void *ids, FarlineTransaction *transaction) {
    OK(farline_transaction_fetch(transaction, set_of(ids), size));
    for (size_t index = 0; index < size; index++) {
        uint64_t id;
        OK(farline_transaction_get(transaction, set[index].id, fields[ID], &id, 8));
        EXPECT(id == set[index].id);
        OK(farline_transaction_add(transaction, id, fields[WEIGHT], &one, 8));
    }
    return 0;
}

static int32_t check_piece(void *next, uint64_t first_id, const void *piece, size_t bytes) {
    (void)first_id;
    for (size_t at = 0; at < bytes; at += sizeof(Record), ++*(uint64_t *)next) EXPECT(!memcmp((const char *)piece + at, next, 8));
    return 0;
}

static size_t await_moves(void) {
    size_t committed = 0, left, count;
    for (OK(farline_in_flight(client, &left)); left > 0; left -= count) {
        OK(farline_poll(client, 1));
        OK(farline_next_completions(client, rows, size, &count));
        committed += count_committed(count);
    }
    return committed;
}

static size_t moves(const uint64_t *new) {
    const uint64_t *vertices = draw(SET * size);
    FarlineRecords *found;
    OK(farline_read(client, graph, vertices, SET * size, &found));
    for (size_t row = 0; row < size; row++) numbers[row] = get(found, row, LABEL), amounts[row] = get(found, row, WEIGHT);
    check_and_free(found, vertices, SET * size);
    const size_t earlier = await_moves();
    OK(farline_updates_require(updates, vertices, size, fields[LABEL], FARLINE_EQUAL, numbers, 8 * size));
    OK(farline_updates_set(updates, vertices, size, fields[LABEL], new, 8 * size));
    OK(farline_updates_add(updates, new, size, fields[TOTAL], amounts, 8 * size));
    for (size_t row = 0; row < size; row++) amounts[row] = -amounts[row];
    OK(farline_updates_add(updates, numbers, size, fields[TOTAL], amounts, 8 * size));
    OK(farline_submit_update_each(client, vertices, size, updates));
    return earlier;
}

static void fetch_add(void) {
    FarlineReceipt *receipt;
    OK(farline_updates_fetch_add(updates, memset(numbers, 0, 8 * size), size, fields[COUNT], &one, 8, &receipt));
    update_each();
    for (size_t row = 0; row < size; row++) {
        uint64_t value;
        bool committed;
        OK(farline_receipt_get(receipt, row, &value, 8, &committed));
        EXPECT(committed && (value -= drawn - size) < size && !numbers[value]++);
    }
    farline_receipt_free(receipt);
}

static void call_in_group(const char *feature, const uint64_t *ids) {
    FarlineApplied applied = {.now = true};
    if (IS("barrier")) {
        OK(farline_group_barrier(group, view.client));
    } else if (IS("all_reduce")) {
        OK(farline_group_all_reduce_u64(group, view.client, memcpy(numbers, ids, 8 * size), size, FARLINE_SUM));
        for (size_t index = 0; index < size; index++) EXPECT(numbers[index] == MEMBERS * ids[index]);
    } else if (IS("exchange")) {
        FarlineParcel parcels[MEMBERS];
        FarlineDelivery delivery;
        for (int to = 0; to < MEMBERS; to++) parcels[to] = (FarlineParcel){.partition = to, .bytes = ids, .length = 8 * size};
        OK(farline_group_exchange_step(group, view.client, parcels, MEMBERS, false, NULL, &delivery));
        EXPECT(delivery.count == MEMBERS && !delivery.has_more);
        for (const FarlineParcel *it = delivery.parcels; it < delivery.parcels + MEMBERS; it++)
            EXPECT(it->length == 8 * size && !memcmp(it->bytes, ids, it->length));
    } else if (IS("tasks")) {
        uint64_t task;
        OK(farline_group_claim_in(group, view.client, "tasks", "", 0, TASKS, &task));
        OK(farline_group_finish(group, view.client, "tasks", task, additions(ids), &applied));
    } else {
        EXPECT(IS("apply"));
        const size_t key[] = {getpid(), drawn};
        OK(farline_group_apply(group, view.client, key, sizeof key, additions(ids), &applied));
    }
    EXPECT(applied.now);
}

static size_t call(const char *feature) {
    uint64_t *ids = draw(size);
    FarlineRecords *found = NULL;
    FarlineOutcome outcome = {.committed = true};
    char *json = NULL;
    OK(farline_updates_clear(updates));
    if (IS("read")) {
        OK(farline_read(client, graph, ids, size, &found));
    } else if (IS("fields")) {
        OK(farline_read_fields(client, only_id, NULL, ids, size, &found));
    } else if (IS("range")) {
        for (size_t index = 0; index < size; index++) numbers[index] = *ids / 2 + index;
        ids = numbers;
        OK(farline_read_range(client, all_fields, NULL, *ids, *ids + size, &found));
    } else if (IS("read_each")) {
        const size_t count = SET * size;
        for (size_t row = 0; row < size; row++) lengths[row] = SET;
        OK(farline_read_each(client, graph, ids = draw(count), count, lengths, size, records, count * sizeof(Record)));
        for (size_t index = 0; index < count; index++) EXPECT(records[index][ID] == ids[index]);
    } else if (IS("snapshot")) {
        FarlineSnapshot snapshot;
        OK(farline_snapshot_of(client, graph, &snapshot));
        OK(farline_read_at(client, &snapshot, set_of(ids), size, &found));
    } else if (IS("update")) {
        OK(farline_update(client, additions(ids), &outcome));
    } else if (IS("update_each") || IS("varying")) {
        size_t count = size;
        for (size_t row = 0, end = IS("varying") * size; row < end; row++) count += (lengths[row] = 1 + ids[row] % LENGTH_MAX) - 1;
        OK(farline_updates_add(updates, ids, size, fields[WEIGHT], &one, 8));
        OK(farline_updates_add(updates, draw(count), count, fields[TOTAL], &one, 8));
        if (IS("varying")) OK(farline_updates_with_lengths(updates, lengths, size));
        EXPECT(update_each() == size);
    } else if (IS("bounded")) {
        OK(farline_updates_require(updates, ids, size, fields[COUNT], FARLINE_LESS, &limit, 8));
        OK(farline_updates_add(updates, ids, size, fields[COUNT], &one, 8));
        update_each();
    } else if (IS("min_max")) {
        const uint64_t *values = draw(size);
        OK(farline_updates_min(updates, ids, size, fields[LOW], values, 8 * size));
        OK(farline_updates_max(updates, ids, size, fields[HIGH], values, 8 * size));
        EXPECT(update_each() == size);
    } else if (IS("fetch_add")) {
        fetch_add();
    } else if (IS("transact")) {
        OK(farline_transact(client, increment, ids, &outcome));
    } else if (IS("moves")) {
        return moves(ids);
    } else if (IS("load")) {
        OK(farline_load(client, graph, 0, records, size * sizeof(Record)));
    } else if (IS("export")) {
        uint64_t next = 0;
        OK(farline_export(client, graph, check_piece, &next));
        EXPECT(next == size);
    } else if (IS("grow")) {
        OK(farline_grow_table(client, graph, shape.record_count + drawn));
    } else if (IS("checkpoint")) {
        OK(farline_checkpoint(client, NULL, NULL, &json));
    } else if (IS("restore")) {
        OK(farline_restore(getenv("FARLINE_CLUSTER"), &(FarlineRestore){.checkpoint = getenv("CHECKPOINT"), .force = true}, NULL, NULL, &json));
    } else {
        call_in_group(feature, ids);
    }
    EXPECT(outcome.committed);
    if (found) check_and_free(found, ids, size);
    farline_json_free(json);
    return size;
}

static double seconds_on(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void *room(size_t bytes) {
    void *memory = malloc(bytes);
    EXPECT(memory);
    return memory;
}

static void *contents(const char *name, size_t *bytes) {
    FILE *file = fopen(name, "rb");
    EXPECT(file && !fseek(file, 0, SEEK_END));
    void *memory = room(*bytes = ftell(file));
    rewind(file);
    EXPECT(fread(memory, *bytes, 1, file) && !fclose(file));
    return memory;
}

int main(int count, char **arguments) {
    if (count != 7 || chdir(arguments[1])) return fputs("table.py runs this\n", stderr), 1;
    const char *feature = arguments[2], *names[] = {"id", "label", "weight", "total", "count", "low", "high"};
    size = strtoull(arguments[3], NULL, 10);
    OK(farline_from_environment(&client));
    OK(farline_open_table(client, "graph", &graph));
    OK(farline_table_describe(graph, &shape));
    for (int field = ID; field <= HIGH; field++) OK(farline_table_field(graph, names[field], FARLINE_U64, &fields[field]));
    OK(farline_table_select(graph, names, 1, &only_id));
    OK(farline_table_select_all(graph, &all_fields));
    update = farline_update_new(), updates = farline_updates_new();
    pool = contents("ids", &pool_bytes), numbers = room(8 * size), amounts = room(8 * size);
    lengths = room(size * sizeof *lengths), set = room(size * sizeof *set), rows = room(size * sizeof *rows);
    records = IS("load") ? contents("records", &(size_t){0}) : room(SET * size * sizeof(Record));
    if (!strcmp(arguments[6], "group")) {
        FarlinePlan plan = farline_default_plan(MEMBERS);
        plan.min_members = MEMBERS;
        OK(farline_group_open(client, "timed", feature, strlen(feature), &plan, NULL, &group));
        OK(farline_group_join(group, client, &view));
    }

    call(feature);
    size_t items = 0;
    const double started = seconds_on(CLOCK_MONOTONIC), cpu_before = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    const double end = started + atof(arguments[4]);
    for (int calls = atoi(arguments[5]); calls > 0 || seconds_on(CLOCK_MONOTONIC) < end; calls--) items += call(feature);
    printf("%zu %f %f %zu\n", items, seconds_on(CLOCK_MONOTONIC) - started, seconds_on(CLOCK_PROCESS_CPUTIME_ID) - cpu_before, drawn);
    await_moves();
    if (group) OK(farline_group_close(group, view.client));
    farline_group_free(group);
    farline_client_free(client);
}
