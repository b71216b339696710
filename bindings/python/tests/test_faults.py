"""Nodes that die or stop, and Ctrl-C."""

import json
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager

import numpy as np
import pytest
from conftest import VERTICES, assert_totals_match_labels, moves, stopped, thread_states, wait_until

import farline
from farline._command import PROGRAM

EVERY_ID = np.arange(VERTICES)


@pytest.fixture
def cluster():
    with farline.LocalCluster() as cluster:
        yield cluster


@pytest.mark.parametrize("victim", [0, 3], ids=["the sequencer", "another node"])
def test_a_killed_node_loses_and_repeats_no_move(client, graph, victim):
    random, pid = np.random.default_rng(victim), client.status()["nodes"][victim]["pid"]
    labels = EVERY_ID
    for turn in range(20):
        records = client.read(graph, EVERY_ID)
        assert np.array_equal(records["label"], labels)
        assert_totals_match_labels(records)
        labels = random.integers(10, size=VERTICES)
        pending = client.submit_update_each(moves(graph, EVERY_ID, records, labels))
        if turn == 10:
            client.poll()
            os.kill(pid, signal.SIGKILL)
        assert pending.result()["committed"].all()
    assert pid not in [node["pid"] for node in client.status()["nodes"] if node["state"] == "active"]
    wait_until(lambda: pid not in [node["pid"] for node in client.status()["nodes"]])


def test_the_status_says_that_a_frozen_node_trails_and_why(client):
    pid = client.status()["nodes"][3]["pid"]

    def standing():
        return [(node["state"], node["cause"]) for node in client.status()["nodes"] if node["pid"] == pid]

    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: standing() == [("trailing", "late")])
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: standing() == [("active", None)])


@pytest.mark.parametrize("is_survivor_paused", [False, True])
def test_records_that_an_operator_has_given_up_raise_lost_error(
    cluster, client, graph, is_survivor_paused, tmp_path
):
    def command(*words):
        return subprocess.run(
            [PROGRAM, *words, "--json", f"--cluster={os.fspath(cluster)}"], capture_output=True
        )

    # The one node that is left holds three shards in five. It knows of the table once it has been active.
    wait_until(lambda: all(node["state"] == "active" for node in client.status()["nodes"]))
    idle, large = farline.Client(cluster), client.create_table("large", [("value", "u8")], 100_000)
    idle.open_table(large.name)
    before, total, (*gone, survivor) = client.export(graph), graph.field("total"), client.status()["nodes"]
    if is_survivor_paused:
        os.kill(survivor["pid"], signal.SIGSTOP)
        wait_until(lambda: thread_states(survivor["pid"]) == {"T"})
        # This commits only once the survivor trails, so that its records are stale.
        client.update_each(farline.Update().add(EVERY_ID, total, 1))
        before["total"] += 1
    for node in gone:
        os.kill(node["pid"], signal.SIGKILL)
    os.kill(survivor["pid"], signal.SIGCONT)
    previews = []
    wait_until(lambda: previews.append(command("salvage")) or previews[-1].returncode == 0)
    only_trailing_are_left = json.loads(previews[-1].stdout)["only_trailing_are_left"]
    order = ["salvage", "--confirm-ended", "--give-up", *(node["address"] for node in gone)]
    assert only_trailing_are_left or not is_survivor_paused
    if only_trailing_are_left:
        refusal = command(*order, "--keep-in", str(tmp_path))
        assert refusal.returncode != 0 and b"restore --force" in refusal.stdout + refusal.stderr
        assert list(tmp_path.glob("farline-salvage-*/*.perhaps-old.csv"))
        client.set_timeout(1)
        with pytest.raises(farline.TimedOutError):
            client.read(graph, EVERY_ID)
        return idle.close()
    wait_until(lambda: command(*order, "--keep-in", str(tmp_path)).returncode == 0)
    lost = json.loads(command("table", "lost", graph.name).stdout)
    assert client.lost_ids(graph).tolist() == lost
    kept = np.setdiff1d(EVERY_ID, lost)
    assert len(kept) > 0
    assert np.array_equal(client.read(graph, kept), before[kept])
    for call in [
        lambda: client.read(graph, EVERY_ID),
        lambda: client.export(graph),
        lambda: client.update(farline.Update().add(lost[0], total, 1)),
    ]:
        with pytest.raises(farline.LostError, match=f'record {lost[0]} of table "{graph.name}"'):
            call()
    # A client that has not heard of the salvage meets the lost records only at the end of its load.
    lost = client.lost_ids(large)
    kept = np.setdiff1d(np.arange(large.record_count), lost)
    with idle, pytest.raises(farline.LostError):
        idle.load_scattered(large, np.append(kept, lost).astype(int), np.ones(100_000, large.dtype))
    assert not client.read(large, kept)["value"].any()


def assert_all_is_accounted_for(client, graph, before, error):
    """After an IncompleteError from adding 1 to every total in turn."""
    client.set_timeout(60)
    happened = error.outcomes["committed"].copy()
    assert set(error.unknown) == set(np.flatnonzero(error.outcomes["unknown"]))
    for row, update in error.unknown.items():
        happened[row] = bool(client.outcome(update))
    added = np.bincount(np.flatnonzero(happened) % VERTICES, minlength=VERTICES)
    assert np.array_equal(client.export(graph)["total"], before["total"] + added)


def test_unknown_outcomes_are_learnt_later(cluster, client, graph):
    total = graph.field("total")
    # A client that has joined sends an update that takes no lock without waiting for any answer.
    client.update(farline.Update().add(0, total, 0))
    before = client.export(graph)
    client.set_timeout(0.2)
    with stopped(cluster):
        with pytest.raises(farline.UnknownError) as single:
            client.update(farline.Update().add(0, total, 1))
        with pytest.raises(farline.IncompleteError, match="50000 updates: 0 committed") as array:
            client.update_each(farline.Update().add(np.arange(50_000) % VERTICES, total, 1))
        with pytest.raises(farline.TimedOutError):
            client.read(graph, [0])
    client.set_timeout(60)
    before["total"][0] += bool(client.outcome(single.value.update))
    assert_all_is_accounted_for(client, graph, before, array.value)
    for error in (single.value, array.value):
        assert str(pickle.loads(pickle.dumps(error))) == str(error)


def test_a_load_whose_table_is_dropped_midway_says_so(cluster, client, graph):
    # So long a load cannot end before its first record has been seen.
    ids, watcher = np.arange(5_000_000) % VERTICES, farline.Client(cluster)
    dropper = threading.Thread(
        target=lambda: (wait_until(lambda: watcher.read(graph, 0)["label"] == 1), watcher.drop_table(graph))
    )
    dropper.start()
    with pytest.raises(farline.PartialError, match=r"part of the way.*there is no table"):
        client.load_scattered(graph, ids, np.ones(len(ids), graph.dtype))
    dropper.join()


@contextmanager
def interrupted(condition=lambda: True):
    """The signal comes from a Python thread, which can run only if the call has given up the GIL."""
    timer = threading.Timer(0.2, lambda: (wait_until(condition), os.kill(os.getpid(), signal.SIGINT)))
    # A shell has the jobs that it starts in the background ignore this signal.
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt) as interruption:
            timer.start()
            yield interruption
    finally:
        timer.join()
        signal.signal(signal.SIGINT, handler)


def test_ctrl_c_ends_calls_that_would_wait_for_an_hour(cluster, client, graph):
    label, before = graph.field("label"), client.export(graph)
    client.set_timeout(3600)
    with stopped(cluster):
        for call in [
            lambda: client.read(graph, [0]),
            lambda: client.update(farline.Update().set(0, label, 0)),
            lambda: client.transact(lambda transaction: transaction.get(0, label)),
            lambda: client.load(graph, 0, before),
            lambda: client.export(graph),
            lambda: farline.Client(cluster, timeout_seconds=3600),
            client.status,
            client.checkpoint,
        ]:
            with interrupted():
                call()
    # The client is still of use. The update and the load write what is there, since either may have happened.
    client.set_timeout(60)
    assert np.array_equal(client.export(graph), before)


def test_ctrl_c_in_a_long_array_says_what_happened(cluster, client, graph):
    before, watcher = client.export(graph), farline.Client(cluster)
    update = farline.Update().add(np.arange(10_000_000) % VERTICES, graph.field("total"), 1)
    with interrupted(lambda: watcher.read(graph, 0)["total"] > 50) as interruption:
        client.update_each(update)
    error = interruption.value.__cause__
    assert 0 < error.outcomes["committed"].sum() < len(error.outcomes)
    assert_all_is_accounted_for(client, graph, before, error)


def test_an_update_that_meets_a_stop_has_an_error_of_its_own(cluster, client, graph):
    update = farline.Update().add(0, graph.field("total"), 1)
    with subprocess.Popen([PROGRAM, "stop", "--cluster", cluster.name]) as stop:
        with pytest.raises(farline.StoppingError, match="did not happen"):
            while True:
                client.update(update)
        assert stop.wait() == 0


def test_as_many_checkpoints_are_kept_as_were_asked_for(cluster, client, graph):
    names = [client.checkpoint(keep=3)["name"] for _ in range(4)]
    assert farline.restore(cluster, checkpoint=names[-1], force=True)["others"] == names[1:3]
    with pytest.raises(farline.InvalidError, match="at least 1"):
        client.checkpoint(keep=0)


def test_a_checkpoint_is_restored(cluster, client, graph):
    before, name = client.export(graph), client.checkpoint()["name"]
    client.update(farline.Update().set(EVERY_ID, graph.field("label"), 0))
    with pytest.raises(farline.FailedError, match="forced"):
        farline.restore(cluster, checkpoint=name)
    with pytest.raises(farline.FailedError, match="forced"):
        farline.restore(cluster, checkpoint=name, confirm_ended=True)
    assert farline.restore(cluster, checkpoint=name, force=True)["checkpoint"] == name
    assert np.array_equal(client.export(client.open_table(graph.name)), before)


@pytest.mark.parametrize("resends", [False, True])
def test_updates_that_meet_a_long_stop_happen_only_if_that_was_asked_for(cluster, graph, resends):
    program = """
import os, signal, sys, farline
sleeper = farline.Client(sys.argv[1], resend_after_pause=sys.argv[3] == "True")
label = sleeper.open_table(sys.argv[2]).field("label")
print("connected", flush=True)
sys.stdin.readline()
pending = sleeper.submit_update_each(farline.Update().set([0], label, 7))
os.kill(os.getpid(), signal.SIGSTOP)
try:
    print(pending.result()["committed"].all())
except farline.IncompleteError as error:
    print(type(error.__cause__).__name__)
print(sleeper.read(label.table, 0)["label"])
"""
    command = [sys.executable, "-c", program, os.fspath(cluster), graph.name, str(resends)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sleeper:
        assert sleeper.stdout.readline() == "connected\n"
        # So the update cannot happen before the stop, however late that comes.
        with stopped(cluster):
            print(file=sleeper.stdin, flush=True)
            wait_until(lambda: thread_states(sleeper.pid) == {"T"})
        time.sleep(2)
        sleeper.send_signal(signal.SIGCONT)
        assert sleeper.communicate()[0].split() == (["True", "7"] if resends else ["PausedError", "0"])


@pytest.fixture
def cramped_cluster(tmp_path):
    """If it loses a node, the others have no room for that one's shards, and their logs soon fill."""
    name = f"--cluster={tmp_path / 'lab'}"
    subprocess.run([PROGRAM, "up", "--nodes=4", "--memory=16MiB", "--log=1MiB", name], check=True)
    yield tmp_path / "lab"
    subprocess.run([PROGRAM, "down", name], check=True)


def test_updates_that_wait_for_room_keep_no_others_out_of_the_window(cramped_cluster):
    records, shards, rounds = 300_000, 64, 4000
    with farline.Client(cramped_cluster, timeout_seconds=90, resend_after_pause=True) as client:
        table = client.create_table("t", np.dtype([("n", "i8")]), records, counters=["n"])
        os.kill(client.status()["nodes"][3]["pid"], signal.SIGKILL)

        def adding(ids):
            return farline.Update().add(ids, table.field("n"), 1)

        def is_a_shard_closed():
            try:
                with farline.Client(cramped_cluster, timeout_seconds=2) as filler:
                    filler.update_each(adding(random.integers(shards, records, size=8000)))
            except farline.Error as error:
                return "no node has room" in str(error)
            return False

        random = np.random.default_rng(1)
        wait_until(is_a_shard_closed)
        # Some of these records are in shards that still have three replicas.
        ids = np.arange(shards)
        pending = client.submit_update_each(adding(np.tile(ids, rounds)))
        wait_until(lambda: client.read(table, ids)["n"].max() == rounds)
        assert not pending.is_over()
