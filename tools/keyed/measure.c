// Times each call of a keyed table from C, on small and large inputs, in the cluster that FARLINE_CLUSTER names.
//
//     cc -O2 -Ibindings/c/include tools/keyed/measure.c target/release/libfarline_c.a -lm -o measure

#include <farline.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define OK(call) ((call) == FARLINE_OK ? (void)0 : (fprintf(stderr, "%s\n", farline_last_error()), exit(1)))

enum { BATCH = 16384, FILLING_CALLS = 64 };
enum { MISS, INSERT, FIND, KEYS, COUNT, DELETE, CALLS };

static const char *const names[CALLS] = {"miss", "insert", "find", "keys", "count", "delete"};
static FarlineClient *client;
static FarlineKeyedTable *table;
static uint64_t keys[BATCH], ids[BATCH], next_key;

static void draw(size_t size) {
    for (size_t index = 0; index < size; index++) keys[index] = next_key++ * 0x9E3779B97F4A7C15u;
}

static double seconds(int call, size_t size) {
    struct timespec start, end;
    uint64_t count;
    clock_gettime(CLOCK_MONOTONIC, &start);
    if (call == MISS || call == FIND) OK(farline_keyed_find(client, table, keys, 8, size, ids));
    if (call == INSERT) OK(farline_keyed_insert(client, table, keys, 8, size, NULL, 0, ids, NULL));
    if (call == KEYS) OK(farline_keyed_keys(client, table, ids, size, keys, 8));
    if (call == COUNT) OK(farline_keyed_count(client, table, &count));
    if (call == DELETE) OK(farline_keyed_delete(client, table, keys, 8, size, ids));
    clock_gettime(CLOCK_MONOTONIC, &end);
    return (double)(end.tv_sec - start.tv_sec) + (double)(end.tv_nsec - start.tv_nsec) / 1e9;
}

static void measure(size_t size, int repeats) {
    double sums[CALLS] = {0};
    for (int repeat = 0; repeat < repeats; repeat++) {
        draw(size);
        for (int call = 0; call < CALLS; call++) sums[call] += seconds(call, size);
    }
    for (int call = 0; call < CALLS; call++) {
        printf("%s of %zu: %.0f us on average\n", names[call], size, sums[call] / repeats * 1e6);
    }
}

int main(void) {
    const FarlineFieldSpec label = {.name = "label", .kind = FARLINE_U64};
    FarlineTable *records;
    OK(farline_connect(getenv("FARLINE_CLUSTER"), &client));
    OK(farline_keyed_create(client, "measured", FARLINE_U64, 8, &label, 1, false, &table));
    for (int call = 0; call < FILLING_CALLS; call++) {
        draw(BATCH);
        seconds(INSERT, BATCH);
    }
    measure(BATCH, 20);
    measure(1, 300);
    OK(farline_keyed_records(table, &records));
    OK(farline_drop_table(client, records));
    return 0;
}
