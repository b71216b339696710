"""The steps that split the network, and that make etcd forget."""

import contextlib
import re
import time
from collections.abc import Iterator

import etcd
from machines import Machine, power_off, say
from recovery import recover
from world import World

ETCD_FAULTS = {"restored": etcd.restore, "emptied": etcd.empty}
OPENED = re.compile(r"a map has opened epoch=(\d+) (members=\d+ trailing=\[.*?\])")


def split(world: World, how: str) -> None:
    """If only the nodes' port is cut, both sides reach etcd. Clients go on asking on both sides."""
    random = world.random
    few = random.sample(world.members, random.randint(1, len(world.members) // 2))
    rest = [machine for machine in world.members if machine not in few]
    with distinct_epochs(world):
        hosts = etcd.back_up(world.members)
        with cut(few, rest, random.choice(["7400", "7400", "1-65535"])):
            time.sleep(random.uniform(0.2, 8))
            if how in ETCD_FAULTS:
                # The side that has gone on may be too late to put its map back.
                with etcd.frozen(random.choice([rest, []]), "node"):
                    ETCD_FAULTS[how](hosts)
                    time.sleep(random.uniform(3, 10))
                time.sleep(random.uniform(0, 3))
        recover(world)


def forget(world: World, how: str) -> None:
    """etcd forgets at some moment of a machine's reboot."""
    with distinct_epochs(world):
        hosts, victim = etcd.back_up(world.members), world.anyone()
        power_off([victim])
        victim.boot()
        time.sleep(world.random.uniform(0, 3))
        ETCD_FAULTS[how](hosts)
        recover(world)


@contextlib.contextmanager
def cut(these: list[Machine], those: list[Machine], ports: str) -> Iterator[None]:
    say(f"{these} are cut off from {those} on the ports {ports}")
    for near, far in [(these, those), (those, these)]:
        sources = ",".join(machine.address for machine in far)
        rules = "".join(f"ip saddr {{ {sources} }} tcp {end} {ports} drop; " for end in ("sport", "dport"))
        for machine in near:
            machine.must(f"nft 'table cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}'")
    yield
    for machine in these + those:
        machine.must("nft delete table cut")
    say("the network is whole again")


@contextlib.contextmanager
def distinct_epochs(world: World) -> Iterator[None]:
    """All nodes that open an epoch meanwhile must log the same members. A restore counts from 1 again."""
    logs = [machine.data / "start/node.log" for machine in world.members]
    sizes = [log.stat().st_size for log in logs]
    yield
    maps: dict[str, str] = {}
    for log, size in zip(logs, sizes, strict=True):
        for epoch, words in OPENED.findall(log.read_bytes()[size:].decode(errors="replace")):
            if maps.setdefault(epoch, words) != words:
                world.judge.report("an epoch was used twice", f"{epoch} had {maps[epoch]}, and {words}")
