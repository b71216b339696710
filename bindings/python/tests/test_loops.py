"""Drawn loops of tasks end right, though members are killed, paused and joined at any call."""

import random
import signal
import subprocess
import sys
import threading
import time

import looping_member
import numpy as np
import pytest

NEVER = 10**9


def run_loop(cluster, client, name, seed, manner):
    """Returns the faults that have struck."""
    table = client.create_table(name, [(it, "i8") for it in ("done", "latest", "late")], looping_member.CELLS)
    draw, members, watchers, struck = random.Random(seed), [], [], []

    def start(fault="none", call=NEVER):
        command = [
            sys.executable,
            looping_member.__file__,
            cluster,
            name,
            str(seed),
            manner,
            fault,
            str(call),
        ]
        members.append(member := subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        watcher = threading.Thread(target=watch, args=[member], daemon=True)
        watcher.start()
        watchers.append((watcher, member, fault))

    def watch(member):
        with member:
            if fault := member.stdout.readline().strip():
                struck.append(fault)
                start()
            while fault == "pause" and member.poll() is None:
                time.sleep(2)
                member.send_signal(signal.SIGCONT)

    try:
        # Every member makes 16 calls or more, so the first fault is sure to strike.
        for fault, calls in zip(draw.sample(["kill", "pause", "join"], 3), [16, 60, 60], strict=True):
            start(fault, draw.randrange(2 * calls))
        for watcher, member, fault in watchers:
            watcher.join(120)
            assert member.returncode in ([0, -signal.SIGKILL] if fault == "kill" else [0])
    finally:
        for member in members:
            member.kill()

    setup, stages = looping_member.draw_loop(str(seed))
    expected, found = np.zeros(looping_member.CELLS), client.export(table)
    for kind, _, cells in [setup, *(step for steps in stages for step in steps)]:
        expected[list(cells)] = sum(100**job for job in range(looping_member.JOBS)) if kind == "tasks" else 1
    assert np.array_equal(found["done"], expected)
    assert not found["late"].any()
    return struck


@pytest.mark.parametrize(("seed", "manner"), list(enumerate(2 * ["threads", "asyncio"])))
def test_a_drawn_loop_does_each_task_once(cluster, client, name, seed, manner):
    assert run_loop(cluster, client, name, seed, manner)
