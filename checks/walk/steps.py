"""Every step, by a name such as `stop:paused`, and the steps of a seed."""

from collections.abc import Callable
from random import Random

import blackouts
import members
import restarts
import saving
import splits
from mishaps import MISHAPS
from saving import DISK_FAULTS
from splits import ETCD_FAULTS
from world import World

SIZES = [3, 4, 5, 8]
KINDS: dict[str, tuple[Callable[[World, str], None], list[str]]] = {
    "checkpoint": (saving.checkpoint, [*MISHAPS, "full"]),
    "stop": (saving.stop, [*MISHAPS, *DISK_FAULTS, "full"]),
    "power-cut": (saving.power_cut, [*MISHAPS, *DISK_FAULTS]),
    "go-back": (saving.go_back, ["calm", "killed", "twice", "crash"]),
    "drop": (saving.drop, ["calm"]),
    "join": (members.join, ["calm", "empty", "old", "foreign"]),
    "drain": (members.drain, MISHAPS),
    "reboot": (members.reboot, ["calm", "quick", "empty", "old", "foreign"]),
    "split": (splits.split, ["calm", *ETCD_FAULTS] * 2),
    "forget": (splits.forget, [*ETCD_FAULTS] * 2),
    "blackout": (blackouts.blackout, blackouts.WAYS * 3),
    "early": (restarts.early, list(restarts.STRIKES) * 3),
    "unmount": (restarts.unmount, ["two", "most", "all"] * 3),
    "return": (restarts.bring_back, ["replaced", "drained"] * 4),
}
ALL_STEPS = [f"{kind}:{how}" for kind, (_, ways) in KINDS.items() for how in ways]
STEPS = [step for step in ALL_STEPS if not step.startswith(("blackout:", "early:", "unmount:", "return:"))]
# With a log, neither a power cut nor a stop leads to a checkpoint.
LOGGED_STEPS = [step for step in ALL_STEPS if not step.startswith(("power-cut:", "stop:behind"))]


def size_of(seed: int) -> int:
    return SIZES[seed % len(SIZES)]


def draw(seed: int, count: int, keeps_log: bool) -> list[str]:
    return Random(seed).choices(LOGGED_STEPS if keeps_log else STEPS, k=count)


def take(world: World, step: str) -> None:
    kind, how = step.split(":")
    KINDS[kind][0](world, how)
