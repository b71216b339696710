"""A gate of checks/lab before each node. A caller is a node's number, or None for a client."""

import json
import subprocess
from collections.abc import Callable, Mapping
from itertools import product
from pathlib import Path

NODES_MAX = 32
PROGRAM = ["cargo", "run", "--locked", "--quiet", "--release", "-p", "farline-lab", "--bin", "farline-gates"]

Rule = Callable[[int | None, int], float]


def address_of(number: int | None) -> str:
    """Where the links of that node, or of all clients, leave from."""
    return "127.0.0.1" if number is None else f"127.0.0.{10 + number}"


class Network:
    """Each change is in force when its call returns. A rule is asked once, about every caller and node."""

    def __init__(self) -> None:
        pipe = subprocess.PIPE
        self.gates = subprocess.Popen(PROGRAM, cwd=Path(__file__).parent, stdin=pipe, stdout=pipe, text=True)
        self.weather: dict[str, object] = {"cuts": [], "delays_seconds": [], "bytes_per_second": {}}

    def order(self, **order: object) -> None:
        assert self.gates.stdin and self.gates.stdout
        print(json.dumps(order), file=self.gates.stdin, flush=True)
        if not self.gates.stdout.readline():
            raise OSError(f"the gates have ended at {order}")

    def open(self, number: int, port: int, target: int) -> None:
        assert number < NODES_MAX
        ends = {"outside": f"127.0.0.1:{port}", "inside": f"127.0.0.1:{target}"}
        self.order(open={"machine": address_of(number), **ends})

    def close(self, number: int) -> None:
        self.order(close=address_of(number))

    def end(self) -> None:
        self.gates.communicate()

    def cut(self, is_cut: Rule) -> None:
        """The bytes of these connections wait, as on a dead link."""
        self.change(cuts=list(pairs_by(is_cut)))

    def delay(self, seconds: Rule) -> None:
        """Each piece takes so long, each way."""
        self.change(delays_seconds=list(pairs_by(seconds).items()))

    def limit(self, rates: Mapping[int, float]) -> None:
        """Each of these nodes can receive so many bytes a second in all, and the others any number."""
        self.change(bytes_per_second={address_of(number): rate for number, rate in rates.items()})

    def change(self, **parts: object) -> None:
        self.weather |= parts
        self.order(weather=self.weather)


def pairs_by(rule: Rule) -> dict[tuple[str, str], float]:
    pairs = product([None, *range(NODES_MAX)], range(NODES_MAX))
    return {
        (address_of(one), address_of(other)): value for one, other in pairs if (value := rule(one, other))
    }
