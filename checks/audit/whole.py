#!/usr/bin/env python3
"""Runs every check of every row of promises.md in lanes, and gives each row a verdict. See README.md.

    whole.py OUT SEED CORES...    one lane for each CORES, such as 0-3 4-7. What OUT has a result for is not run again
    whole.py OUT                  only prints the tables of a verdict, also while the lanes run

Exit status: 0 if no row is broken, 1 if one is, 2 if none is but a check could not run."""
import sys

sys.dont_write_bytecode = True
import inspect, os, re, subprocess as sp, time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from queue import SimpleQueue
import attack, examined, job, scenarios
from build import HERE
sys.path.append(str(HERE.parent / "lab"))
import namespaces

REVIEW = os.environ.get("AUDIT_REVIEW")
APART = " ".join(namespaces.APART) + " sh -c 'ip link set lo up; {}; exit $?'"
STORIES = "cargo test --locked -p farline-protocol --all-features --test stories"
# The rows that each known bug breaks, by words of its heading. Its tests are those of checks/known/README.md, but for the scenarios and the simulator's.
KNOWN = {"third crash": "B7 W9", "as it publishes": "D42 D94", "every cut": "D42", "both partners": "B7 W5", "no node has room": "B7 D1 W7", "Later snapshots": "D63",
         "with its watcher": "D67", "are rebooted": "B7 W8", "copy of a running": "B4 B8 W22", "its own checkpoint": "D85", "snapshot can end": "D34 D63",
         "etcd is restored": "B4 B8", "A salvage": "B3", "end every node": "B3", "brief stop": "B5", "reach etcd": "B7", "32 nodes": "B7", "growth of a table": "B7", "hot records": "B11",
         "never learn": "D27", "no pause": "D29", "by mistake": "B4 B8 W16"}
# Scripts of the review, which exit with 1 if their bug shows.
SCRIPTS = {
    "D85": "operator/restore-trusts-clock operator/interrupted-restore-loses-checkpoint",
    "D86": "operator/checkpoint-saves-half-a-restore operator/second-restore-drops-live-tables",
    "D47": "operator/restore-behind-firewall operator/restore-wipes-survivors",
    "D87": "resources/drain-never-resumes",
    "D89": "operator/full-disk-kills-nodes operator/hung-disk-hangs-checkpoint resources/stalled-log",
    "D90": "resources/clients-use-up-descriptors",
    "D92": "transport/wire-freed-port",
    "D42 D94": "connectors/louvain-swapped-labels connectors/louvain-failed-run-replaces-output",
    "D67": "connectors/louvain-killed-leaves-tables",
    "D95": "connectors/py-busy-thread-pauses-others connectors/py-result-after-close",
}
# Rows that hold if another does in certain scenarios.
FOLLOW = {
    "D70": "B7 shared-route", "D71": "B7 bad-client-host",
    "D76": "B7 no-new-connections*", "D78": "B7 crawling-link* pause-nodes", "D101": "B7 no-descriptors*", "D63": "D34 trail-and-return",
    "D109": "D62 open-no-connections", "D111": "D70 ferry-on-shared-route", "W21": "D110 left-behind",
    "W1": "B7 overload-*", "W2": "B7 kill-staggered held-faults*", "W3": "B7 slow-three stutter-three", "W4": "B7 power-with-etcd*",
    "W5": "B7 slow-*kill-two long-log-*", "W6": "B7 one-link* client-cut-* *shared-route", "W7": "B7 no-room", "W8": "B7 last-two-*",
    "W9": "B3 third-crash-in-rebuild", "W10": "B3 *trail-kill-two cut-off-kill-two", "W11": "B5 writer-*-pauses",
    "W12": "B5 writer-in-failover writer-*dies*", "W13": "B5 writer-in-closure", "W20": "B7 no-connection-either-way-of-three",
}
READ = {
    "B12": 'Read the README\'s "Speed".',
    "B13": "Read `client/read/round/`, `client/commit/batch.rs` and `model/slot.rs` in crates/protocol/src.",
    "B15": "Run `git ls-files crates`, and look at what is not Rust.",
    "W18": "As B12.",
    "W19": 'Read "The fabric" in docs/design.md, and how the agent and the applier change a line.',
}


def commands():
    """The checks that are no scenarios, as {name: (rows, command)}."""
    found, python = {}, sys.executable
    for rows, name in re.findall(r'^@check\("(.*)"\)\ndef (\w+)', (HERE / "rows.py").read_text(), re.M):
        found[name] = rows, f"{python} checks/audit/rows.py {name}"
    for issue, line in re.findall(r"^\| (.+?) \| \w+ \| `(.+)` \|$", (HERE.parent / "known/README.md").read_text(), re.M):
        rows = next((rows for words, rows in KNOWN.items() if words in issue), "")
        if "--test stories" in line:
            found[f"bug-{line.split()[-1]}"] = rows, f"{STORIES} -- {line.partition(' -- ')[2]}"
        elif line.startswith("python3 "):
            found[f"bug-{Path(line.split()[1]).stem}"] = rows, APART.format(line.replace("python3", python, 1))
    for rows, paths in SCRIPTS.items() if REVIEW else ():
        found |= {Path(path).name: (rows, APART.format(f"{python} {REVIEW}/{path}.py")) for path in paths.split()}
    for name, flag in [("ferry-beside-workers", ""), ("ferry-for-every-packet", "--every-packet")]:
        found[name] = "B7 D77 W6", APART.format(f"{python} checks/audit/ferry-beside-workers.py {flag}")
    found["slurm-with-stand-ins"] = "D54", APART.format("ip address add 10.0.0.1/32 dev lo && deploy/slurm/test")
    found["systemd-units"] = "D54", APART.format('mount -t tmpfs none /usr/local/bin && ln -s "$FARLINE" /usr/local/bin/farline && systemd-analyze verify deploy/systemd/farline-*')
    return found


def jobs(seed):
    """First what gives each row a verdict, and then the other scenarios. Each part has its longest first."""
    took = defaultdict(lambda: 45)
    for path in sorted((HERE / "verdicts").glob("*.md")):
        took |= {name: int(seconds) for name, seconds in re.findall(r"^\| `([\w-]+)` \|.*\| (\d+) \|$", path.read_text(), re.M)}
    found = {name: line for name, (_, line) in commands().items()}
    for index, (name, (body, *_)) in enumerate(scenarios.ALL.items()):
        found[name] = f"checks/audit/run.py {name}" + f":{seed + index}" * ("lab.seed" in inspect.getsource(body) or body is examined.examine)
    can_wait = lambda name: name in scenarios.ALL and not scenarios.ALL[name][3] and (took[name] > 100 or fnmatch(name, "host-loses-*") or name.endswith("-harsh"))
    return sorted(found.items(), key=lambda job: (job[0] != "calm", can_wait(job[0]), -took[job[0]]))


def run(out, seed, shares):
    os.environ |= {"PYTHONDONTWRITEBYTECODE": "1", "FARLINE": os.path.abspath(os.environ.get("FARLINE", "target/release/farline"))}
    os.environ.setdefault("AUDIT_WORK", str(out / "work"))
    todo = [job for job in jobs(seed) if not (out / f"{job[0]}.log").exists() and re.search(os.environ.get("AUDIT_ONLY", ""), job[0])]
    for word, line in [("run.py", "checks/audit/run.py --build"), ("stories", f"{STORIES} --quiet --no-run"), ("slurm", "cargo build --locked --quiet -p farline-cli"),
                       (".py", "cargo build --locked --quiet --release -p farline-lab")]:
        if any(word in job[1] for job in todo):
            sp.run(f"taskset -c {','.join(shares)} {line}", shell=True, check=True)
    lanes = SimpleQueue()
    [lanes.put(lane) for lane in enumerate(shares)]

    def one(name, line):
        lane, cores = lanes.get()
        while os.path.exists(os.environ.get("AUDIT_HOLD", "")):
            time.sleep(1)
        began, prefix = time.monotonic(), f"{os.environ.get('AUDIT_PREFIX', 'audit')}{lane}"
        with open(out / f"{name}.part", "w") as log:
            limit = "600" if name in scenarios.ALL else "-s KILL 240"
            status = sp.run(f"AUDIT_PREFIX={prefix} taskset -c {cores} timeout {limit} {line}", shell=True, stdin=sp.DEVNULL, stdout=log, stderr=log).returncode
            print(f"\nstatus {status} after {time.monotonic() - began:.0f} s", file=log)
        (out / f"{name}.part").rename(out / f"{name}.log"), print(status, name, file=sys.stderr, flush=True), lanes.put((lane, cores))
    with ThreadPoolExecutor(len(shares)) as pool:
        list(pool.map(lambda job: one(*job), todo))


def report(out):
    held, broken, failed, tables, others = defaultdict(list), defaultdict(list), [], ([], []), commands()
    for path in sorted(out.glob("*.log")):
        name, text = path.stem, path.read_text(errors="replace")
        status, seconds = map(int, re.search(r"status (-?\d+) after (\d+) s\n$", text).groups())
        if name in scenarios.ALL:
            its = {row: verdict == "held" for row, verdict in re.findall(r"^([BD]\d+) .*(held|BROKEN) in", text, re.M)}
            its |= {row: its[rule.split()[0]] for row, rule in FOLLOW.items() if rule.split()[0] in its and any(fnmatch(name, it) for it in rule.split()[1:])}
            wait, bad = re.search(r"longest wait: ([\d.]+) s \(", text), sorted({row for rows in re.findall(r"^  BROKEN ([^:]*):", text, re.M) for row in rows.split()})
            result = f"**broke {', '.join(bad)}**" if bad else "held" if status == 0 else "could not run"
            tables[0].append(f"| `{name}` | {'yes' * scenarios.ALL[name][3]} | {result} | {f'{float(wait[1]):.2f}' if wait else ''} | {seconds} |")
            failed += [name] * (status > 1 or "could not be run or judged" in text)
        else:
            rows = others.get(name, [""])[0]
            has_crashed = status == 1 and "Traceback" in text
            is_judged = status in (0, 1, 101) and not has_crashed and not re.search("left out: see| 0 passed; 0 failed|could not compile", text)
            its, failed = dict.fromkeys(rows.split() * is_judged, status == 0), failed + [name] * (not is_judged or not rows)
            tables[1].append(f"| `{name}` | {rows} | {'could not run' if not is_judged else '**broken**' if status else 'held'} | {seconds} |")
        for row, did_hold in its.items():
            (held if did_hold else broken)[row].append(f"`{name}`")
    rows = sorted(set(re.findall(r"^\| ([BDW]\d+) \|", (HERE / "promises.md").read_text(), re.M)), key=lambda row: (row[0], int(row[1:])))
    print("| id | verdict | what was seen |\n| --- | --- | --- |")
    for row in rows:
        if names := broken.get(row):
            print(f"| {row} | **broken** | It broke in {', '.join(names)}, and held in {len(held[row])} other runs. |")
        elif names := held.get(row):
            print(f"| {row} | held | It held in {', '.join(names) if len(names) < 5 else f'{len(names)} runs'}. |")
        else:
            print(f"| {row} | {'to be read' if row in READ else 'not checked'} | {READ.get(row, '')} |")
    print("\n| scenario | standard | result | longest wait, s | time, s |\n| --- | --- | --- | --: | --: |", *tables[0], sep="\n")
    print("\n| check | rows | result | time, s |\n| --- | --- | --- | --: |", *tables[1], sep="\n")
    print("\nBroken:", *(row for row in rows if row in broken), "\nCould not run, or has no row:", *failed)
    print("Not run:", *(name for name, _ in jobs(0) if not (out / f"{name}.log").exists()))
    sys.exit(1 if broken else 2 if failed else 0)


if len(sys.argv) in (1, 3) or sys.argv[1].startswith("-"):
    sys.exit(print(__doc__))
(folder := Path(sys.argv[1]).resolve()).mkdir(parents=True, exist_ok=True)
if sys.argv[2:]:
    run(folder, int(sys.argv[2]), sys.argv[3:])
report(folder)
