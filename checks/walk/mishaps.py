"""What can befall a command while it runs."""

import signal
import time
from collections.abc import Callable

import disks
from cluster import BACKGROUND
from machines import Answer, Machine, power_off, say, wait_until
from recovery import Recovery
from world import World

MISHAPS = ["calm", "killed", "paused", "twice", "crash", "reboot"]
LONGEST_PAUSE_SECONDS = 25


def attempt(world: World, mishap: str, word: str, command: Callable[[Machine], Answer]) -> list[Answer]:
    """Runs the command that has this word, and returns its successes."""
    machine, other = world.random.sample(world.cluster.running(), 2)
    # A save takes longer on a busy machine, so the moments after it are counted from its end.
    follows_save, delay_seconds = world.random.random() < 0.6, world.random.random() ** 2
    saved = disks.own_checkpoints(world.machines)[-1:]
    runs = [BACKGROUND.submit(command, machine)]
    if word == "stop" and follows_save:
        wait_until(lambda: runs[0].done() or disks.own_checkpoints(world.machines)[-1:] != saved, 60)
    time.sleep(delay_seconds * {"checkpoint": 0.15, "stop": 0.8}.get(word, 2.0))
    if mishap == "twice":
        runs.append(BACKGROUND.submit(command, other))
    elif mishap == "killed":
        machine.signal(word, signal.SIGKILL)
    elif mishap == "paused":
        machine.signal(word, signal.SIGSTOP)
        if not runs[0].done():
            say(f"the {word} is paused")
            wait_until(Recovery(world).is_done, LONGEST_PAUSE_SECONDS)
            say(f"the {word} wakes")
        machine.signal(word, signal.SIGCONT)
    elif mishap == "crash":
        say(f"the node of {other} crashes")
        other.signal("node", signal.SIGKILL)
    elif mishap == "reboot":
        power_off([other])
        other.boot()
    return [run.result() for run in runs if run.result().status == 0]
