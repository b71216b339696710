"""How the operator gets the cluster to serve again after a step. With logs, `status` is the only guide."""

import re
import shutil
import signal
import time

import disks
from cluster import Stalled
from machines import boot, power_off, say, wait_until
from world import PATIENCE_SECONDS, World, insist

# How long a cluster is left to come back by itself before the operator tries a restore.
GRACE_SECONDS = 6


def restore_command(world: World, checkpoint: str = "") -> str:
    """It is always safe: it gives up no member that answers, and no table of a cluster that serves."""
    checkpoint = checkpoint or disks.own_checkpoints(world.machines)[-1]
    return f"restore --checkpoint {checkpoint} --confirm-ended --nodes {len(world.members)}"


def shelf_options() -> str:
    return "".join(f" --from {shelf}" for shelf in disks.shelves())


def serves(world: World) -> bool:
    machine = world.cluster.running()[0]
    return world.load.read(machine) and world.load.update(machine)


def follow_advice(world: World) -> bool:
    """Runs whatever command `status` prints on a line of its own, and says whether one has succeeded.

    Or it runs the `repair`: every machine is on and in reach, so the members that are missing have ended.
    """
    first = world.members[0]
    advice = world.cluster.command(first, "status", 40).output
    offers = re.findall(r"^ +farline (.*)", advice, re.MULTILINE)
    if not offers and "farline repair --confirm-ended" in advice:
        offers = ["repair --confirm-ended"]
    return 0 in [world.cluster.command(first, offer, 60).status for offer in offers]


class Recovery:
    def __init__(self, world: World) -> None:
        self._world, self._restores, self._since = world, 0, time.monotonic()

    def is_done(self) -> bool:
        """Does whatever is due next."""
        world, cluster = self._world, self._world.cluster
        boot(world.members)
        cluster.start()
        if serves(world):
            self._since = time.monotonic()
            return cluster.is_well()
        if time.monotonic() > self._since + GRACE_SECONDS:
            if world.judge.broken and self._restores:
                raise Stalled("a promise is broken")
            self._end_idle_supervisors()
            if not cluster.keeps_log:
                self._restore()
            elif all(machine.runs("node") for machine in world.members):
                follow_advice(world)
        return False

    def _end_idle_supervisors(self) -> None:
        """They would wait a minute for a stop that was killed or paused after it had ended the nodes."""
        world = self._world
        with world.load.held():
            if not any(machine.runs("node") for machine in world.members):
                for machine in world.members:
                    machine.signal("supervisor", signal.SIGKILL)
                world.cluster.start()

    def _restore(self) -> None:
        """Every second one has the disks that were taken away."""
        world = self._world
        shelves = shelf_options() if self._restores % 2 else ""
        world.cluster.command(world.members[0], restore_command(world) + shelves, 40)
        self._restores += 1


def recover(world: World) -> None:
    insist("the cluster served, and its status was well", Recovery(world).is_done)


def begin_anew(world: World) -> bool:
    """The manual's last resort: a new cluster on the same disks. Says whether that serves the table."""
    say("a new cluster is started on the same disks")
    with world.load.held():
        power_off(world.machines)
        world.judge.roll_back()
        world.judge.may_be_absent = True
        for machine in world.machines:
            disks.replace(machine, None)
            shutil.rmtree(machine.secret.parent, ignore_errors=True)
        boot(world.members)
        world.cluster.found()
        insist("the new cluster had formed", world.cluster.has_formed)

        def restore() -> bool:
            first = world.members[0]
            for name in reversed(disks.own_checkpoints(world.machines)):
                words = restore_command(world, name) + shelf_options()
                if world.cluster.command(first, words).status == 0 or name == world.last_confirmed:
                    break
            return world.load.read(first)

        return wait_until(restore, 2 * PATIENCE_SECONDS)
