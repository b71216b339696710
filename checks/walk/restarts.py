"""Starts from the redo logs that go badly: a fault before the first `sync`, or the wrong disks."""

import signal

import disks
import members
from machines import boot, power_off, say, wait_until
from recovery import follow_advice, recover, serves
from saving import start_all
from world import World, change_disk, insist

# How long the operator follows `status` before noticing that logs are not mounted.
TRUSTING_SECONDS = 8


def cut_power(world: World, confirmed: int) -> None:
    power_off(world.members)
    with world.load.held():
        world.judge.roll_back(confirmed)


def stop(world: World, confirmed: int, words: str = "stop") -> int:
    """Ends with the power off. Returns what is confirmed then, which is everything if the stop succeeded."""
    if world.cluster.command(world.anyone(), words).status != 0:
        cut_power(world, confirmed)
        return confirmed
    power_off(world.members)
    with world.load.held():
        return world.judge.due


def end(world: World) -> int:
    """Ends the cluster in one of the ways that keep what is confirmed, and returns that."""
    confirmed, words = world.sync(), world.random.choice([None, "stop"])
    if words:
        return stop(world, confirmed, words)
    cut_power(world, confirmed)
    return confirmed


def lose_two_logs(world: World) -> None:
    for machine in world.random.sample(world.members, 2):
        disks.unmount_log(machine)


def strike_by_cut(world: World, confirmed: int) -> None:
    cut_power(world, confirmed)
    lose_two_logs(world)


def strike_by_crash(world: World, _confirmed: int) -> None:
    for machine in world.victims():
        say(f"the node of {machine} crashes")
        machine.signal("node", signal.SIGKILL)


def strike_by_stop(world: World, confirmed: int) -> None:
    """From five machines on, one node is silent meanwhile."""
    if len(world.members) >= 5:
        world.anyone().signal("node", signal.SIGSTOP)
    stop(world, confirmed)
    lose_two_logs(world)


def strike_by_drain(world: World, confirmed: int) -> None:
    """A drain that has succeeded says that the others' disks are enough, for all that came before it."""
    leaver, due = world.random.choice(world.members[1:]), world.judge.due
    insist(
        f"{leaver} had left",
        lambda: world.cluster.command(world.members[0], f"drain {leaver.node}").status == 0,
    )
    cut_power(world, confirmed | due)
    world.members.remove(leaver)
    lose_two_logs(world)
    recover(world)
    world.save()


STRIKES = {"cut": strike_by_cut, "crash": strike_by_crash, "stop": strike_by_stop, "drain": strike_by_drain}


def early(world: World, how: str) -> None:
    """The fault comes as soon as a cluster that has been started again has taken an update."""
    if how == "drain":
        members.make_dispensable(world)
    confirmed = end(world)
    start_all(world)

    def is_back() -> bool:
        world.cluster.start()
        return serves(world)

    insist("it had come back by itself", is_back)
    STRIKES[how](world, confirmed)


def unmount(world: World, how: str) -> None:
    """The machines start without some logs. The operator trusts `status`, and only then mounts them."""
    confirmed, size = end(world), len(world.members)
    absent = world.random.sample(world.members, {"two": 2, "most": size - 1, "all": size}[how])
    for machine in absent:
        disks.unmount_log(machine)
    start_all(world)
    wait_until(lambda: follow_advice(world), TRUSTING_SECONDS)
    if len(absent) <= 2:
        recover(world)
        confirmed = world.sync()
    cut_power(world, confirmed)
    for machine in absent:
        disks.mount_log(machine)


def bring_back(world: World, how: str) -> None:
    """Disks that the cluster has gone on without are there again at its next start."""
    if how == "drained":
        members.make_dispensable(world)
        before = list(world.members)
        members.drain(world, "calm")
        end(world)
        world.members.extend([machine for machine in before if machine not in world.members])
        boot(world.members)
        return
    end(world)
    victims = world.victims()
    for machine in victims:
        disks.copy(machine.data, disks.former(machine))
        change_disk(machine, "empty")
    recover(world)
    world.save()
    end(world)
    for machine in victims:
        disks.replace(machine, disks.former(machine))
