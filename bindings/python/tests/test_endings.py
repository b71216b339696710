"""However a call is ended, the caller learns whether its change happened."""

import signal
import socket
import sys
from contextlib import contextmanager

import numpy as np
import pytest
from conftest import VERTICES

import farline


@contextmanager
def ctrl_c_as_it_returns(name, raised=KeyboardInterrupt, expected=KeyboardInterrupt):
    """Raises KeyboardInterrupt where Python would for a late signal: just after that compiled call."""

    def profile(frame, event, function):
        if event == "c_return" and function.__name__ == name and frame.f_globals["__package__"] == "farline":
            raise raised

    with pytest.raises(expected) as interruption:
        sys.setprofile(profile)
        try:
            yield interruption
        finally:
            sys.setprofile(None)


@pytest.fixture
def ctrl_c():
    # A shell has the jobs that it starts in the background ignore this signal.
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield lambda: signal.raise_signal(signal.SIGINT)
    signal.signal(signal.SIGINT, handler)


def test_ctrl_c_after_a_change_says_that_it_happened(client, graph, name):
    label = graph.field("label")
    for call, arguments, outcome, result in [
        ("update", [farline.Update().add(0, label, 1)], True, farline.Outcome(True)),
        ("update", [farline.Update().require(0, label, "==", 0)], False, farline.Outcome(False, 0)),
        ("transact", [lambda transaction: transaction.add(0, label, 1) or "mine"], True, "mine"),
        ("load", [graph, 1, np.ones(1, graph.dtype)], None, None),
        ("load_scattered", [graph, [2], np.ones(1, graph.dtype)], None, None),
        ("drop_table", [client.create_table(name + "2", graph.dtype, 1)], None, None),
    ]:
        with ctrl_c_as_it_returns(call) as interruption:
            getattr(client, call)(*arguments)
        cause = interruption.value.__cause__
        # So code that knows only of UnknownError does not make the change again either.
        assert isinstance(cause, farline.UnknownError), call
        assert isinstance(cause, farline.FinishedError) and cause.result == result
        assert outcome is None or client.outcome(cause.update).committed == outcome
    assert list(client.read(graph, [0, 1, 2])["label"]) == [2, 1, 1]
    with ctrl_c_as_it_returns("create_table") as interruption:
        client.create_table(name + "3", graph.dtype, 1)
    assert interruption.value.__cause__.result.name == name + "3"


def test_ctrl_c_in_a_closure_says_that_nothing_happened(client, graph, ctrl_c):
    def body(transaction):
        transaction.set(0, graph.field("label"), 7)
        ctrl_c()
        transaction.get(1, graph.field("label"))

    with pytest.raises(KeyboardInterrupt) as interruption:
        client.transact(body)
    assert isinstance(interruption.value.__cause__, farline.TimedOutError)
    assert client.read(graph, 0)["label"] == 0


def test_ctrl_c_after_an_array_is_submitted_leaves_no_row_that_cannot_be_asked_about(client, graph):
    before = client.export(graph)["total"]
    with ctrl_c_as_it_returns("run_array") as interruption:
        client.submit_update_each(farline.Update().add(np.arange(40_000) % VERTICES, graph.field("total"), 1))
    error = interruption.value.__cause__
    happened = error.outcomes["committed"].copy()
    assert set(error.unknown) == set(np.flatnonzero(error.outcomes["unknown"]))
    for row, update in error.unknown.items():
        happened[row] = bool(client.outcome(update))
    assert client.update(farline.Update().add(0, graph.field("total"), 0))
    added = np.bincount(np.flatnonzero(happened) % VERTICES, minlength=VERTICES)
    assert np.array_equal(client.export(graph)["total"], before + added)


def test_ctrl_c_after_an_array_has_ended_has_its_outcomes(client, graph):
    with ctrl_c_as_it_returns("codes") as interruption:
        client.update_each(farline.Update().add([0, 1], graph.field("total"), 1))
    assert interruption.value.__cause__.outcomes["committed"].all()


def test_results_outlast_their_client(cluster, client, graph):
    update = farline.Update().add([0], graph.field("label"), 1)
    with farline.Client(cluster, resend_after_pause=True) as closing:
        over, read = closing.submit_update_each(update), closing.submit_read(graph, [5])
        while not (over.is_over() and read.is_over()):
            closing.poll(0.1)
        under_way = closing.submit_update_each(update)
    assert over.result()["committed"].all() and read.result()["label"] == [5]
    with pytest.raises(farline.IncompleteError) as raised:
        under_way.result()
    assert under_way.is_over()
    assert raised.value.outcomes["unknown"].all() or client.read(graph, 0)["label"] == 1


def test_a_handler_that_raises_one_of_our_errors_does_not_hide_what_happened(client, graph):
    update = farline.Update().add([0], graph.field("total"), 1)
    for call, compiled, account in [
        (client.update, "update", farline.FinishedError),
        (client.update_each, "run_array", farline.IncompleteError),
    ]:
        with ctrl_c_as_it_returns(compiled, farline.InvalidError, account) as raised:
            call(update)
        assert isinstance(raised.value.__cause__, farline.InvalidError)


def test_an_event_loop_still_hears_of_a_signal_that_comes_during_a_call(client):
    reader, writer = socket.socketpair()
    writer.setblocking(False)
    reader.settimeout(10)
    handler, previous = signal.signal(signal.SIGUSR1, lambda *_: None), signal.set_wakeup_fd(writer.fileno())
    try:
        client.transact(lambda _: signal.raise_signal(signal.SIGUSR1))
    finally:
        signal.signal(signal.SIGUSR1, handler)
        assert signal.set_wakeup_fd(previous) == writer.fileno()
    assert reader.recv(9) == bytes([signal.SIGUSR1])
