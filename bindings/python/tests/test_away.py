"""A program that is away from its client, or waits for it, is not paused. What it submitted goes on."""

import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager

import numpy as np
import pytest
from conftest import VERTICES, stopped, wait_until
from test_faults import interrupted
from test_processes import NO_MORE_THREADS

import farline


def increments(graph):
    return farline.Update().add(np.arange(VERTICES), graph.field("label"), 1)


def test_a_closure_may_hold_the_gil_for_as_long_as_it_likes(client, graph):
    label = graph.field("label")

    def body(transaction):
        ctypes.PyDLL(None).usleep(2_500_000)
        transaction.set(0, graph.field("weight"), 99)

    pending = client.submit_update_each(increments(graph))
    client.transact(body)
    assert pending.is_over() and pending.result()["committed"].all()
    assert client.read(graph, 0)[[label.name, "weight"]].item() == (1, 99)


def test_what_is_submitted_goes_on_in_a_parent_and_in_its_forked_child(cluster, client, graph):
    def leave_alone(own):
        updates, read = own.submit_update_each(increments(graph)), own.submit_read(graph, [0])
        wait_until(lambda: updates.is_over() and read.is_over())
        assert updates.result()["committed"].all()

    leave_alone(client)
    pending = client.submit_update_each(increments(graph))
    child = multiprocessing.get_context("fork").Process(target=lambda: leave_alone(farline.Client(cluster)))
    child.start()
    child.join()
    assert child.exitcode == 0 and pending.result()["committed"].all()
    assert np.array_equal(client.export(graph)["label"], np.arange(VERTICES) + 3)


def test_updates_go_on_though_no_more_threads_can_be_started(cluster, graph, tmp_path):
    library = tmp_path / "limit.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(compiler, input=NO_MORE_THREADS, text=True, check=True)
    program = """
import ctypes, sys, time, farline
client = farline.Client(sys.argv[1])
ctypes.c_int.in_dll(ctypes.CDLL(sys.argv[3]), "is_at_limit").value = 1
graph = client.open_table(sys.argv[2])
pending = client.submit_update_each(farline.Update().set([0], graph.field("label"), 7))
time.sleep(2.5)
assert pending.is_over() and pending.result()["committed"].all()
client.load(graph, 0, client.read(graph, [0]))
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, library]
    subprocess.run(command, env=os.environ | {"LD_PRELOAD": str(library)}, check=True)


@contextmanager
def held(call, release=lambda: None):
    """Another thread is in `call` meanwhile, whose argument is a callback that waits for this block's end."""
    has_begun, may_end, results = threading.Event(), threading.Event(), []

    def callback(*_):
        has_begun.set()
        may_end.wait(10)

    holder = threading.Thread(target=lambda: results.append(call(callback)))
    holder.start()
    has_begun.wait(0.5)
    try:
        yield
        assert holder.is_alive()
    finally:
        may_end.set()
        release()
    holder.join()
    assert len(results) == 1


def test_results_come_while_another_thread_has_the_client(client, graph):
    updates, read = client.submit_update_each(increments(graph)), client.submit_read(graph, [0])
    with held(client.transact):
        assert updates.result()["committed"].all() and len(read.result()) == 1


@pytest.mark.parametrize("other", ["is in a closure", "waits for the nodes"])
def test_ctrl_c_ends_a_result_at_once_and_spares_the_thread_that_has_the_client(other):
    with farline.LocalCluster(3) as cluster, farline.Client(cluster) as client:
        graph = client.create_table("t", [("label", "u8"), ("n", "i8")], VERTICES, counters=["n"])
        additions = farline.Update().add(np.arange(VERTICES), graph.field("n"), 1)
        # A client that has joined sends these without waiting, so their outcomes become unknown.
        client.update_each(additions)
        others = farline.Update().set([0], graph.field("label"), 7)
        call = client.transact if other == "is in a closure" else lambda _: client.update_each(others)
        outage = stopped(cluster)
        outage.__enter__()
        pending = client.submit_update_each(additions)
        client.poll()
        with held(call, release=lambda: outage.__exit__(None, None, None)):
            began = time.monotonic()
            with interrupted() as interruption:
                pending.result()
            assert time.monotonic() - began < 1
        error = interruption.value.__cause__
        assert error.unknown and not error.outcomes["committed"].any()
        happened = np.zeros(VERTICES, int)
        for row, update in error.unknown.items():
            happened[row] = bool(client.outcome(update))
        assert np.array_equal(client.export(graph)["n"], 1 + happened)


@pytest.mark.parametrize("stops", [[], [(0.5, 0.15), (0.85, 0.4)]], ids=["never stopped", "stopped twice"])
def test_a_short_stop_behind_another_threads_callback_counts_as_the_first(cluster, client, graph, stops):
    program = """
import sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph, is_held = client.open_table(sys.argv[2]), threading.Event()
threading.Thread(target=client.export_to, args=(graph, lambda *_: (is_held.set(), time.sleep(1)))).start()
is_held.wait()
began, ids = time.monotonic(), iter(range(1000))
def body(transaction):
    while time.monotonic() < began + 2.65:
        transaction.get(next(ids), graph.field("label"))
        time.sleep(0.004)
    transaction.set(0, graph.field("label"), 7)
print("waiting", flush=True)
try:
    client.transact(body)
except farline.PausedError:
    print("paused")
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as writer:
        assert writer.stdout.readline() == "waiting\n"
        for running, standing in stops:
            time.sleep(running)
            writer.send_signal(signal.SIGSTOP)
            time.sleep(standing)
            writer.send_signal(signal.SIGCONT)
        assert writer.communicate()[0] == ("paused\n" if stops else "")
    assert client.read(graph, 0)["label"] == (0 if stops else 7)


def test_a_short_pause_costs_no_update_whose_turn_at_the_client_comes_in_time(cluster, client, graph):
    program = """
import subprocess, sys, threading, time, farline
client = farline.Client(sys.argv[1])
graph, is_held = client.open_table(sys.argv[2]), threading.Event()
threading.Thread(target=client.export_to, args=(graph, lambda *_: (is_held.set(), time.sleep(1.5)))).start()
is_held.wait()
with subprocess.Popen("sleep .4; kill -STOP $PPID; sleep .3; kill -CONT $PPID", shell=True):
    client.update(farline.Update().set(0, graph.field("label"), 7))
"""
    subprocess.run([sys.executable, "-c", program, os.fspath(cluster), graph.name], check=True)
    assert client.read(graph, 0)["label"] == 7
