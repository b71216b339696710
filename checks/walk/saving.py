"""The steps that save the records, end the cluster, and bring the records back."""

import contextlib
import json

import disks
import table
from machines import boot, power_off, say, wait_until
from mishaps import attempt
from recovery import restore_command
from world import World, change_disk, insist

DISK_FAULTS = ["empty", "old", "foreign", "behind"]


def checkpoint(world: World, how: str) -> None:
    with full_disks(world, how == "full"):
        for _ in range(3):
            attempt(world, how, "checkpoint", world.checkpoint)
            if how in ("crash", "reboot"):
                break


def stop(world: World, how: str) -> None:
    """The operator takes a success at its word, and may switch the machines off at once."""
    with full_disks(world, how == "full"):
        successes = attempt(world, how, "stop", lambda machine: world.cluster.command(machine, "stop --json"))
    # A stop that was paused may speak of a cluster that has been started again since.
    if not successes or how == "paused":
        return
    if how in DISK_FAULTS or world.random.random() < 0.5:
        power_off(world.members)
    with world.load.held():
        for answer in successes:
            if saved := json.loads(answer.json)["checkpoint"]:
                world.confirm(saved, world.judge.due)
    change_disks(world, how)


def power_cut(world: World, how: str) -> None:
    if how == "behind" or world.random.random() < 0.5:
        world.save()
    power_off(world.members)
    with world.load.held():
        world.judge.roll_back()
    change_disks(world, how)
    start_all(world)
    attempt(world, how, "restore", lambda machine: world.cluster.command(machine, restore_command(world)))


def go_back(world: World, how: str) -> None:
    """A forced restore of a cluster that serves. It is run again until it has succeeded."""
    cluster = world.cluster
    named = f"restore --force --checkpoint {disks.own_checkpoints(world.machines)[-1]}"
    with world.load.held():
        world.judge.roll_back()
        if not attempt(world, how, "restore", lambda it: cluster.command(it, named)) or how == "twice":
            insist("a restore succeeded", lambda: cluster.command(world.members[0], named).status == 0)


def drop(world: World, _how: str) -> None:
    """A table that was dropped before a stop must stay away."""
    cluster, machine = world.cluster, world.anyone()

    def is_dropped() -> bool:
        cluster.command(machine, f"table drop {table.NAME}")
        return cluster.ask(machine, "table list --json").json == "[]"

    with world.load.held():
        insist("the table was dropped", is_dropped)
        if cluster.command(machine, "stop").status == 0:
            power_off(world.members)
            start_all(world)
            cluster.command(machine, "restore")
            if cluster.ask(machine, table.READ).status == 0:
                world.judge.report("a dropped table has come back", "after a stop and a plain restore")
                insist("the table was dropped", is_dropped)
        world.create_table()


def start_all(world: World) -> None:
    def have_started() -> bool:
        world.cluster.start()
        return all(machine.runs("node") for machine in world.members) and bool(world.cluster.status())

    boot(world.members)
    wait_until(have_started, 30)


def full_disks(world: World, are_full: bool) -> contextlib.ExitStack:
    stack, random = contextlib.ExitStack(), world.random
    if are_full:
        for machine in random.sample(world.members, random.randint(1, len(world.members))):
            stack.enter_context(disks.full(machine, random.choice([0, 4096, 8192, 16384])))
    return stack


def change_disks(world: World, how: str) -> None:
    """All machines are off."""
    if how == "behind":
        newest = disks.own_checkpoints(world.machines)[-1]
        say(f"{newest} is taken off every disk")
        for machine in world.members:
            disks.shelve(machine, [it for it in disks.checkpoints(machine) if it.name.endswith(newest)])
    elif how in DISK_FAULTS:
        for machine in world.victims():
            change_disk(machine, how)
