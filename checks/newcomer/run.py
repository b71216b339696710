#!/usr/bin/env python3
"""Does what a lab that is new to farline does, from the wheel on, and through its first disasters.

    checks/newcomer/run.py WHEEL FARLINE_MACHINES [STORY...]

Each scene has machines of its own, which `farline-machines` makes. It ends in a power cut, and the next
scene of its story finds the same disks. Started by root, it becomes the user `nobody`.
"""

import json
import os
import pwd
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from machines import Machine, printed, wait_until

HERE = Path(__file__).resolve().parent
LEDGER = f"python {HERE}/ledger.py"
SECRET = ".config/farline/lab.secret"
CLIQUES, CLIQUE_SIZE = 500, 40
COST_MAX = 0.2


def start(machines: list[Machine], options: str) -> str:
    """Runs the two commands, and returns what the last machine has printed."""
    first = machines[0].run(f"farline start --memory 2GiB {options}")
    Path("profile").write_text(printed(first, "export"))
    joining = f"{printed(first, 'farline start')} < {machines[0].home / SECRET}"
    return [machine.run(joining) for machine in machines[1:5]][-1]


def bench(machine: Machine, options: str) -> subprocess.Popen[str]:
    process = machine.spawn(f"exec farline bench moves --json {options} 2>&1")
    assert process.stdout and "measuring\n" in process.stdout
    return process


def finish(load: subprocess.Popen[str]) -> None:
    output = load.communicate()[0]
    assert load.returncode == 0, output
    report = json.loads(output.splitlines()[-1])
    print({name: report[name] for name in ("moves_per_s", "move_p99_ms", "longest_stall_ms", "violations")})
    assert report["violations"] == 0 and report["longest_stall_ms"] < 5000


def await_checkpoint(machine: Machine) -> None:
    now = time.time() * 1000
    wait_until(
        "a checkpoint is taken", lambda: (machine.status()["checkpoint"]["unix_milliseconds"] or 0) > now
    )


def first_day(machines: list[Machine]) -> None:
    machines[0].run("[ $(id -u) != 0 ] && farline --version")
    assert "5 nodes are serving" in start(machines, "--redo off --checkpoint-every 5s")
    secret = (machines[0].home / SECRET).read_bytes().strip()
    for machine in machines[:5]:
        assert all(secret not in (it / "cmdline").read_bytes() for it in machine.processes())
        for path in filter(lambda it: it.is_file() and it.stat().st_mode & 0o077, machine.home.rglob("*")):
            assert secret not in path.read_bytes() and b"PRIVATE KEY" not in path.read_bytes(), path

    count = CLIQUES * CLIQUE_SIZE
    edges = [(one, other) for one in range(count) for other in range(one - one % CLIQUE_SIZE, one)]
    edges += [(one, (one + CLIQUE_SIZE) % count) for one in range(0, count, CLIQUE_SIZE)]
    (machines[0].home / "edges.txt").write_text("".join(f"{one} {other}\n" for one, other in edges))
    machines[0].run("farline louvain edges.txt --workers 2 --out found.txt")
    found = [line.split() for line in (machines[0].home / "found.txt").read_text().splitlines()]
    pairs = {(int(vertex) // CLIQUE_SIZE, label) for vertex, label in found}
    assert len(found) == count and len(pairs) == len({label for _, label in found}) == CLIQUES

    machines[1].spawn(f"sleep infinity | {LEDGER} run")
    bench(machines[2], "--records 200000 --workers 2 --seconds 600")
    wait_until("the ledger is in use", (machines[1].home / "acknowledged").exists)
    await_checkpoint(machines[0])
    time.sleep(2)


def after_the_power_cut(machines: list[Machine]) -> None:
    second = machines[1]
    assert "have been restarted" in start(machines, "--redo off --checkpoint-every 5s")
    command = printed(second.run("farline status", status=1), "farline restore")
    taken = json.loads(second.run(f"{command} --json"))["unix_milliseconds"] / 1000
    notes = [line.split() for line in (second.home / "acknowledged").read_text().splitlines()]
    owed = max(int(step) for step, acknowledged in notes if float(acknowledged) < taken)
    print(f"{owed} steps were acknowledged before the checkpoint, and {len(notes)} before the power cut")
    assert owed <= int(second.run(f"{LEDGER} check")) <= len(notes) + 1

    ledger, load = (
        second.spawn(f"{LEDGER} run"),
        bench(machines[2], "--records 200000 --workers 2 --seconds 15"),
    )
    machines[0].destroy()
    wait_until("four machines have three copies", lambda: second.is_whole(4))
    finish(load)
    await_checkpoint(second)
    victim = second.status()["nodes"][0]["pid"]
    second.run(f"kill -KILL {victim}")
    wait_until(
        "a killed node is replaced", lambda: victim not in [it["pid"] for it in second.status()["nodes"]]
    )
    wait_until("it has its share again", lambda: second.is_whole(4))

    name = printed(second.run("farline start"), "export").split("=")[1]
    machines[5].run(f"farline start --memory 2GiB --join {name} < {second.home / SECRET}")
    members = second.home / f"{SECRET}.etcd"
    wait_until("a new machine has the first one's seat in etcd", lambda: "10.9.0.6:" in members.read_text())
    wait_until("five machines have three copies", lambda: second.is_whole(5))
    for machine in machines[3:5]:
        machine.destroy()
    wait_until("three machines have three copies", lambda: second.is_whole(3))
    Path("steps").write_text(ledger.communicate()[0])
    assert ledger.returncode == 0
    second.run("farline stop")
    wait_until("only its holder is left on a machine", lambda: len(machines[5].processes()) == 1)


def after_the_stop(machines: list[Machine]) -> None:
    assert "with the cluster's tables" in [machines[it].run("farline start") for it in (1, 2, 5)][-1]
    assert machines[5].run(f"{LEDGER} check") == Path("steps").read_text()


def cost(machines: list[Machine]) -> None:
    """Times with and without a checkpoint alternate, since the rate drifts."""
    start(machines, "--agent-threads 1")
    bench(machines[0], "--records 4000000 --workers 4 --seconds 600")
    moves, seconds = [0, 0], [0.0, 0.0]

    def look() -> tuple[int, float]:
        nodes = machines[1].status()["nodes"]
        return sum(node["activity"]["totals"]["updates_committed"] for node in nodes), time.monotonic()

    for is_saving in [False, True] * 5 + [False]:
        before, _, after = look(), machines[1].run("farline checkpoint" if is_saving else "sleep 4"), look()
        moves[is_saving] += after[0] - before[0]
        seconds[is_saving] += after[1] - before[1]
    without, during = (count / span for count, span in zip(moves, seconds, strict=True))
    print(
        f"{without:.0f} moves a second, and {during:.0f} during a checkpoint: {1 - during / without:.1%} less"
    )
    assert during > (1 - COST_MAX) * without


def full_disk(machines: list[Machine]) -> None:
    """Every machine's disk is small, and has etcd's data too."""
    for machine in machines[:5]:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", machine.home], check=True)
    first = machines[0]
    start(machines, "--redo off --checkpoint-every 3s")
    first.run("farline table create kept --records 9 label:u64 && farline update kept 7.label=42")
    asked_for = json.loads(first.run("farline checkpoint --json"))["name"]
    load = bench(first, "--records 400000 --workers 2 --seconds 30")
    await_checkpoint(first)
    for machine in machines[1:5]:
        machine.run(f"fallocate --length {shutil.disk_usage(machine.home).free - (1 << 20)} filling")
    first.run("cat /dev/zero > filling", status=1)
    wait_until("a checkpoint fails", lambda: "has no room" in str(first.status()["checkpoint"]["failure"]))
    assert "its disk has no room" in first.run("farline status")
    assert "its disk has no room" in first.run("farline checkpoint 2>&1", status=1)
    last = first.status()["checkpoint"]["last"]
    finish(load)
    for index, checkpoint in enumerate([asked_for, last]):
        first.run(f"farline restore --checkpoint {checkpoint} --table kept --as copy-{index}")
        assert first.run(f"farline get copy-{index} 7") == "7: label=42\n"
    first.run(f"farline restore --force --checkpoint {last}")
    machines[4].destroy()
    wait_until("the others go on without a machine", lambda: first.is_whole(4))
    for machine in machines[:4]:
        machine.run("rm filling")
    await_checkpoint(first)
    assert first.status()["checkpoint"]["failure"] is None


STORIES = {"disasters": [first_day, after_the_power_cut, after_the_stop], "cost": [cost], "disk": [full_disk]}


def main(wheel: str, program: str, *stories: str) -> None:
    with tempfile.TemporaryDirectory(prefix="farline-newcomer-") as work:
        wheel, program = (str(shutil.copy(path, work)) for path in (wheel, program))
        shutil.copytree(HERE, f"{work}/scripts")
        if os.geteuid() == 0:
            nobody = pwd.getpwnam("nobody")
            subprocess.run(["chown", "-R", "nobody", work], check=True)
            os.setgroups([])
            os.setgid(nobody.pw_gid)
            os.setuid(nobody.pw_uid)
        os.environ |= {"HOME": work, "PATH": "/usr/bin:/bin:/usr/sbin:/sbin", "PYTHONUNBUFFERED": "1"}
        subprocess.run(["python3", "-m", "venv", "venv"], cwd=work, check=True)
        subprocess.run(
            ["venv/bin/pip", "install", "--quiet", "--only-binary=:all:", wheel], cwd=work, check=True
        )
        for story in stories or STORIES:
            os.mkdir(f"{work}/{story}")
            for index in range(len(STORIES[story])):
                scene = ["python3", f"{work}/scripts/run.py", story, str(index)]
                subprocess.run([program, "6", *scene], cwd=f"{work}/{story}", check=True)
            shutil.rmtree(f"{work}/{story}")


if __name__ == "__main__":
    if "FARLINE_LAB_MACHINES" in os.environ:
        STORIES[sys.argv[1]][int(sys.argv[2])]([Machine(number) for number in range(6)])
    else:
        main(*sys.argv[1:])
