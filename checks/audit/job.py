"""`farline louvain` and `leiden` in three parts, through the loss of nodes, workers and parts.

The result is judged from its files alone, by what docs/communities.md promises.
"""

import json
import os
import random
import subprocess
from collections import Counter
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP

from lab import Lab, sleep
from scenarios import ALL

VERTICES, EDGES, PLANTED_SIZE = 300_000, 1_500_000, 100
HOSTS = ["c0", "c1", "op"]
Edges = list[tuple[int, int]]


def draw_graph(draws: random.Random) -> Edges:
    """Four edges in five lie within a planted community."""
    edges = []
    for index in range(EDGES):
        source = index % VERTICES
        near = source - source % PLANTED_SIZE + draws.randrange(PLANTED_SIZE)
        edges.append((source, near if draws.random() < 0.8 else draws.randrange(VERTICES)))
    return edges


def modularity(edges: Edges, labels: list[int]) -> float:
    inside = sum(labels[source] == labels[target] for source, target in edges)
    degrees = Counter(labels[end] for edge in edges for end in edge)
    return inside / len(edges) - sum((degree / (2 * len(edges))) ** 2 for degree in degrees.values())


def pieces(edges: Edges, labels: list[int]) -> int:
    """How many connected pieces the communities have."""
    parents = list(range(len(labels)))

    def root(vertex: int) -> int:
        while parents[vertex] != vertex:
            parents[vertex] = parents[parents[vertex]]
            vertex = parents[vertex]
        return vertex

    for source, target in edges:
        if labels[source] == labels[target]:
            parents[root(source)] = root(target)
    return sum(parent == vertex for vertex, parent in enumerate(parents))


def workers(part: subprocess.Popen[str]) -> list[int]:
    found = subprocess.run(["pgrep", "-P", str(part.pid)], capture_output=True, check=False)
    return [int(pid) for pid in found.stdout.split()]


def send(pids: list[int], signal: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal)


def strike(lab: Lab, draws: random.Random, parts: list[subprocess.Popen[str]], kind: str) -> None:
    part = draws.choice(parts)
    if kind == "nodes":
        slow, *dead = draws.sample(lab.ranks()[:4], 3)
        lab.stutter(slow, 40, 100)
        lab.kill(*dead)
        lab.whole(lab.nodes - 2)
        lab.wake(slow)
        lab.start(*dead)
        lab.whole(active=False)
    elif kind == "part":
        send([part.pid, *workers(part)], SIGKILL)
        parts.remove(part)
        lab.note("kill a part")
    else:
        victims = workers(part)[:1]
        send(victims, SIGKILL if kind == "worker" else SIGSTOP)
        lab.note(f"{kind}: {victims}")
        sleep(draws.choice([0.3, 3, 12]) if kind == "pause" else 0)
        send(victims * (kind == "pause"), SIGCONT)


def judge(lab: Lab, edges: Edges, run: str, parts: list[subprocess.Popen[str]]) -> None:
    printed = [part.communicate(timeout=300)[0] for part in parts]
    statuses = [part.returncode for part in parts]
    lab.expect("D125", not any(statuses), f"the parts of {run} that were left ended with {statuses}")
    if any(statuses):
        return
    manifest = json.loads(max(lab.dir.glob(f".{run}-*.manifest"), key=os.path.getmtime).read_text())
    lines = [line for file in manifest["files"] for line in (lab.dir / file["path"]).read_text().splitlines()]
    rows = sorted((int(line.split()[0]), int(line.split()[1])) for line in lines)
    is_complete = [vertex for vertex, _ in rows] == list(range(VERTICES))
    lab.expect("D94", is_complete, f"the files of {run} have {len(rows)} lines for {VERTICES} vertices")
    if not is_complete:
        return
    labels = [label for _, label in rows]
    found, count = modularity(edges, labels), pieces(edges, labels)
    planted = modularity(edges, [vertex // PLANTED_SIZE for vertex in range(VERTICES)])
    told = [json.loads(text.splitlines()[-1]) for text in printed]
    is_true = all(abs(one["modularity"] - found) < 1e-9 and one["communities"] == count for one in told)
    text = f"= {run}: modularity {found:.6f}, printed {told[0]['modularity']:.6f}, planted {planted:.6f}"
    is_good = is_true and count == len(set(labels)) and found > planted - 0.01
    lab.expect("D94 D125", is_good, f"{text}; {len(set(labels))} communities in {count} pieces")


def job(lab: Lab) -> None:
    """Both methods in three parts, while nodes, workers and a part are killed or paused."""
    draws = random.Random(lab.seed)
    edges = draw_graph(draws)
    for part in range(len(HOSTS)):
        share = edges[part :: len(HOSTS)]
        (lab.dir / f"share-{part}.txt").write_text("".join(f"{one} {other}\n" for one, other in share))
    for turn, method in enumerate(["louvain", "leiden", "louvain"]):
        run, parts, struck = f"{method}{turn}", [], []
        for part, host in enumerate(HOSTS):
            command = f"{lab.farline} {method} share-{part}.txt --out {run}-{part}.txt --json --workers 2"
            command += f" --run {run} --parts {len(HOSTS)} --part {part}"
            parts.append(lab.spawn(host, f"{run}-{part}", command, stdout=subprocess.PIPE, text=True))
        sleep(1)
        for kind in draws.sample(["nodes", "part", "worker", "pause"], 7, counts=[2, 1, 2, 2]):
            sleep(draws.uniform(0.1, 2))
            if all(process.poll() is None for process in parts):
                strike(lab, draws, parts, kind)
                struck.append(kind)
        lab.expect("audit", struck, f"= {run} was struck at: {', '.join(struck)}")
        judge(lab, edges, run, parts)


ALL["job"] = (
    job,
    (),
    {"ballast": 0, "loaders": 0, "exports": False, "hasty": False, "envelope": False},
    False,
)
