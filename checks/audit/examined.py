"""The scenarios that have the examiner's clients beside the audit's own. NAME:SEED gives other draws."""

import random
import shutil
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from signal import SIGKILL

from examiner import Examiner
from lab import Lab, sleep
from scenarios import ALL, LINES, at_random, held_faults, on, storm

Faults = Callable[[Lab, Examiner], object]


def examine(lab: Lab, faults: Faults, pages_per_s: int, members: int, rows: str) -> Callable[[], None]:
    """The examiner's clients are stopped and killed throughout, beside the faults that the name tells."""
    examiner = Examiner(lab, pages_per_s, members)
    examiner.start()
    try:
        faults(lab, examiner)
    finally:
        examiner.end()
        examiner.read_all()

    def last_checks() -> None:
        is_whole = all(held for ids, held, _ in lab.checks if {"B3", "D4"} & set(ids.split()))
        lab.expect(rows, is_whole, "nothing lost, and whole again")

    return last_checks


def lag(lab: Lab, _: Examiner, rounds: int = 10) -> None:
    """Some members keep stalling, mostly too briefly to be set aside. Meanwhile one or two crash or pause."""
    draws = random.Random(lab.seed)
    for _round in range(rounds):
        order = lab.ranks()
        slow = draws.sample(order, draws.randint(1, max(2, lab.nodes // 8)))
        for host in slow:
            lab.stutter(host, draws.choice([5, 15, 40, 90, 200]), draws.choice([20, 100, 400]))
        with ExitStack() as excuses:
            for _turn in range(draws.randint(1, 3)):
                sleep(draws.uniform(0.3, 1))
                # One writer's posts to one holder are held up, while its others go on.
                client = draws.choice(["c0", "c0", "c1"])
                excuses.enter_context(lab.excused(clients=on(client)))
                lab.drop(draws.choice(order), f"ip saddr {lab.ip[client]} numgen random mod 100 < 30")
            sleep(draws.uniform(0, 0.4))
            victims = {draws.choice([order[0], draws.choice(slow), *draws.sample(order, 3)]) for _ in "12"}
            for host in sorted(victims):
                wait = lab.watch()
                strikes: list[Callable[[str], None]] = [lab.kill, lab.kill, lab.stop]
                draws.choice(strikes)(host)
                wait(draws.choice(LINES), draws.choice([0, 0, 0.5]))
            sleep(draws.choice([0.1, 0.5, 1]))
            lab.heal()
        sleep(draws.choice([0, 1, 2.5]))
        lab.wake(*slow, *victims)
        lab.start(*(host for host in victims if lab.node[host] in lab.ended_by_us))
        lab.whole(active=lab.nodes < 32)


def crash_ahead(lab: Lab, _: Examiner, rounds: int = 8) -> None:
    """A holder of some shard stands still, with up to a third of all. The two others crash meanwhile."""
    draws = random.Random(lab.seed)
    for _round in range(rounds):
        order = lab.ranks()
        holders = draws.choice(lab.holders()[0])
        laggard = draws.choice([host for host in holders if host != order[0]])
        ahead = [host for host in holders if host != laggard]
        others = [host for host in order[1:] if host not in holders]
        behind = [laggard, *draws.sample(others, draws.randrange(lab.nodes // 3))]
        lab.stop(*behind)
        sleep(draws.choice([0.05, 0.15, 0.4, 0.8]))
        for host in ahead:
            wait = lab.watch()
            lab.kill(host)
            wait(draws.choice(LINES[:4]), draws.choice([0, 0, 0.3]))
        lab.wake(*behind)
        lab.whole(lab.nodes - len(ahead), active=False)
        lab.start(*ahead)
        lab.whole()


def stop_and_restore(lab: Lab, examiner: Examiner) -> None:
    """`farline stop` under load, with a member that is slow or dies. The history must just go on."""
    draws = random.Random(lab.seed)
    lab.signal_clients(".*-(rec|snap|load)", SIGKILL)
    for _ in range(4):
        sleep(draws.uniform(2, 5))
        slow, victim = draws.sample(lab.ranks()[:4], 2)
        lab.stutter(slow, draws.choice([15, 90, 400]), 100)
        sleep(draws.random())
        with lab.excused():
            command = lab.spawn("op", "op", f"{lab.farline} stop")
            sleep(draws.choice([0, 0.03, 0.1, 0.3]))
            lab.kill(victim)
            lab.expect("D123", command.wait(120) == 0, f"stop ended with status {command.returncode}")
            lab.wake(slow)
            examiner.end(0.3)
            lab.kill(*lab.members)
            lab.start(*lab.members)
            text = lab.call("farline restore")
            lab.expect("D123", lab.code == 0, text)
            lab.whole()
        examiner.start()
    sleep(3)


def etcd_goes_back(lab: Lab, _: Examiner) -> None:
    """etcd is given a copy of its data from some failovers ago, or none. Then a node dies."""
    draws, data, old = random.Random(lab.seed), lab.scratch / "etcd-e", lab.scratch / "old"

    def restart(*changes: Callable[[], object]) -> None:
        lab.etcd["e"].kill()
        lab.etcd["e"].wait()
        for change in changes:
            change()
        lab.start_etcd("e")
        lab.fault("etcd starts again")
        while '"health":"true"' not in lab.get("e", "2379/health") and lab.etcd["e"].poll() is None:
            sleep(0.02)

    for is_emptied in [False, True] * 3:
        if not is_emptied:
            restart(partial(shutil.copytree, data, old))
        for is_second in [False, True]:
            victims = draws.sample(lab.ranks()[:4], draws.randint(1, 2))
            if is_second:
                restart(partial(shutil.rmtree, data), *[partial(old.rename, data)] * (not is_emptied))
                sleep(draws.choice([0, 0.5, 1.5]))
            lab.kill(*victims)
            lab.whole(lab.nodes - len(victims))
            lab.start(*victims)
            lab.whole()


def add(
    name: str, faults: Faults, pages_per_s: int = 800, members: int = 0, rows: str = "D4", **options: object
) -> None:
    usual = {"ballast": 0, "rate": 10_000, "exports": False, "hasty": False, "envelope": False}
    ALL[f"examined-{name}"] = (examine, (faults, pages_per_s, members, rows), usual | options, False)


add("writers", lambda _lab, _examiner: sleep(25), members=3)
add("lagging", lag)
add("lagging-nine", lag, nodes=9, local_clients=False)
add("lagging-harsh", lag, members=3, nodes=7, local_clients=False, disorder="harsh")
add("random", lambda lab, _: at_random(lab, 2, 6), members=3)
add("storm", lambda lab, _: storm(lab))
add("held-faults", lambda lab, _: held_faults(lab), 300)
add("stop", stop_and_restore, members=3, rows="D123")
add("etcd-goes-back", etcd_goes_back, rows="D124")
add("round-nine", lag, members=3, nodes=9, goes_round=True, local_clients=False)
add("round-sixteen", lag, 500, nodes=16, goes_round=True, local_clients=False, rate=4000)
add("round-ahead-eight", crash_ahead, nodes=8, goes_round=True, local_clients=False)
add("round-ahead-twelve", crash_ahead, nodes=12, goes_round=True, local_clients=False, disorder="harsh")
add("twenty", lag, 500, nodes=20, local_clients=False, rate=4000)
add("forty", partial(lag, rounds=6), 300, 3, nodes=40, local_clients=False, rate=2000)
add("hundred-and-thirty", partial(lag, rounds=4), 100, nodes=130, local_clients=False, loaders=0)
