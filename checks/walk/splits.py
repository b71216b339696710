"""The steps that split the network, and that make etcd forget."""

import contextlib
import re
import time
from collections.abc import Iterator

import etcd
from machines import Machine, boot, power_off, say, wait_until
from recovery import recover
from world import World

ETCD_FAULTS = {"restored": etcd.restore, "emptied": etcd.empty}
OPENED = re.compile(r"a map has opened epoch=(\d+) (members=\d+ trailing=\[.*?\])")


def split(world: World, how: str) -> None:
    """If only the nodes' port is cut, both sides reach etcd. Clients go on asking on both sides."""
    random = world.random
    few = random.sample(world.members, random.randint(1, len(world.members) // 2))
    rest = [machine for machine in world.members if machine not in few]
    # Only three machines can acknowledge an update, so the operator adds one to a side that has two.
    added = [machine for machine in world.machines if machine not in world.members][: len(rest) < 3]
    boot(added)
    rest += added
    with distinct_epochs(world):
        hosts = etcd.back_up(world.members)
        with cut(few, rest, random.choice(["7400", "7400", "1-65535"])):
            # The few may sleep through what etcd forgets, and the rest be too late to put their map back.
            sleepers, late = random.choice([(few, rest), (few, rest), ([], rest), ([], [])])
            with contextlib.ExitStack() as lateness:
                with etcd.frozen(sleepers, "node"):
                    for machine in added:
                        world.cluster.join(machine)
                        world.members.append(machine)
                        wait_until(lambda: world.load.update(rest[0]), 10)
                    time.sleep(random.uniform(0.2, 8))
                    if how in ETCD_FAULTS:
                        lateness.enter_context(etcd.frozen(late, "node"))
                        ETCD_FAULTS[how](hosts)
                time.sleep(random.uniform(3, 12))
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
