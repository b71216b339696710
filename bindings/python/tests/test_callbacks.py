"""What other threads, forks and the interpreter's end do to a call that is under way."""

import ctypes
import os
import shlex
import subprocess
import sys
import threading

import greenlet
import numpy as np
import pytest
from conftest import VERTICES, wait_until

import farline


@pytest.fixture
def client(cluster):
    """On a busy machine, a closure that waits for a child may take long enough to count as a pause."""
    with farline.Client(cluster, resend_after_pause=True) as client:
        yield client


@pytest.mark.parametrize("call", ["transact", "export_to"])
def test_a_child_that_is_forked_in_a_callback_does_not_go_on_with_the_call(client, graph, call):
    parent, label = os.getpid(), graph.field("label")

    def fork(*_):
        if os.fork() != 0:
            assert os.wait()[1] == 0

    try:
        if call == "transact":
            client.transact(lambda transaction: (transaction.add(0, label, 1), fork()))
        else:
            client.export_to(graph, fork)
    finally:
        if os.getpid() != parent:
            os._exit(0 if sys.exc_info()[0] is farline.ForkedError else 1)
    assert client.read(graph, 0)["label"] == (call == "transact")


def test_a_program_may_end_while_a_daemon_thread_is_in_a_callback(cluster, graph):
    script = f"""
import farline, threading, time
def spin(*_):
    inside.release()
    while True:
        time.sleep(0.001)
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
first, second, third = (farline.Client({cluster.name!r}) for _ in range(3))
inside, graph = threading.Semaphore(0), first.open_table({graph.name!r})
for call, arguments in [(first.transact, [spin]), (second.export_to, [graph, spin]), (third.verify, [spin])]:
    threading.Thread(target=call, args=arguments, daemon=True).start()
    inside.acquire()
# It makes the interpreter's end last until all threads have asked for the GIL.
time.slow = Slow()
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (0, b"")


@pytest.mark.parametrize("waiter", ["another thread", "the main thread"])
def test_a_thread_that_holds_the_gil_does_not_stop_a_call_that_waits(cluster, client, graph, waiter):
    total, rows = graph.field("total"), 1_000_000
    update = farline.Update().add(np.arange(rows) % VERTICES, total, 1)
    # The holder starts a program that ends when every row has happened, and keeps the GIL until then.
    watch = (
        f"import farline, time; client = farline.Client({cluster.name!r}); end = time.monotonic() + 60\n"
        f"graph = client.open_table({graph.name!r})\n"
        f"while client.export(graph)['total'].sum() < {client.export(graph)['total'].sum() + rows}:\n"
        "    assert time.monotonic() < end; time.sleep(0.05)"
    )
    before, statuses = client.read(graph, 0)["total"], []

    def hold():
        wait_until(lambda: client.read(graph, 0)["total"] > before)
        statuses.append(ctypes.PyDLL(None).system(shlex.join([sys.executable, "-c", watch]).encode()))

    def wait():
        with farline.Client(cluster, timeout_seconds=120) as own:
            own.update_each(update)

    here, there = (wait, hold) if waiter == "the main thread" else (hold, wait)
    thread = threading.Thread(target=there)
    thread.start()
    here()
    thread.join()
    assert statuses == [0]


def test_greenlets_do_not_reach_into_each_others_transactions(cluster, client, graph):
    label, main = graph.field("label"), greenlet.getcurrent()

    def body(transaction):
        main.switch(transaction)
        transaction.set(0, label, 7)
        # Within one greenlet, transactions may still nest.
        other.transact(lambda inner: inner.set(1, label, 8))

    with farline.Client(cluster) as other:
        waiting = greenlet.greenlet(lambda: client.transact(body))
        transaction = waiting.switch()
        try:
            for call in [lambda: other.transact(lambda _: None), lambda: transaction.get(0, label)]:
                with pytest.raises(farline.InvalidError, match="another greenlet"):
                    call()
        finally:
            waiting.switch()
        other.transact(lambda transaction: transaction.add(1, label, 1))
    assert list(client.read(graph, [0, 1])["label"]) == [7, 9]


def test_a_destructor_may_connect_and_transact_as_the_interpreter_ends(cluster, client, graph):
    script = f"""
import farline
class Worker:
    def __init__(self):
        self.connect, self.client = farline.Client, farline.Client({cluster.name!r}, resend_after_pause=True)
        self.label = self.client.open_table({graph.name!r}).field("label")
        self.add()
    def add(self):
        self.client.transact(lambda transaction: transaction.add(0, self.label, 1))
    def __del__(self):
        self.connect({cluster.name!r})
        self.add()
worker = Worker()
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=30)
    assert client.read(graph, 0)["label"] == 2


def test_callbacks_of_greenlets_never_overlap(cluster, client, graph):
    main = greenlet.getcurrent()
    waiting = greenlet.greenlet(lambda: client.export_to(graph, lambda *_: main.switch()))
    with farline.Client(cluster) as other:
        waiting.switch()
        try:
            for call in [lambda sink: other.export_to(graph, sink), other.transact, other.verify]:
                with pytest.raises(farline.InvalidError, match="another greenlet"):
                    call(lambda *_: None)
            assert len(other.export(graph)) == VERTICES
        finally:
            waiting.switch()
    assert waiting.dead


@pytest.mark.parametrize(
    "beginning",
    [
        # As gevent's monkey patch does, this makes what belongs to a thread belong to a greenlet.
        """
import _thread, greenlet, threading
class Local:
    def __getattribute__(self, name):
        return vars(greenlet.getcurrent()).get(name, getattr(type(self), name, None))
    def __setattr__(self, name, value):
        vars(greenlet.getcurrent())[name] = value
threading.local = _thread._local = Local
threading.get_ident = _thread.get_ident = lambda: id(greenlet.getcurrent())
threading.main_thread()._ident = threading.get_ident()
""",
        "",
    ],
    ids=["threads are patched", "greenlet is imported in the closure"],
)
def test_greenlets_are_kept_apart_however_they_come_in(cluster, graph, beginning):
    script = f"""{beginning}
import farline
client, other = (farline.Client({cluster.name!r}, resend_after_pause=True) for _ in range(2))
label = client.open_table({graph.name!r}).field("label")
def intrude():
    try:
        other.transact(lambda _: None)
    except farline.InvalidError as error:
        print(error)
def body(transaction):
    import greenlet
    greenlet.greenlet(intrude).switch()
    transaction.set(0, label, 7)
client.transact(body)
"""
    ended = subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE, check=True, timeout=60)
    assert b"another greenlet" in ended.stdout
