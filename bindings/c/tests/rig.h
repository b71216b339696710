// What the tests share: checks, and a table of accounts on the cluster in FARLINE_CLUSTER.

#include <farline.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) ((condition) ? (void)0 : fail(__FILE__, __LINE__, #condition))
#define OK(call) EXPECT((call) == FARLINE_OK)
#define FAILS(call, error, words) EXPECT((call) == (error) && strstr(farline_last_error(), words))
#define INVALID(call, words) FAILS(call, FARLINE_INVALID, words)
// A number as the two arguments that pass it.
#define I64(number) &(int64_t){number}, sizeof(int64_t)

enum { ACCOUNTS = 100, OPENING_BALANCE = 50 };

typedef struct {
    int64_t balance;
    char owner[3];
    float rate;
    int64_t visits;
} Account;

typedef struct {
    FarlineClient *client;
    FarlineTable *table;
    const FarlineField *balance, *owner, *rate, *visits;
} Bank;

extern const FarlineFieldSpec bank_schema[4];

_Noreturn void fail(const char *file, int line, const char *condition);
// Builds an update that moves money if there is enough, and counts a visit to the target.
void transfer(const Bank *bank, FarlineUpdate *update, uint64_t from, uint64_t to, int64_t amount);
void export_accounts(const Bank *bank, Account accounts[ACCOUNTS]);
FarlineCompletion await_completion(FarlineClient *client);

void test_abilities(Bank *bank);
void test_bad_input(Bank *bank);
void test_columns(Bank *bank);
void test_counters(Bank *bank);
void test_faults(Bank *bank);
void test_fence(Bank *bank);
void test_fields(Bank *bank);
void test_group(Bank *bank);
void test_keyed(Bank *bank);
void test_loops(Bank *bank);
