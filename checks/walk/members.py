"""The steps in which machines come and go."""

from machines import boot, power_off, say
from mishaps import attempt
from recovery import recover, serves
from world import World, change_disk, insist


def join(world: World, how: str) -> None:
    """A machine that was drained may come back with the disk that it had."""
    if len(world.members) == len(world.machines):
        drain(world, "calm")
    machine = world.random.choice([it for it in world.machines if it not in world.members])
    if how != "calm":
        change_disk(machine, how)
    say(f"{machine} joins")
    boot([machine])
    world.cluster.join(machine)
    world.members.append(machine)


def make_dispensable(world: World) -> None:
    """Afterwards a member may be drained."""
    if len(world.members) <= max(3, world.size - 1):
        join(world, "calm")
        recover(world)


def drain(world: World, how: str) -> None:
    """The machine is switched off as soon as a command has succeeded."""
    make_dispensable(world)
    cluster, leaver = world.cluster, world.anyone()
    words = f"drain {leaver.node}"

    def has_left() -> bool:
        cluster.start()
        return not leaver.runs("supervisor") or cluster.command(world.members[0], words).status == 0

    world.members.remove(leaver)
    if not attempt(world, how, "drain", lambda machine: cluster.command(machine, words)):
        insist(f"{leaver} had left", has_left)
    power_off([leaver])
    recover(world)
    world.save()


def reboot(world: World, how: str) -> None:
    """The status has just been well, so five machines or more must serve without any two of them."""
    victims = world.random.sample(world.members, 2) if len(world.members) >= 5 else world.victims()
    power_off(victims)
    if len(world.members) > 3 and how != "quick":
        insist(f"the cluster served without {victims}", lambda: serves(world))
    if how not in ("calm", "quick"):
        for machine in victims:
            change_disk(machine, how)
