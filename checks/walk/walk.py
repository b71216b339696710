#!/usr/bin/env python3
"""One walk. It exits with 0 if every promise held, 1 if one was broken, and 2 if it could not run."""

import argparse
import shutil
from pathlib import Path

import disks
import etcd
import steps
from cluster import Stalled
from judge import Judge
from machines import elapsed_seconds, folder, in_namespaces, say
from recovery import begin_anew, recover
from world import World, insist


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--length", type=int, default=8, help="how many steps to draw")
    parser.add_argument("--seconds", type=float, default=1500, help="begin no step after this time")
    parser.add_argument(
        "--steps", nargs="+", choices=steps.ALL_STEPS, metavar="STEP", help="take these instead"
    )
    parser.add_argument(
        "--machines", type=int, choices=[*steps.SIZES, 9, 10], help="in place of the seed's number"
    )
    parser.add_argument(
        "--keep", type=Path, help="a folder for the record of requests and the machines' logs"
    )
    parser.add_argument(
        "--despite", action="append", default=[], metavar="WORDS", help="pass such a breach by"
    )
    parser.add_argument(
        "--redo", action=argparse.BooleanOptionalAction, default=True, help="whether the nodes keep logs"
    )
    return parser.parse_args()


def walk(world: World, seed: int, route: list[str], seconds: float) -> None:
    world.cluster.found()
    insist("the cluster had formed", world.cluster.has_formed)
    world.create_table()
    for index, step in enumerate(route):
        # However often the last step has had to try, this one makes the same choices.
        world.random.seed(f"{seed} {index}")
        for machine in world.members:
            if not disks.image(machine).exists():
                with etcd.frozen([machine], "supervisor", "etcd"):
                    disks.copy(machine.data, disks.image(machine))
        recover(world)
        world.steps_taken += 1
        say(f"== step {index + 1}: {step} on {world.members}")
        steps.take(world, step)
        recover(world)
        if disks.shelves() or not world.is_saved_thrice:
            world.save()
        world.load.check()
        if world.judge.broken or elapsed_seconds() > seconds:
            return


def keep_logs(world: World, kept: Path) -> None:
    for machine in world.machines:
        for log in machine.data.glob("start/*.log"):
            shutil.copy(log, kept / f"{machine}-{log.name}")


def conclude(arguments: argparse.Namespace) -> tuple[int, str]:
    kept, verdict = arguments.keep or folder(), "held"
    kept.mkdir(parents=True, exist_ok=True)
    route = arguments.steps or steps.draw(arguments.seed, arguments.length, arguments.redo)
    judge = Judge(arguments.despite)
    size = arguments.machines or steps.size_of(arguments.seed)
    world = World(size, judge, kept / "requests.log", arguments.redo)
    try:
        try:
            walk(world, arguments.seed, route, arguments.seconds)
        finally:
            keep_logs(world, kept)
    except Stalled as stall:
        verdict = f"stalled, since {stall}, but what was saved could be had"
        world.cluster.command(world.cluster.running()[0], "status")
        if not world.last_confirmed:
            raise
        if arguments.redo:
            judge.report("it has stalled, with all but two disks at most", str(stall))
        if not judge.broken and not begin_anew(world):
            judge.report("what was saved cannot be had", f"{stall}, and a new cluster did not restore it")
    if judge.broken:
        return 1, "broken: " + "; ".join(f"{promise} ({words})" for promise, words in judge.broken.items())
    load = f"{judge.acknowledged} updates and {judge.reads} reads"
    return 0, f"{verdict}: {world.steps_taken} steps on {world.size} machines, with {load}"


if __name__ == "__main__":
    ARGUMENTS = parse_arguments()
    in_namespaces(lambda: conclude(ARGUMENTS))
