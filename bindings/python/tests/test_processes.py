"""Forks, local clusters, and the examples as a user would run them."""

import fcntl
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from conftest import thread_states, wait_until

import farline
from farline._command import PROGRAM

PACKAGE = Path(__file__).parent.parent


def test_forked_children_need_clients_of_their_own(cluster, client, graph):
    increment = farline.Update().add([0] * 100, graph.field("label"), 1)

    def child():
        with pytest.raises(farline.ForkedError, match=f"belongs to process {os.getppid()}"):
            client.update_each(increment)
        client.close()
        cluster.close()
        assert farline.Client(cluster).update_each(increment)["committed"].all()

    pending = client.submit_update_each(increment)
    children = [multiprocessing.get_context("fork").Process(target=child) for _ in range(3)]
    for process in children:
        process.start()
    assert pending.result()["committed"].all()
    for process in children:
        process.join()
        assert process.exitcode == 0
    assert client.read(graph, 0)["label"] == 400


def test_a_forked_child_that_ends_leaves_its_parents_objects_alone():
    script = """
import os, sys, farline
cluster = farline.LocalCluster(3)
client = farline.Client(cluster)
if os.fork() == 0:
    del client, cluster
    sys.exit()
assert os.wait()[1] == 0
assert all(node["answering"] for node in client.status()["nodes"])
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("ending", ["pass", "os.kill(os.getpid(), 9)"])
def test_a_local_cluster_needs_only_the_package_and_leaves_nothing(tmp_path, ending):
    script = f"""
import os, farline
with farline.LocalCluster(3) as cluster:
    cluster.add_node()
    print(*cluster.pids(), flush=True)
    {ending}
"""
    environment = {"TMPDIR": str(tmp_path), "PATH": ""}
    ended = subprocess.run([sys.executable, "-c", script], env=environment, cwd="/", stdout=subprocess.PIPE)
    pids = ended.stdout.split()
    assert len(pids) == 4
    wait_until(lambda: not any(tmp_path.iterdir()) and all(thread_states(int(pid)) <= {"Z"} for pid in pids))


def test_the_command_is_installed(cluster):
    command = [Path(sys.executable).with_name("farline"), "status", "--json", "--cluster", cluster]
    assert b'"short_shards"' in subprocess.check_output(command)


def test_label_propagation(cluster):
    command = [sys.executable, PACKAGE / "examples/label_propagation.py"]
    output = subprocess.check_output(command, env={**os.environ, "FARLINE_CLUSTER": cluster.name}, text=True)
    assert "every total and count is right" in output


@pytest.mark.parametrize("readme", ["README.md", "../../README.md"])
def test_the_readmes(readme):
    blocks = re.findall(r"```python\n(.*?)```", (PACKAGE / readme).read_text(), re.DOTALL)
    assert blocks
    subprocess.run([sys.executable, "-c", "\n".join(blocks)], check=True)


def test_a_local_cluster_goes_with_its_owner_though_that_has_children_and_a_checkpoint(tmp_path):
    script = """
import os, sys, farline
cluster = farline.LocalCluster(3)
client = farline.Client(cluster)
client.create_table("t", [("x", "u8")], 1)
client.checkpoint()
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
print(*cluster.pids(), flush=True)
os.kill(os.getpid(), 9)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], env={"TMPDIR": str(tmp_path)}, **pipes) as owner:
        pids = owner.stdout.readline().split()
        assert len(pids) == 3
        wait_until(lambda: all(thread_states(int(pid)) <= {"Z"} for pid in pids))
        wait_until(lambda: not any(tmp_path.iterdir()))


def test_a_signal_ends_a_load_whose_file_does_not_answer(cluster, graph, tmp_path):
    path = tmp_path / "graph.csv"
    path.write_text("label,weight,total\n")
    # While this process has a lease on the file, another's `open` waits, and this one is sent a signal.
    opened = threading.Event()
    handler = signal.signal(signal.SIGIO, lambda *_: opened.set())
    try:
        with path.open() as file:
            try:
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            except OSError:
                pytest.skip("this file system has no leases")
            load = subprocess.Popen([PROGRAM, "load", graph.name, path, "--cluster", cluster])
            wait_until(opened.is_set)
            load.terminate()
            assert load.wait(20) == 1
    finally:
        signal.signal(signal.SIGIO, handler)


@pytest.mark.parametrize("call", ["update", "update_each"])
def test_a_short_pause_ends_an_update_whose_turn_at_the_client_comes_too_late(cluster, client, graph, call):
    program = """
import sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
def write():
    try:
        getattr(client, sys.argv[3])(farline.Update().set([0], graph.field("label"), 1))
    except (farline.PausedError, farline.IncompleteError):
        print("paused")
writer = threading.Thread(target=write)
def sink(first_id, piece):
    if first_id == 0:
        writer.start()
        time.sleep(2)
        print("waiting", flush=True)
        sys.stdin.read()
client.export_to(graph, sink)
writer.join()
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, call]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer:
        assert writer.stdout is not None
        assert writer.stdout.readline() == "waiting\n"
        writer.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        writer.send_signal(signal.SIGCONT)
        time.sleep(2)
        assert client.update(farline.Update().set(0, graph.field("label"), 2))
        assert writer.communicate()[0] == "paused\n"
    assert client.read(graph, 0)["label"] == 2


@pytest.mark.parametrize("call", ["update", "update_each"])
def test_a_stop_ends_an_update_whose_thread_waits_for_its_turn_at_the_client(cluster, client, graph, call):
    program = """
import os, signal, sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
def write():
    try:
        getattr(client, sys.argv[3])(farline.Update().set([0], graph.field("label"), 1))
    except (farline.PausedError, farline.IncompleteError):
        print("paused")
writer = threading.Thread(target=write)
def sink(first_id, piece):
    if first_id == 0:
        writer.start()
        time.sleep(2)
        if sys.argv[4] == "stops":
            os.kill(os.getpid(), signal.SIGSTOP)
client.export_to(graph, sink)
writer.join()
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, call]
    with subprocess.Popen([*command, "stops"], stdout=subprocess.PIPE, text=True) as writer:
        wait_until(lambda: set(thread_states(writer.pid)) == {"T"})
        time.sleep(2)
        assert client.update(farline.Update().set(0, graph.field("label"), 2))
        writer.send_signal(signal.SIGCONT)
        assert writer.communicate()[0] == "paused\n"
    assert client.read(graph, 0)["label"] == 2

    # The wait itself is no pause, though the other thread leaves the client alone meanwhile.
    assert subprocess.run([*command, "runs"], capture_output=True, text=True, check=True).stdout == ""
    assert client.read(graph, 0)["label"] == 1


@pytest.mark.parametrize("call", ["load(graph, 0, Records())", "load_scattered(graph, [0], Records())"])
def test_a_stop_while_a_load_converts_its_arguments_ends_it(
    cluster: farline.LocalCluster, client: farline.Client, graph: farline.Table, call: str
) -> None:
    program = f"""
import os, signal, sys, time, farline, numpy
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
class Records:
    def __array__(self, *_, **__):
        time.sleep(2) if sys.argv[3] == "runs" else os.kill(os.getpid(), signal.SIGSTOP)
        sys.argv[3] = "runs"
        return numpy.ones(1, graph.dtype)
try:
    client.{call}
except farline.PausedError:
    print("paused")
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name]
    with subprocess.Popen([*command, "stops"], stdout=subprocess.PIPE, text=True) as loader:
        wait_until(lambda: set(thread_states(loader.pid)) == {"T"})
        time.sleep(2)
        assert client.update(farline.Update().set(0, graph.field("label"), 2))
        loader.send_signal(signal.SIGCONT)
        assert loader.communicate()[0] == "paused\n"
    assert client.read(graph, 0)["label"] == 2

    # The conversion itself is no pause, however long it takes.
    assert subprocess.run([*command, "runs"], capture_output=True, text=True, check=True).stdout == ""
    assert client.read(graph, 0)["label"] == 1


def test_short_stops_beside_a_pause_end_a_load_that_converts_its_arguments(
    cluster: farline.LocalCluster, client: farline.Client, graph: farline.Table
) -> None:
    program = """
import sys, farline, numpy
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
class Records:
    def __array__(self, *_, **__):
        print("converting", flush=True)
        sys.stdin.read()
        return numpy.ones(1, graph.dtype)
try:
    client.load(graph, 0, Records())
except farline.PausedError:
    print("paused")
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as loader:
        assert loader.stdout is not None
        assert loader.stdout.readline() == "converting\n"
        for seconds in [0.9] + 8 * [0.18]:
            loader.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            loader.send_signal(signal.SIGCONT)
            time.sleep(0.01)
        assert client.update(farline.Update().set(0, graph.field("label"), 2))
        assert loader.communicate()[0].endswith("paused\n")
    assert client.read(graph, 0)["label"] == 2


def test_a_child_that_is_forked_during_another_threads_first_calls_can_work(cluster, graph):
    program = """
import contextlib, ctypes, os, signal, sys, threading, time, farline
def work():
    client = farline.Client(sys.argv[1], timeout_seconds=300, resend_after_pause=True)
    graph = client.open_table(sys.argv[2])
    client.read(graph, [0])
    client.update_each(farline.Update().add([0], graph.field("total"), 1))
    client.transact(lambda transaction: transaction.get(0, graph.field("label")))
    with contextlib.suppress(farline.NoSuchTableError):
        client.open_table("none")
def fork():
    # One child at a time, while the other thread waits for the GIL wherever it last gave that up.
    if (child := os.fork()) == 0:
        signal.alarm(30)
        work()
        os._exit(0)
    status = ctypes.c_int()
    assert holding_the_gil.waitpid(child, ctypes.byref(status), 0) == child and status.value == 0
holding_the_gil, modules = ctypes.PyDLL(None), set(sys.modules)
thread = threading.Thread(target=work, daemon=True)
thread.start()
while thread.is_alive():
    fork()
    time.sleep(0)
assert set(sys.modules) == modules, "a call has imported something, under a lock that a child would inherit"
"""
    subprocess.run([sys.executable, "-c", program, os.fspath(cluster), graph.name], check=True)


def test_a_thread_that_gives_its_core_away_while_it_waits_for_the_client_is_not_paused(
    cluster, client, graph, tmp_path
):
    # Beside many busy processes, a thread that yields does not run again for a long time.
    shim = (
        "int usleep(int); int is_crowded; int sched_yield(void) { return is_crowded ? usleep(400000) : 0; }"
    )
    library = tmp_path / "crowded.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=shim, text=True, check=True)
    program = """
import ctypes, sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
is_crowded = ctypes.c_int.in_dll(ctypes.CDLL(sys.argv[3]), "is_crowded")
writer = threading.Thread(target=lambda: client.update(farline.Update().set(0, graph.field("label"), 7)))
def sink(first_id, piece):
    if first_id == 0:
        is_crowded.value = 1
        writer.start()
        time.sleep(2.5)
        is_crowded.value = 0
        time.sleep(0.5)
client.export_to(graph, sink)
writer.join()
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, library]
    subprocess.run(command, env=os.environ | {"LD_PRELOAD": str(library)}, check=True)
    assert client.read(graph, 0)["label"] == 7


NO_MORE_THREADS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
int is_at_limit;
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return is_at_limit ? EAGAIN : create(thread, attributes, body, argument);
}
"""


def test_a_call_waits_for_the_client_though_no_thread_can_be_started(cluster, graph, tmp_path):
    library = tmp_path / "limit.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(compiler, input=NO_MORE_THREADS, text=True, check=True)
    program = """
import ctypes, sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph = client.open_table(sys.argv[2])
is_at_limit = ctypes.c_int.in_dll(ctypes.CDLL(sys.argv[3]), "is_at_limit")
def read():
    is_at_limit.value = 1
    print(len(client.read(graph, [0, 1])))
reader = threading.Thread(target=read)
def sink(first_id, piece):
    if first_id == 0:
        reader.start()
        time.sleep(1)
        is_at_limit.value = 0
client.export_to(graph, sink)
reader.join()
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, library]
    environment = os.environ | {"LD_PRELOAD": str(library)}
    assert subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True).stdout == "2\n"
