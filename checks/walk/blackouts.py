"""The power cuts of a cluster that keeps a redo log. It must come back with all that `sync` has confirmed."""

import time

import etcd
from machines import boot, power_off, say, wait_until
from recovery import follow_advice, serves
from saving import start_all
from world import PATIENCE_SECONDS, World, change_disk

WAYS = ["calm", "calm", "again", "staggered", "emptied", "empty", "old", "foreign"]


def blackout(world: World, how: str) -> None:
    """Unless a disk has been changed, it gets no command but `start`."""
    cluster, due = world.cluster, world.sync()
    time.sleep(world.random.random())
    power_off(world.members)
    with world.load.held():
        world.judge.roll_back(due)
        if how in ("empty", "old", "foreign"):
            for machine in world.victims():
                change_disk(machine, how)
            return
        if how == "again":
            for _ in range(world.random.randint(1, 3)):
                start_all(world)
                time.sleep(3 * world.random.random())
                power_off(world.members)
        elif how == "staggered":
            boot(world.members[1:])
            cluster.start()
            if wait_until(lambda: world.load.read(world.members[1]), 10):
                world.judge.report("it has gone back by itself", f"though {world.members[0]} was away")
        start_all(world)
    if how == "emptied":
        etcd.empty(world.members)

    def is_back() -> bool:
        cluster.start()
        return serves(world)

    if not wait_until(is_back, PATIENCE_SECONDS):
        say("it has not come back by itself")
        if follow_advice(world):
            world.judge.report("it has needed an operator", f"after a power cut that was {how}")
