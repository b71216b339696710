#!/usr/bin/env python3
"""Checks the rows of promises.md that the scenarios leave out, on real processes. See README.md.

    rows.py              every check of a B or D row
    rows.py D38 D47      those of these rows

Exit status: 0 if every promise that was checked held, 1 if one was broken, 2 if a check could not run."""
import os, sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "lab"))
import namespaces

namespaces.enter()
import contextlib, json, operator, random, re, shutil, signal, socket, struct, subprocess as sp, tempfile, threading, traceback, urllib.request
from time import monotonic as now, sleep

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "checks/known"))
import farline, numpy as np
from farline import Update
from lab import FARLINE, CannotRun, Lab, wait_for

PAIR, CHECKS = np.dtype([("a", "i8"), ("b", "i8")]), []
SMALL = "--memory", "1GiB", "--agent-threads", "1"
OTHER_BUILD, C_LIBRARY = (os.environ.get(name) and os.path.abspath(os.environ[name]) for name in ["FARLINE_OTHER", "FARLINE_C_LIBRARY"])


class Broken(Exception):
    """A promise did not hold."""


def check(rows):
    return lambda body: CHECKS.append((rows, body)) or body


def expect(held, *what):
    if not held:
        raise Broken(" ".join(map(str, what)))


def raises(kind, call, *arguments):
    try:
        result = call(*arguments)
    except kind as error:
        return error
    raise Broken(f"{kind.__name__} was due, but the call gave {str(result)[:200]}")


def command(*arguments, program=FARLINE, **variables):
    done = sp.run([program, *map(str, arguments)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=90, env=os.environ | variables)
    return done.returncode, done.stdout.strip()


@contextlib.contextmanager
def cluster(count=3, records=1000, **options):
    """Gives the lab, a client, and a table `t` in which record N has a = N."""
    with Lab(count, *SMALL, **options) as lab, farline.Client(lab.cluster) as client:
        table = client.create_table("t", PAIR, records)
        client.load(table, 0, numbered(records))
        yield lab, client, table


def numbered(count):
    records = np.zeros(count, PAIR)
    records["a"] = np.arange(count)
    return records


def whole(lab):
    def is_whole():
        status = lab.status()
        return sum(node["state"] == "active" and node["shards"] > 0 for node in status["nodes"]) == len(status["nodes"]) == len(lab.nodes) and not status["short_shards"] and not status["rebuilding"]
    wait_for("the cluster is whole", is_whole, 60)


@contextlib.contextmanager
def workers(lab, count, step):
    """Threads with a client each repeat `step(client, table, number)`. Gives the list of the steps' durations."""
    over, waits, errors = threading.Event(), [], []

    def work(number):
        try:
            with farline.Client(lab.cluster, resend_after_pause=True) as client:
                table = client.open_table("t")
                while not over.is_set():
                    began = now()
                    step(client, table, number), waits.append(now() - began), sleep(0.005)
        except Exception as error:
            errors.append(error)
    threads = [threading.Thread(target=work, args=[number]) for number in range(count)]
    [thread.start() for thread in threads]
    try:
        yield waits
    finally:
        over.set(), [thread.join() for thread in threads]
    expect(not errors, errors[:3])


def add_some(client, table, _):
    client.update_each(Update().add(np.random.randint(0, table.record_count, 100), table.field("b"), 1))


def first_b(lab):
    return json.loads(lab.must("get", "t", 0, "--json"))[0]["fields"]["b"]


def health(lab, number):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{lab.ports[number][2]}/health", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code


def last_in(folder):
    return "--checkpoint=" + max(mark.parent.name for mark in Path(folder).glob("**/checkpoint-*/confirmed")).removeprefix("checkpoint-")


def power_cut(lab, survivors):
    [victim.wait() for victim in lab.kill(*lab.nodes)]
    [lab.start(number) for number in survivors], sleep(1.5)


# Failures.

@check("D21")
def shared_machines():
    for dead in [(0, 1), (2, 4)]:
        with cluster(10, 50_000, machines={number: number // 2 for number in range(10)}) as (lab, client, table):
            expect(all(len({holder // 2 for holder in holders}) == 3 for holders in lab.map().holders), "two copies are on one machine")
            lab.kill(*(number for number in range(10) if number // 2 in dead))
            expect((client.export(table) == numbered(50_000)).all() and client.update(Update().add(0, table.field("b"), 1)), "records were lost")
    return "ten nodes on five machines outlived two of those, twice"


@check("D51 D72 D74")
def calm_and_relapse():
    with cluster(5, 100_000) as (lab, _, _), workers(lab, 1, add_some):
        sleep(2)
        if lab.map().epoch != 1:
            raise CannotRun("the cluster was not calm")
        expect(not any(lab.metric(number, "log_bytes") for number in lab.nodes), "a calm cluster keeps a log")
        expect(all(health(lab, number) == 200 for number in lab.nodes), "a calm node is not healthy")
        victim = lab.map().members[2]
        for _ in range(2):
            lab.pause(victim), wait_for("it trails", lambda: victim in lab.map().trailing)
            began = now()
            sleep(0.5), lab.resume(victim), sleep(0.3)
            answer = health(lab, victim)
            wait_for("it is back", lambda: lab.map().is_calm)
        trailed = now() - began
        expect(trailed > 6.9 and answer == 503, f"it trailed for {trailed:.1f} s, and its health was {answer}")
        lab.pause(0, 1, 2), sleep(3)
        answers = health(lab, 3), health(lab, 4)
        lab.resume(0, 1, 2), expect(answers == (503, 503), "with three nodes paused, health was", answers)
    return f"a calm cluster kept no log, a member trailed for {trailed:.1f} s after a relapse, and /health was right"


@check("D72")
def copy_goes_on():
    with cluster(5, 2_000_000, proxied=True) as (lab, _, _):
        lab.network.limit({5: 12e6})
        lab.start(5), wait_for("the copy is half done", lambda: lab.metric(5, "bytes_copied_total") > 24e6 if "opened" in lab.log(5) else 0, 40)
        before = lab.map()
        victim = next(number for number in before.members[1:] if number != 5)
        lab.pause(victim), wait_for("it trails", lambda: victim in lab.map().trailing), lab.resume(victim), whole(lab)
        copied, held = lab.metric(5, "bytes_copied_total"), lab.metric(5, "table_bytes")
        expect(copied < 1.25 * held, f"{copied:.0f} bytes were copied for {held:.0f}")
        return f"a new node copied {copied / held:.2f} times what it holds, through {lab.map().epoch - before.epoch} changes of map"


@check("D79")
def far_member():
    with cluster(5, 100_000, proxied=True) as (lab, _, _), workers(lab, 1, add_some):
        victim, causes = lab.map().members[2], set()
        lab.network.delay(lambda caller, callee: 0.2 * (victim in (caller, callee)))
        began = now()
        while "Behind" not in causes and now() < began + 15:
            causes.add(lab.map().trailing.get(victim)), sleep(0.01)
        expect("Behind" in causes, "after 15 s its causes had been", causes)
        return f"a member that was 0.4 s away was being replaced as `behind` after {now() - began:.1f} s"


@check("D96")
def full_log():
    """The survivors have no room for the lost node's shards. Those are changed until a spare's log is full."""
    with Lab(5, "--memory", "52MiB", "--log", "1MiB", "--agent-threads", "1") as lab, farline.Client(lab.cluster, timeout_seconds=6) as client:
        table, before = client.create_table("t", PAIR, 1_280_000), lab.map()
        rows, victim = 1_280_000 // len(before.holders), before.members[-1]
        lab.kill(victim), sleep(8)
        ids = lambda shard, first, count: [before.id_in(shard, row) for row in range(first, first + count)]
        short = [shard for shard, holders in enumerate(before.holders) if victim in holders]
        add = lambda ids: client.update(Update().add(ids, table.field("b"), 1))
        try:
            [add(ids(shard, first, 500)) for shard in short for first in range(0, rows - 499, 500)]
            raise CannotRun("no log became full")
        except (farline.TimedOutError, farline.UnknownError):
            pass
        began = now()
        try:
            [add(ids(shard, 0, 10)) for shard, holders in enumerate(before.holders) if victim not in holders]
        except farline.Error as error:
            raise Broken(f"an update of a shard with three replicas ended with: {error}")
        took, answers = now() - began, [health(lab, number) for number in lab.nodes]
        expect(took < 5 and 503 in answers, f"the other shards' updates took {took:.1f} s, and health was", answers)
    return f"beside a full log, the updates of all the shards with three replicas took {took:.2f} s, and /health was {answers}"


def fill_logs(lab, client, table, before, victim, but=lambda shard: False):
    """Kills a node whose shards find no room, and changes those until an update waits."""
    lab.kill(victim), sleep(8)
    rows, short = table.record_count // len(before.holders), [shard for shard, holders in enumerate(before.holders) if victim in holders and not but(shard)]
    try:
        for first in range(0, rows - 99, 100):
            [client.update(Update().add([before.id_in(shard, first + row) for row in range(100)], table.field("b"), 1)) for shard in short]
    except (farline.TimedOutError, farline.UnknownError):
        return
    raise CannotRun("no log became full")


@check("D96 D108")
def parked_updates():
    """Beside a full log, a Python client has more updates parked than its window holds, and members are set aside in turn."""
    with Lab(5, "--memory", "52MiB", "--log", "4MiB", "--agent-threads", "1") as lab, farline.Client(lab.cluster, timeout_seconds=6) as client:
        table, before = client.create_table("t", PAIR, 1_280_000), lab.map()
        fill_logs(lab, client, table, before, victim := before.members[-1])
        longest = lambda: max(lab.metric(number, "log_bytes") for number in lab.nodes) / 2**22
        ids = lambda is_short, rows: [before.id_in(shard, row) for row in range(rows) for shard, holders in enumerate(before.holders) if (victim in holders) == is_short]
        first = longest()
        client.set_timeout(30)
        parked, others = client.submit_update_each(Update().add(ids(True, 1000), table.field("b"), 1)), ids(False, 20)
        began = now()
        client.update_each(Update().add(others, table.field("a"), 1))
        expect((took := now() - began) < 5 and (client.read(table, others)["a"] == 1).all(), f"an array of updates to other shards took {took:.1f} s, or is wrong")
        most, pending = longest(), [parked]

        def keep_sending(seconds):
            for _ in range(20 * seconds):
                pending.append(client.submit_update_each(Update().add(np.random.randint(0, table.record_count, 500), table.field("b"), 1)))
                client.poll(0.05)
        for number in list(lab.nodes):
            lab.pause(number), keep_sending(1), lab.resume(number), keep_sending(1)
            most = max(most, longest())
        expect(first <= 1.25 and most <= 2.25, f"a log had {first:.2f} times its budget, and later {most:.2f} times")
    return f"beside parked updates, an array to other shards took {took:.2f} s, and the longest log had {first:.2f} times its budget, and later {most:.2f} times"


@check("D68")
def crowd():
    with cluster(5) as (lab, client, table), workers(lab, 100, lambda client, table, _: client.snapshot_of(table)):
        sleep(3), lab.kill(*lab.map().members[:2])
        began = now()
        client.update(Update().add(0, table.field("b"), 1))
        expect((wait := now() - began) < 5, f"an update waited {wait:.1f} s")
    return f"beside 100 clients that kept taking snapshots, two crashes cost {wait:.1f} s"


@check("D65")
def second_first_start():
    lab = Lab(5, *SMALL)
    try:
        os.mkdir(lab.cluster, 0o700), lab.must("secret")
        for started in [3, 4, 2]:
            [lab.start(number) for number in range(started)], sleep(1), [victim.wait() for victim in lab.kill(*lab.nodes)]
        [lab.start(number) for number in range(2, 7)]
        expect(*(lambda status, text: (status == 0, text))(*lab.run("table", "create", "t", "--records", 1, "a:u8")))
    finally:
        lab.__exit__()
    return "it served at the fourth try, with some founders at new addresses"


# The client.

@check("D38")
def model_of_every_type():
    types = "u1 u2 u4 u8 i1 i2 i4 i8 f4 f8".split()
    record = np.dtype([(kind + name, name) for kind in "pc" for name in types], align=True)
    tests = {"==": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}

    def value(kind):
        if kind.kind == "f":
            return kind.type(random.randint(-99, 99) / 4)
        ends = np.iinfo(kind)
        return kind.type(random.choice([ends.min, ends.max, 0, 1, random.randint(ends.min, ends.max)]))
    with cluster() as (_, client, _), np.errstate(all="ignore"):
        table, model = client.create_table("all", record, 3, counters=["c" + name for name in types]), np.zeros(3, record)
        for _ in range(2000):
            update, after, holds = Update(), model.copy(), True
            for _ in range(random.randint(1, 9)):
                id, name, draw = random.randrange(3), random.choice(record.names), random.random()
                field, given = table.field(name), value(record[name])
                if draw < 0.2 and name[0] == "p":
                    test, given = random.choice(list(tests)), random.choice([given, model[name][id]])
                    update.require(id, field, test, given)
                    holds &= bool(tests[test](model[name][id], given))
                elif draw < 0.5:
                    update.set(id, field, given)
                    after[name][id] = given
                else:
                    update.add(id, field, given)
                    after[name][id] += given
            expect(bool(client.update(update)) == holds, "an update had the wrong outcome")
            model = after if holds else model
            expect((client.read(table, range(3)) == model).all(), "the records differ from the model")
    return "2,000 random updates of every numeric type agreed with a model"


@check("D39")
def bad_files():
    with cluster() as (lab, client, table):
        rows = "a,b\n" + "7,7\n" * 999
        files = {f"{index}.csv": (rows + end).encode() for index, end in enumerate(["", "7,7\n7,7\n", "7\n", "7,7,7\n", "7,1.5\n", "7,x\n", "7,\n", "\n7,7\n", f"7,{2**63}\n"])}
        for index, kinds in enumerate([("i8", "u8"), ("i8", "i4"), ("i8", "f8")]):
            np.save(f"{index}.npy", np.ones(1000, list(zip("ab", kinds))))
        for kind in ["npy", "parquet"]:
            lab.must("export", "t", f"good.{kind}")
            good = Path(f"good.{kind}").read_bytes()
            files |= {f"cut{length}.{kind}": good[:length] for length in [0, 20, len(good) // 2, len(good) - 1]}
        client.load(table, 0, before := np.full(1000, 5, PAIR))
        for name in (names := [*files, "0.npy", "1.npy", "2.npy"]):
            name in files and Path(name).write_bytes(files[name])
            status, text = lab.run("load", "t", name)
            expect(status == 1 and (client.export(table) == before).all(), name, status, text)
    return f"{len(names)} damaged or mistyped files were refused, and changed nothing"


@check("D36 D39")
def files_cut_short():
    with cluster(5, 2_000_000) as (lab, client, table):
        export, statuses = lab.spawn("export", "t", "t.csv"), []
        wait_for("the export has begun", lambda: any(path.stat().st_size for path in Path().iterdir()))
        export.kill(), expect(export.wait() < 0 and not Path("t.csv").exists(), "half an export has the file's name")
        for mark, fault in [(1, lambda: load.terminate()), (2, lambda: lab.kill(*lab.map().members[:2]))]:
            np.save("t.npy", np.full(2_000_000, -mark, PAIR))
            load = lab.spawn("load", "t", "t.npy")
            wait_for("the load has begun", lambda: client.read(table, [0])["a"][0] == -mark), fault()
            text, found = load.communicate()[0], client.export(table)
            expect(((found["a"] == -mark) == (found["b"] == -mark)).all(), "a record is half loaded")
            expect((found["a"] == -mark).all() if load.returncode == 0 else load.returncode == 4 and text, load.returncode, text)
            statuses.append(load.returncode)
    return f"a killed export left no file of its name, and loads that met a signal or two crashes had the right status: {statuses}"


@check("D84 D100")
def load_disturbed():
    count = 4_000_000
    with cluster(3, count) as (lab, client, table):
        def begin(mark):
            np.save("t.npy", np.full(count, mark, PAIR))
            load = lab.spawn("load", "t", "t.npy")
            wait_for("the load has begun", lambda: client.read(table, [0])["a"][0] == mark, 60), load.send_signal(signal.SIGSTOP)
            return load
        load = begin(-1)
        sleep(2)
        at_two = client.export(table)
        sleep(1), load.send_signal(signal.SIGCONT)
        text, loaded = load.communicate()[0], (at_two["a"] == -1).sum()
        if loaded == count:
            raise CannotRun("the load had ended before it was stopped")
        expect(load.returncode == 4 and (client.export(table) == at_two).all(), "after a pause:", load.returncode, text)
        load = begin(-2)
        with open("t.npy", "r+b") as file:
            file.seek(-16, 2), file.write(bytes(16))
        load.send_signal(signal.SIGCONT)
        text, last = load.communicate()[0], client.read(table, [count - 1])["a"][0]
        expect(load.returncode == 4 and "changed" in text and last == count - 1, "with a file that changed:", load.returncode, text, last)
    return f"a load that was stopped for 3 s after {loaded} records loaded none later, and one whose file changed stopped there, both with status 4"


HIDDEN_PAUSE = """
import ctypes, os, sys, time, farline
libc, TIME = ctypes.CDLL(None), 0x80
client = farline.Client(sys.argv[1])
b = client.open_table("t").field("b")
client.update(farline.Update().add(1, b, 1))
print("ready", flush=True), sys.stdin.readline()
assert libc.unshare(TIME) == 0
os.write(os.open("/proc/self/timens_offsets", os.O_WRONLY), b"monotonic -3 0\\nboottime -3 0\\n")
behind, began = os.open("/proc/self/ns/time_for_children", os.O_RDONLY), time.monotonic()
pending = client.submit_update_each(farline.Update().add([0], b, 1))
print("stopped", flush=True), time.sleep(3)
assert libc.setns(behind, TIME) == 0 and time.monotonic() - began < 0.1
try:
    pending.result(), print("committed")
except farline.Error as error:
    print(type(error.__cause__ or error).__name__)
"""


ONE_THREAD_ONLY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    static int started;
    int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return started++ ? EAGAIN : create(thread, attributes, body, argument);
}
"""


def pause_unseen(lab, before, during):
    """The writer sleeps for 3 s, and then enters a time namespace whose clocks are 3 s behind. So none of its clocks shows the pause.

    Only a process of one thread may do that, so it can start none but the one that finds the nodes. Its sleep then stops all of it."""
    library = f"{lab.cluster}/one-thread.so"
    sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=ONE_THREAD_ONLY, text=True, check=True)
    writer = sp.Popen([sys.executable, "-c", HIDDEN_PAUSE, lab.cluster], stdin=sp.PIPE, stdout=sp.PIPE, text=True, env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "LD_PRELOAD": library})
    writer.stdout.readline(), before(), print(file=writer.stdin, flush=True)
    writer.stdout.readline(), during(), sleep(2)
    early, answer = first_b(lab), writer.communicate()[0].strip()
    if writer.returncode or early:
        raise CannotRun("the pause could not be hidden, or the update came before it")
    sleep(1), expect(answer == "PausedError" and not first_b(lab), "after a hidden pause of 3 s, the update ended as", answer)


@check("D83")
def hidden_pause():
    for crashes in [0, 2]:
        with cluster(5) as (lab, _, _):
            pause_unseen(lab, lambda: None, lambda: lab.kill(*lab.map().members[:crashes]))
    return "after a pause of 3 s that none of the writer's clocks showed, its update ended as `Paused`, also with two crashes in the pause"


@check("D40")
def limits():
    with cluster(3, 140_000) as (_, client, table):
        wide = client.create_table("wide", np.dtype([("x", "V4096")]), 4)
        raises(farline.InvalidError, client.create_table, "wider", np.dtype([("x", "V4097")]), 4)
        expect(client.update(Update().add(np.arange(131_072), table.field("b"), 1)), "the largest update was refused")
        raises(farline.InvalidError, lambda: client.update(Update().add(np.arange(131_073), table.field("b"), 1)))
        expect(client.export(table)["b"].sum() == 131_072, "the sum is wrong")
        raises(farline.TooLargeError, client.create_table, "huge", PAIR, 10**9)
        raises(farline.InvalidError, client.read, wide, np.zeros(2**21 + 1, "u8"))
        [client.create_table(f"t{index}", PAIR, 1) for index in range(2, 1024)]
        raises(farline.TooLargeError, client.create_table, "last", PAIR, 1)
    return "the limits on a record, an update, a read, memory and the tables held"


@check("D41")
def exit_status():
    with cluster() as (lab, client, table):
        for due, line in [(0, "update t 0.a=1"), (3, "update t --if 0.a==5 0.a=2"), (2, "update --wrong"), (2, "nonsense"), (2, "get"), (1, "update none 0.a=1"),
                          (1, "update t 0.a=9 1000.a=9"), (1, "get t 1000"), (1, "table create t --records 1 a:u8"), (1, "load t none.csv"),
                          (1, "export t none/t.csv"), (1, "restore"), (1, "drain 127.0.0.1:1"), (1, "salvage --give-up 127.0.0.1:1"), (1, "get t 0 --cluster none")]:
            expect((answer := lab.run(*line.split()))[0] == due, line, answer)
        expect(client.read(table, [0])["a"][0] == 1, "a command that failed has changed a record")
        expect(lab.spawn("update", "t", "0.a=2", stdout=open("/dev/full", "w")).wait() == 0, "a full output changed the status")
        lab.pause(0), sleep(0.05)
        updates = [lab.spawn("update", "t", f"{id}.b=1") for id in range(4)]
        sleep(2), updates[0].terminate(), updates[1].terminate()
        statuses = [update.wait() for update in updates]
        lab.resume(0), whole(lab), sleep(1)
        for status, changed in zip(statuses, client.read(table, range(4))["b"]):
            expect(status == 4 or (status, changed) in [(0, 1), (1, 0)], f"status {status}, and the record is {changed}")
    return f"15 commands and one with a full output had the right status, and so had updates that met a signal or their deadline: {statuses}"


@check("D66")
def printed_values():
    record = np.dtype([("f", "f8"), ("u", "u8"), ("i", "i8"), ("g", "f4"), ("h", "i4")])
    with cluster() as (lab, client, _):
        given = np.frombuffer(os.urandom(2000 * 32), record).copy()
        for name in "fg":
            given[name][~np.isfinite(given[name])] = 1
        client.load(client.create_table("x", record, 2000), 0, given)
        as_json = [it["fields"] for it in json.loads(lab.must("get", "x", "0..2000", "--json"))]
        as_text = [dict(word.split("=") for word in line.split()[1:]) for line in lab.must("get", "x", "0..2000").splitlines()]
        for printed in as_json, as_text:
            expect([tuple(record[name].type(row[name]) for name in record.names) for row in printed] == [tuple(row) for row in given], "a value differs")
    return "2,000 random records were printed exactly, as text and as JSON"


@check("D69")
def drops():
    with cluster() as (lab, client, table):
        with workers(lab, 2, add_some) as waits:
            end, count = now() + 6, 0
            while now() < end:
                client.drop_table(gone := client.create_table("gone", PAIR, 10)), client.drop_table(gone)
                count += 1
        expect(max(waits) < 5 and client.export(table)["b"].sum() == 100 * len(waits), f"the longest wait was {max(waits):.1f} s, or the sum is wrong")
    return f"beside {count} tables that were dropped twice, writers waited at most {max(waits):.2f} s"


@check("D73")
def foreign_snapshot():
    with cluster() as (_, first, _), cluster() as (_, second, table):
        snapshot = first.snapshot()
        second.snapshot(), [add_some(second, table, 0) for _ in range(20)]
        error = raises(farline.Error, farline.Snapshot(second._client, snapshot._state()).read, table, [0])
    return f"it was refused: {error}"


@check("D80")
def table_after_snapshot():
    with cluster() as (_, client, _):
        snapshot = client.snapshot()
        raises(farline.SnapshotTooOldError, snapshot.read, client.create_table("later", PAIR, 10), [0])
    return "a table that was created after a snapshot could not be read at it"


@check("D81")
def exports_beside_snapshot():
    record, count = np.dtype([(f"x{index}", "u8") for index in range(12)]), 40_000
    with Lab(3, *SMALL, "--history", "32MiB") as lab, farline.Client(lab.cluster) as client:
        first = client.snapshot_of(table := client.create_table("t", record, count))
        for turn in range(1, 21):
            client.load(table, 0, np.full(count, turn, record)), expect((client.export(table)["x0"] == turn).all(), "an export is wrong")
        try:
            expect(not first.read(table, np.arange(count))["x0"].any(), "the snapshot's records are wrong")
        except farline.SnapshotTooOldError as error:
            raise Broken(error)
    return "a snapshot outlasted 20 exports, with every record changed before each"


@check("D82")
def transaction_deadline():
    with cluster() as (lab, client, table), farline.Client(lab.cluster) as rival:
        def loses(transaction):
            transaction.set(1, table.field("b"), transaction.get(0, table.field("a")) + 1)
            rival.update(Update().add(0, table.field("a"), 1))
        client.set_timeout(2)
        began = now()
        error = raises(farline.Error, client.transact, loses)
        expect(1.9 < (took := now() - began) < 3.5 and not rival.read(table, [1])["b"][0], f"it ended after {took:.1f} s, or has changed a record:", error)
    return f"a transaction that lost every try ended after {took:.1f} s, with a timeout of 2 s"


def crashes_and_pauses(lab):
    for ranks in [(0, 1), (2, 3)]:
        sleep(1), lab.pause(paused := lab.map().members[ranks[0]]), sleep(1.5), lab.resume(paused), whole(lab)
        lab.kill(*(dead := [lab.map().members[rank] for rank in ranks])), whole(lab), [lab.start(number) for number in dead], whole(lab)


@check("D43")
def python_record():
    """Each writer counts its updates in `b` of its own record, and moves amounts of `a`. Every read must add up, and have all that was acknowledged."""
    acknowledged = np.zeros(16, "i8")

    def step(client, table, number):
        a, b, (source, target) = table.field("a"), table.field("b"), random.sample(range(16), 2)
        due, found = acknowledged.copy(), client.read(table, range(16))
        expect(found["a"].sum() == 120 and (found["b"] >= due).all() and found["b"][number] == due[number], "a read was mixed or stale")
        if number % 2:
            client.transact(lambda it: (it.set([source, target], a, it.get([target, source], a)), it.add(number, b, 1)))
            acknowledged[number] += 1
        else:
            old = found["a"][source]
            acknowledged[number] += bool(client.update(Update().require(source, a, "==", old).set(source, a, old - 1).add(target, a, 1).add(number, b, 1)))
    with cluster(5, 16) as (lab, client, table):
        with workers(lab, 4, step) as waits:
            crashes_and_pauses(lab)
        expect((client.export(table)["b"] == acknowledged).all() and max(waits) < 5, f"the tallies differ, or a wait was long: {max(waits):.1f} s")
    return f"{acknowledged.sum()} updates through two pauses and four crashes were right, and the longest wait was {max(waits):.1f} s"


@check("D43")
def python_errors():
    with cluster() as (lab, client, table):
        b = table.field("b")
        for ids, values in [(0, 2**63), (0, 1.5), (1000, 1), (-1, 1), ([0, 1], [1, 2, 3]), ([0, 1], np.ma.array([1, 2], mask=[0, 1]))]:
            raises(farline.InvalidError, lambda: client.update(Update().set(5, b, 1).set(ids, b, values)))
        expect(not client.export(table)["b"].any(), "a bad value changed something")
        if not (child := os.fork()):
            try:
                client.read(table, [0])
            finally:
                os._exit(sys.exc_info()[0] is not farline.ForkedError)
        expect(os.waitpid(child, 0)[1] == 0, "a forked client did not raise")
        signal.signal(signal.SIGINT, signal.default_int_handler), lab.pause(0), threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
        began, cause = now(), raises(KeyboardInterrupt, client.update, Update().add(0, b, 1)).__cause__
        expect(now() - began < 2 and isinstance(cause, farline.Error), "Ctrl-C took long, or had no cause")
        lab.resume(0), whole(lab)
        happened = isinstance(cause, farline.UnknownError) and bool(client.outcome(cause.update))
        expect(client.read(table, [0])["b"][0] == happened, "the outcome was wrong after", repr(cause))
    return "bad values were refused, a forked client raised, and Ctrl-C ended a call and told the truth"


@check("D40 D44")
def c_record():
    if not C_LIBRARY:
        return None
    sp.run(["cc", "-g", ROOT / "checks/audit/src/bank.c", f"-I{ROOT}/bindings/c/include", C_LIBRARY, "-o", "bank"], check=True)
    os.symlink(C_LIBRARY, "libfarline.so." + (ROOT / "bindings/c/packaging/abi").read_text().strip())
    with cluster(5, 16) as (lab, client, table):
        start = lambda *line: sp.Popen(line, env=lab.environment | {"LD_LIBRARY_PATH": "."}, stdout=sp.PIPE, text=True)
        expect(start("./bank", "rules").wait() == 0, "a rule of the C client is broken")
        banks = [start(*["valgrind", "--quiet", "--error-exitcode=9"] * (number == 0), "./bank", str(number)) for number in range(3)]
        wait_for("all have begun", lambda: client.read(table, range(3))["b"].all(), 60), crashes_and_pauses(lab), [bank.terminate() for bank in banks]
        tallies = [bank.communicate()[0].strip() for bank in banks]
        expect(not any(bank.returncode for bank in banks) and tallies == list(map(str, client.read(table, range(3))["b"])), tallies)
    return f"the updates of three programs, one under valgrind, were right through two pauses and four crashes: {tallies}"


# Operations.

@check("D46")
def checkpoints_in_faults():
    with cluster(5, 1_000_000) as (lab, client, table):
        sp.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", full := f"{lab.folder}/full"], check=os.mkdir(full) is None)
        for mark, fault in enumerate([lab.pause, lab.kill], 1):
            client.update(Update().set(0, table.field("b"), mark))
            victim, before = lab.map().members[0], set(Path(lab.folder).glob("data-*/checkpoint-*"))
            checkpoint = lab.spawn("checkpoint")
            wait_for("it has begun", lambda: set(Path(lab.folder).glob("data-*/checkpoint-*")) - before), fault(victim)
            text = checkpoint.communicate()[0]
            expect(checkpoint.returncode == 0, text)
            lab.resume(victim) if victim in lab.nodes else lab.start(victim)
            whole(lab), lab.must("checkpoint")
        client.update(Update().set(0, table.field("b"), 3))
        sp.run(["mount", "--move", full, f"{lab.folder}/data-4"], check=True)
        status, text = lab.run("checkpoint")
        expect(status != 0, "with a full disk:", text)
        power_cut(lab, [0, 1, 2]), sp.run(["umount", f"{lab.folder}/data-4"], check=True), [shutil.rmtree(f"{lab.folder}/data-{number}") for number in (3, 4)]
        status, text = lab.run("restore", last_in(lab.folder), "--nodes", 3)
        expect(status == 0, text)
        with farline.Client(lab.cluster) as again:
            found = again.export(again.open_table("t"))
        expect((found["a"] == np.arange(1_000_000)).all() and found["b"][0] == 2, "the restored records are wrong:", found[0])
    return "checkpoints outlasted a pause and a crash of the sequencer, one failed on a full disk, and the last good one came back with two disks gone"


@check("D47")
def damaged_checkpoints():
    def damage(number):
        for path in filter(Path.is_file, Path(lab.folder).glob(f"data-{number}/checkpoint-*/**/*")):
            data, way = bytearray(path.read_bytes()), random.random()
            if data and way < 0.7:
                data[random.randrange(len(data))] ^= 1 << random.randrange(8)
            path.write_bytes(data if way < 0.7 else data[: len(data) // 2]) if way < 0.9 else path.unlink()

    def records():
        with farline.Client(lab.cluster) as client:
            return client.export(client.open_table("t"))
    for _ in range(3):
        with cluster(5, 100_000) as (lab, _, _):
            lab.must("checkpoint"), expect(lab.run("restore", last_in(lab.folder))[0] == 1, "a cluster that has tables was not refused")
            lab.pause(0, 1, 2), expect(lab.run("restore", last_in(lab.folder))[0] == 1, "a cluster that might recover was not refused"), lab.resume(0, 1, 2)
            power_cut(lab, range(5)), [damage(number) for number in random.sample(range(5), 2)]
            status, text = lab.run("restore", last_in(lab.folder))
            expect(status == 0 and (records() == numbered(100_000)).all(), "with two damaged disks:", text)
            lab.must("update", "t", "0.b=1"), [damage(number) for number in range(5)]
            status, text = lab.run("restore", last_in(lab.folder), "--force")
            expect(status == 1 and records()["b"][0] == 1, "with no good copy:", status, text)
    return "three times, it restored past two damaged disks, refused a cluster in use, and changed nothing with no good copy"


@check("D80 D97 D98")
def restore_refusals():
    with cluster(5) as (lab, client, table):
        lab.must("checkpoint"), lab.must("update", "t", "0.b=1")
        expect(lab.run("restore", last_in(lab.folder), "--confirm-ended")[0] == 1, "--confirm-ended gave up the tables of a cluster that serves")
        os.symlink("nowhere", "link")
        for path in ["link", "missing"]:
            expect((answer := lab.run("restore", last_in(lab.folder), "--force", "--from", os.path.abspath(path)))[0] == 1, path, answer)
        lab.kill(0, 1, 2), [lab.start(number) for number in range(3)], sleep(3)
        for more in [[], ["--confirm-ended"]]:
            expect((answer := lab.run("restore", last_in(lab.folder), *more))[0] == 1, "members that answer were given up:", more, answer)
    with cluster(5) as (lab, client, table):
        lab.must("checkpoint"), lab.must("update", "t", "0.b=1")
        snapshot = client.snapshot()
        expect(lab.run("restore", last_in(lab.folder), "--force", "--from", os.path.abspath("link"))[0] == 1 and first_b(lab) == 1, "a restore that failed has changed a record")
        lab.must("restore", last_in(lab.folder), "--force"), expect(first_b(lab) == 0, "the restored record is wrong")
        raises(farline.SnapshotTooOldError, snapshot.read, client.open_table("t"), [0])
    return "a restore gave up no member that answers and no table in use, and changed nothing with a path that leads nowhere; its table could not be read at an earlier snapshot"


@check("D99")
def whose_checkpoints():
    names = lambda: {path.name for path in Path(lab.folder).glob("data-*/checkpoint-*")}
    with cluster(5) as (lab, _, _):
        lab.must("checkpoint", "--keep", 1)
        first = names()
        power_cut(lab, range(5)), lab.must("restore", last_in(lab.folder)), lab.must("update", "t", "0.b=1"), lab.must("checkpoint", "--keep", 1)
        expect(len(second := names()) == 1 and second != first, "the checkpoint that was restored was not replaced:", second)
        [victim.wait() for victim in lab.kill(*lab.nodes)], shutil.rmtree(f"{lab.cluster}/register"), [lab.start(number) for number in range(5)]
        lab.must("table", "create", "other", "--records", 1, "a:u8"), lab.must("checkpoint", "--keep", 1), lab.must("checkpoint", "--keep", 1)
        expect(len(names()) == 2 and second < names(), "a cluster that was started afresh left these:", names())
        lab.must("restore", "--force", "--checkpoint", min(second).removeprefix("checkpoint-")), expect(first_b(lab) == 1, "the restored record is wrong")
    return "a checkpoint replaced the one that its cluster was restored from, and those of a cluster that was started afresh kept the earlier cluster's"


@check("D99 D104")
def forced_restore():
    """The disks have checkpoints of two unrelated clusters. Each is restored over the other, in a cluster that serves."""
    names = lambda: {path.name for path in Path(lab.folder).glob("data-*/checkpoint-*")}
    force = lambda name: lab.must("restore", "--force", "--checkpoint", name.removeprefix("checkpoint-"))

    def checkpoint(mark):
        before = names()
        lab.must("update", "t", f"0.b={mark}"), lab.must("checkpoint", "--keep", 1)
        return min(names() - before)
    with cluster(5) as (lab, _, _):
        first = checkpoint(1)
        [victim.wait() for victim in lab.kill(*lab.nodes)], shutil.rmtree(f"{lab.cluster}/register"), [lab.start(number) for number in range(5)]
        lab.must("table", "create", "t", "--records", 1, "b:i64")
        given_up = checkpoint(2)
        expect(given_up.removeprefix("checkpoint-") in (text := force(first)), "the restore did not name the other checkpoint:", text)
        third = checkpoint(3)
        expect(names() == {given_up, third}, "after a forced restore, a checkpoint left", names())
        force(given_up), expect(first_b(lab) == 2, "the record that had been given up is wrong")
        checkpoint(4)
        last = checkpoint(5)
        expect(names() == {third, last}, "after a second forced restore, checkpoints left", names())
        force(third), expect(first_b(lab) == 3, "the record that had been given up is wrong")
    return "after each of two forced restores, checkpoints replaced their ancestors, and what had been given up could still be restored"


@check("D103")
def restore_after_drains():
    with cluster(6, 20_000) as (lab, _, _):
        lab.must("checkpoint")
        gone, earlier = lab.map().holders[5], last_in(lab.folder)
        for number in gone:
            lab.must("drain", lab.address(number))
            expect(lab.nodes.pop(number).wait(30) == 0, "a drained node did not end well")
        power_cut(lab, list(lab.nodes))
        expect((answer := lab.run("restore", earlier, "--nodes", 3))[0] == 0, answer)
        with farline.Client(lab.cluster) as client:
            expect((client.export(client.open_table("t")) == numbered(20_000)).all(), "the restored records are wrong")
    return "after three drains the earlier checkpoint was restored from the other nodes' disks"


@check("D91")
def short_at_once():
    with cluster(5, 4_000_000) as (lab, _, _):
        for fault, mend in [(lab.pause, lab.resume), (lab.kill, lab.start), (lambda number: (lab.kill(number), lab.start(number)), lambda _: None)]:
            fault(victim := lab.map().members[2])
            expect((status := lab.status())["short_shards"] > 0, status), mend(victim), whole(lab)
    return "`short_shards` was above 0 straight after a pause, a crash and a restart"


@check("D50 D88")
def salvage():
    with cluster(6, 20_000) as (lab, client, table):
        dead = lab.map().holders[5]
        give_up = lambda *numbers: lab.run("salvage", "--confirm-ended", "--give-up", *map(lab.address, numbers))[0]
        expect(give_up(*dead) == 1, "a cluster that serves was salvaged")
        lab.kill(*dead), sleep(6)
        expect(give_up(*dead[:2]) == 1 and give_up(*dead, min(lab.nodes)) == 1, "the wrong nodes were given up")
        expect(lab.salvage(*dead)[0] == 0, "the right nodes were refused")
        lost = list(map(int, lab.must("table", "lost", "t").split()))
        left = np.setdiff1d(np.arange(20_000), lost)
        expect(lost and (client.read(table, left)["a"] == left).all(), "the records that are left are wrong")
        [raises(farline.LostError, client.read, table, [id]) for id in lost]
        lab.start(dead[0]), whole(lab), lab.kill(lab.map().members[0]), whole(lab)
        expect(list(map(int, lab.must("table", "lost", "t").split())) == lost, "a rebuild or a failover has changed which records are lost")
        lab.must("checkpoint"), expect(lab.must("checkpoint", "list").splitlines()[0].endswith(": damaged-in-salvage-t"), "the table was saved as if it were whole")
        expect(lab.run("export", "t", "all.npy")[0] == 1, "a plain export was not refused")
        lab.must("export", "--surviving", "t", "left.npy"), expect(np.array_equal(np.load("left.npy")[["id", "a"]].tolist(), np.c_[left, left]), "the export is wrong")
    return f"three wrong orders were refused, {len(lost)} records failed as lost, also after a rebuild and a failover, and the others were right"


def lose_the_last_two(lab):
    """Of four nodes, two are paused until the others are alone. Those die for good, the first two wake, and two are added."""
    members = lab.map().members
    lab.pause(*members[2:]), wait_for("two are active", lambda: len(lab.map().active) == 2), sleep(1)
    lab.kill(*members[:2]), lab.resume(*members[2:]), lab.start(4), lab.start(5), sleep(5)
    return members[:2]


@check("D102")
def salvage_of_a_small_cluster():
    with cluster(4) as (lab, client, table):
        dead = lose_the_last_two(lab)
        expect((client.export(table) == numbered(1000)).all(), "the records are wrong before the salvage")
        if lab.run("update", "t", "0.b=1", seconds=5)[0] != 0:
            expect((answer := lab.salvage(*dead))[0] == 0, answer)
        expect((client.export(table)["a"] == np.arange(1000)).all() and client.update(Update().add(0, table.field("b"), 1)), "records were lost")
    return "after the last two active nodes of four were lost, reads went on, and a salvage lost nothing"


@check("D102 D107")
def salvage_as_printed():
    with cluster(4) as (lab, client, table):
        lose_the_last_two(lab)
        if not (printed := re.findall(r"farline (salvage .*--give-up [^`\n]*)", (text := lab.run("salvage")[1]))):
            raise Broken(f"it printed no command: {text}")
        expect((answer := lab.run(*printed[-1].split(), *["--confirm-ended"] * ("--confirm-ended" not in printed[-1])))[0] == 0, answer)
        expect((client.export(table) == numbered(1000)).all() and client.update(Update().add(0, table.field("b"), 1)), "records were lost")
    return "the command that a salvage printed lost nothing, and updates went on"


@check("D106")
def salvage_without_room():
    """Three holders of a shard are given up: with room left, with two machines left, and with spares whose logs are full."""
    seen = []
    for count, memory in [(6, "1GiB"), (5, "1GiB"), (6, "42MiB")]:
        with Lab(count, "--memory", memory, "--log", "1MiB", "--agent-threads", "1") as lab, farline.Client(lab.cluster, timeout_seconds=5) as client:
            table, before = client.create_table("t", PAIR, 1_280_000), lab.map()
            dead = before.holders[0]
            stranded = lambda shard: set(before.holders[shard]) <= set(dead)
            if memory == "42MiB":
                has_doomed_spare = lambda shard: lab.map().holders[shard][-1] in dead
                fill_logs(lab, client, table, before, dead[0], lambda shard: stranded(shard) or has_doomed_spare(shard))
            lab.kill(*(number for number in dead if number in lab.nodes)), sleep(6)
            said = json.loads(lab.must("salvage", "--json", "--confirm-ended", "--give-up", *map(lab.address, dead)).splitlines()[-1])["takes_updates"]
            try:
                went_on = bool(client.update(Update().add([before.id_in(shard) for shard in range(len(before.holders)) if not stranded(shard)], table.field("b"), 1)))
            except (farline.TimedOutError, farline.UnknownError):
                went_on = False
            expect(said == went_on, f"with {count} nodes of {memory}, `takes_updates` was {said}, but an update of every shard {'went on' if went_on else 'waited'}")
            seen.append(said)
    if seen != [True, False, False]:
        raise CannotRun(f"not every case came about: {seen}")
    return "`takes_updates` was true where updates went on, and false with two machines left, and with full logs"


@check("D87")
def drains_at_once():
    with cluster(5) as (lab, client, table):
        drains = [lab.spawn("drain", lab.address(number)) for number in range(5)]
        statuses, left = sorted(drain.wait(60) for drain in drains), lab.map().members
        expect(statuses.count(0) <= 2 and statuses.count(1) >= 3 and len(left) >= 3, statuses, left)
        expect((client.export(table) == numbered(1000)).all() and client.update(Update().add(0, table.field("b"), 1)), "records were lost")
    return f"five drains at once ended with {statuses}, and left {len(left)} machines"


@check("D53")
def other_build():
    if not OTHER_BUILD:
        return None
    for index, (ours, theirs) in enumerate([(FARLINE, OTHER_BUILD), (OTHER_BUILD, FARLINE)]):
        name = {"FARLINE_CLUSTER": f"{os.getcwd()}/lab{index}"}
        command("up", "--nodes", 3, "--memory", "200MiB", program=ours, **name)
        answers = [command(*line, program=theirs, **name) for line in [("get", "t", 0), ("node", "--machine", "x")]]
        command("down", program=ours, **name)
        expect(all(status == 1 and len(set(re.findall(r"protocol (\d+)", text))) == 2 for status, text in answers), answers)
    return f"protocols {re.findall(r'protocol ([0-9]+)', answers[0][1])} refused each other both ways, as client and as node"


@check("D55")
def examples():
    environment = {name: value for name, value in os.environ.items() if name != "FARLINE_CLUSTER"} | {"PATH": f"{os.getcwd()}:{os.environ['PATH']}"}
    blocks, count = lambda page, kind: re.findall(f"```{kind}\n(.*?)```", (ROOT / page).read_text(), re.S), 0
    os.symlink(FARLINE, "farline")
    for page in ["README.md", "bindings/python/README.md"]:
        expect(sp.run([sys.executable, "-c", "\n".join(blocks(page, "python"))], env=environment).returncode == 0, page)
    for page in ["README.md", "docs/guide.md", "docs/operations.md"]:
        steps = [step.split("\n", 1) for block in blocks(page, "console") for step in re.split(r"^\$ ", block, flags=re.M)[1:]]
        with open("output", "w") as output:
            sp.run(["bash", "-c", "".join(f"{line}\necho @@\n" for line, _ in steps)], cwd=tempfile.mkdtemp(dir="."), env=environment, stdout=output, stderr=output)
        for (line, due), text in zip(steps, Path("output").read_text().split("@@\n")):
            expect(re.search(re.escape(due.strip()).replace(r"\.\.\.", ".*"), text, re.S), page, line, text)
            count += 1
    return f"{count} commands printed what the documents show, and the Python examples ran"


@check("D59 D64")
def up_and_down():
    os.umask(0), os.mkdir("mine"), Path("mine/notes").write_text("mine")
    command("down", "--cluster", "mine")
    for name in "ab":
        expect(command("up", "--nodes", 3, "--memory", "200MiB", "--cluster", name)[0] == 0, "it did not start")
        for line in ["table create t --records 3 a:u8", "update t 0.a=7", "checkpoint", f"export t {name}.csv"]:
            command(*line.split(), "--cluster", name)
    private = [path for pattern in ["a.csv", "a/*secret*", "a/register/*", "a/logs/*", "a/data/*/checkpoint-*/**/*"] for path in Path().glob(pattern) if path.is_file()]
    others_can_read = lambda path: not sp.run(["cat", path], user=65534, group=65534, extra_groups=[], capture_output=True).returncode
    os.umask(0o22), os.chmod(".", 0o755)
    if not others_can_read("mine/notes"):
        raise CannotRun("another user cannot even read a public file here")
    expect(not (shown := list(filter(others_can_read, private))), "others can read", shown)
    Path("a/data/notes").write_text("mine")
    expect(command("up", "--cluster", "a")[0] == 1 and command("get", "t", 0, "--cluster", "a") == (0, "0: a=7"), "a second `up` did harm")
    command("down", "--cluster", "a"), command("up", "--nodes", 3, "--memory", "200MiB", "--cluster", "a"), command("restore", last_in("a"), "--cluster", "a")
    for name in "ab":
        expect(command("get", "t", 0, "--cluster", name) == (0, "0: a=7"), f"cluster {name} lost its record")
        command("down", "--discard-checkpoints", "--cluster", name)
    expect(Path("a/data/notes").exists() and Path("mine/notes").exists(), "`down` removed another file")
    return f"they kept checkpoints, other files and another cluster, and {len(private)} files were private with a umask of 0"


@check("D75")
def replicas_differ():
    mark = 0x1122334455667788
    with cluster() as (lab, client, table):
        client.update(Update().set(5, table.field("a"), mark)), lab.must("checkpoint"), sleep(1)
        process, before = f"/proc/{lab.nodes[1].pid}", set(Path(lab.folder).glob("data-*/checkpoint-*"))
        with open(f"{process}/mem", "r+b", 0) as memory, open(f"{process}/pagemap", "rb", 0) as pages:
            for low, high in re.findall(r"^(\w+)-(\w+) rw", Path(f"{process}/maps").read_text(), re.M):
                for start in range(int(low, 16), int(high, 16), 2**30):
                    entries = np.frombuffer(os.pread(pages.fileno(), min(int(high, 16) - start, 2**30) // 512, start // 512), "i8")
                    for page in start + np.flatnonzero(entries < 0) * 4096:  # those that are in memory
                        if (at := os.pread(memory.fileno(), 4096, page).find(mark.to_bytes(8, "little"))) >= 0:
                            os.pwrite(memory.fileno(), b"\x89", page + at)
        status, text = lab.run("verify")
        expect(status == 1 and lab.address(1) in text, text)
        expect(lab.run("checkpoint")[0] != 0 and before <= set(Path(lab.folder).glob("data-*/checkpoint-*")), "a checkpoint was confirmed, or the last is gone")
    return "after a bit was changed in a node's memory, verify named the node, a checkpoint failed, and the last one stayed"


# Security.

@check("D93")
def replaced_files():
    entries = [(1, 6, -1), (2, 4, 65534), (4, 0, -1), (16, 4, -1), (32, 0, -1)]  # the owner may write, and one other user may read
    access, name = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries), "system.posix_acl_access"
    with cluster() as (lab, _, _):
        for path, owner in [("mine.csv", 0), ("theirs.csv", 65534)]:
            Path(path).write_text("old"), os.chown(path, owner, 0), os.chmod(path, 0o664)
        os.chown("mine.csv", 0, os.getgid()), os.setxattr("mine.csv", name, access)
        before = os.stat("mine.csv")
        lab.must("export", "t", "mine.csv"), lab.must("export", "t", "theirs.csv")
        after = os.stat("mine.csv")
        expect(after.st_size > 3 and (after.st_mode, after.st_gid, os.getxattr("mine.csv", name)) == (before.st_mode, before.st_gid, access), "the user's own file lost its access")
        expect(not os.stat("theirs.csv").st_mode & 0o77, "the file in place of another user's is not private")
        os.mkdir("sticky"), os.chmod("sticky", 0o1777), Path("sticky/file.csv").write_text("old"), os.mkfifo("sticky/pipe.csv"), os.symlink("../mine.csv", "sticky/link.csv")
        for path in list(Path("sticky").iterdir()):
            os.lchown(path, 65534, 65534)
            expect((answer := lab.run("export", "t", path, seconds=10))[0] == 1 and path.lstat().st_uid == 65534, path, answer)
    return "an export kept its older file's mode and access list, stayed private in place of another user's, and was refused that user's file, pipe and link in a sticky folder"


@check("D56 D60")
def capture():
    for mode, other in [("on", "off"), ("off", "on")]:
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap:
            tap.setsockopt(socket.SOL_SOCKET, 33, 2**28), tap.bind(("lo", 0)), tap.setblocking(False)  # SO_RCVBUFFORCE
            lab, seen = Lab(3, *SMALL), b""
            lab.environment["FARLINE_TLS"] = mode
            with lab, contextlib.suppress(BlockingIOError):
                lab.must("table", "create", "tellingname", "--records", 4, "a:bytes8"), lab.must("update", "tellingname", f"0.a={b'telltale'.hex()}")
                lab.must("checkpoint"), lab.start(3), whole(lab)
                status, text = command("get", "tellingname", 0, FARLINE_CLUSTER=lab.cluster, FARLINE_TLS=other)
                expect(status == 1 and "FARLINE_TLS" in text, text)
                secret = next(Path(lab.cluster).glob("*secret*")).read_text().strip()
                lab.kill(*lab.nodes)
                while True:
                    seen += tap.recv(2**17)
        expect(secret.encode() not in seen and bytes.fromhex(secret) not in seen, "the secret travelled")
        expect((b"telltale" in seen) == (b"tellingname" in seen) == (mode == "off"), f"with TLS {mode}, the capture is not as it should be")
    return "a capture held a record and a name only without TLS, and never the secret, and mixed settings were refused"


@check("D60")
def etcd_by_https_only():
    sp.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=audit".split(), check=True, capture_output=True)
    name = {"FARLINE_CLUSTER": "etcd://127.0.0.1:2379/lab", "HOME": os.getcwd(), "FARLINE_ETCD_CA": "ca.pem"}
    with socket.create_server(("127.0.0.1", 2379)) as server:
        command("secret", **name), server.settimeout(3)
        callers, firsts, end = [sp.Popen([FARLINE, verb], env=os.environ | name, stderr=sp.DEVNULL) for verb in ["status", "node"]], [], now() + 5
        while now() < end:
            with contextlib.suppress(TimeoutError), server.accept()[0] as link:
                firsts.append(link.recv(2)), link.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")
        [(caller.kill(), caller.wait()) for caller in callers]
    expect(set(firsts) == {b"\x16\x03"}, "calls began with", set(firsts))
    return f"all {len(firsts)} calls to an etcd that answers in plain HTTP began with TLS"


# Where a document promises less than the brief. These are judged by the brief's words, and run only when they are named.

@check("B7 W8")
def small_cluster_needs_no_operator():
    with cluster(4) as (lab, _, _):
        lose_the_last_two(lab)
        expect((answer := lab.run("update", "t", "0.b=1", seconds=10))[0] == 0, "four machines ran, and an update got", answer[1])
    return "updates went on by themselves after the last two active nodes of four were lost"


RESENDER = """
import os, signal, sys, farline
writer = farline.Client(sys.argv[1], resend_after_pause=True)
pending = writer.submit_update_each(farline.Update().add([0], writer.open_table("t").field("b"), 1))
print("stopping", flush=True), os.kill(os.getpid(), signal.SIGSTOP)
pending.result()
"""


@check("W14")
def resent_late():
    with cluster() as (lab, client, table), sp.Popen([sys.executable, "-c", RESENDER, lab.cluster], stdout=sp.PIPE) as writer:
        writer.stdout.readline(), sleep(3)
        early = client.read(table, [0])["b"][0]
        writer.send_signal(signal.SIGCONT)
        if writer.wait():
            raise CannotRun("the writer failed")
        expect((late := client.read(table, [0])["b"][0]) == early, f"a record was {early} after 3 s of the writer's pause, and {late} once it had woken")
    return "the update did not appear late"


@check("B5 W15")
def hidden_pause_among_strangers():
    with cluster(5) as (lab, _, _):
        def replace_witnesses():
            for number in lab.map().members:
                lab.kill(number), whole(lab), lab.start(number), whole(lab)
        pause_unseen(lab, replace_witnesses, lambda: None)
    return "a hidden pause was found though every node had been replaced since the writer last worked"


@check("W16")
def false_statement():
    """The witnesses are paused, and the operator says that they have ended. They wake cut off from the other nodes and the configuration store."""
    with cluster(6, proxied=True) as (lab, _, _), farline.Client(lab.cluster, timeout_seconds=3) as old:
        table, before = old.open_table("t"), lab.map()
        far = before.witnesses
        id = before.id_in(next(shard for shard, holders in enumerate(before.serving) if holders[0] in far and set(holders) - set(far)))
        old.read(table, [id]), lab.pause(*far), sleep(6)
        if (answer := lab.salvage(*far))[0]:
            raise CannotRun(answer)
        lab.must("update", "t", f"{id}.b=1")
        lab.network.cut(lambda caller, callee: caller in far if callee not in far else caller is not None and caller not in far)
        os.rename(f"{lab.cluster}/register", f"{lab.cluster}/away"), lab.resume(*far)
        with contextlib.suppress(farline.Error):
            expect(old.read(table, [id])["b"][0] == 1, "a client that had been idle read a record without an update that had been acknowledged")
    return "no old record was read"


@check("W17")
def large_read():
    record = np.dtype([("a", "i8"), ("rest", "V4088")])
    with cluster() as (lab, client, _):
        wide = client.create_table("wide", record, 2**16, counters=["a"])
        with workers(lab, 1, lambda client, *_: client.update(Update().add(np.random.randint(0, 2**16, 2), client.open_table("wide").field("a"), [1, -1]))):
            sleep(1)
            found = client.read(wide, np.arange(2**16))["a"]
        expect(found.any() and not found.sum(), "a read of 256 MiB was mixed")
        raises(farline.InvalidError, client.read, wide, np.zeros(2**21 + 1, "u8"))
    return "a read of 256 MiB beside updates added up, and one of over 8 GiB was refused, so it gave nothing mixed"


def main(wanted):
    sp.run(["ip", "link", "set", "lo", "up"], check=True)
    status = 0
    for rows, body in CHECKS:
        if not {body.__name__, *rows.split()} & wanted if wanted else "W" in rows:
            continue
        with tempfile.TemporaryDirectory() as folder:
            try:
                os.chdir(folder)
                verdict = f"held: {seen}" if (seen := body()) else "left out: see README.md for what it needs"
            except Broken as why:
                verdict, status = f"BROKEN: {why}", 1
            except Exception:
                verdict, status = f"could not run: {traceback.format_exc()}", status or 2
            os.chdir("/")
        print(f"{rows} ({body.__name__}) {verdict}", flush=True)
    sys.exit(status)


main(set(sys.argv[1:]))
