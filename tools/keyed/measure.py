"""Times keyed tables from Python, beside Redis. Both are started on the cores that this process has.

    python tools/keyed/measure.py [--keys 1000000] [--redis-port PORT] [--names] [--memory-gib 26]

It needs the packages farline, redis and hiredis, and redis-server if a port is given. Each figure is the
median of the calls that are timed, and the filling is timed as a whole.
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from typing import Any

import farline
import numpy as np

BATCH = 16_384
RECORD = np.dtype([("label", "u8")])
# As an insertion does, it gives each absent key the next id and a record, and returns all the ids.
INSERT = """local ids, next = {}, tonumber(redis.call('GET', 'next') or 0)
for i, key in ipairs(ARGV) do
  local held = redis.call('HGET', 'table', key)
  if not held then
    held = struct.pack('<i8i8', next, 0); next = next + 1; redis.call('HSET', 'table', key, held)
  end
  ids[i] = held
end
redis.call('SET', 'next', next) return ids"""

Calls = dict[str, Callable[[Any], object]]


def keys_from(first: int, count: int, are_names: bool) -> Any:
    numbers = np.arange(first, first + count, dtype="u8") * np.uint64(0x9E3779B97F4A7C15)
    return np.char.add(b"user-", numbers.astype("S20")) if are_names else numbers


def seconds(call: Callable[[Any], object], keys: Any) -> float:
    start = time.perf_counter()
    call(keys)
    return time.perf_counter() - start


def measure(system: str, calls: Calls, count: int, are_names: bool) -> None:
    firsts = range(0, count, BATCH)
    filling = [seconds(calls["insert"], keys_from(first, BATCH, are_names)) for first in firsts]
    rate = len(firsts) * BATCH / sum(filling)
    print(f"{system}: filled at {rate:,.0f} keys/s, slowest call {max(filling):.2f} s", flush=True)
    for size, repeats in [(BATCH, 20), (1, 300)]:
        new = [keys_from(2**40 + size * repeat, size, are_names) for repeat in range(repeats)]
        old = [keys_from(count // repeats * repeat, size, are_names) for repeat in range(repeats)]
        steps = [("miss", "find", new), ("find", "find", old), ("insert", "insert", new)]
        for label, call, batches in [*steps, ("delete", "delete", new)]:
            took = statistics.median(seconds(calls[call], keys) for keys in batches)
            print(f"  {label} of {size}: {took * 1e6:,.0f} us, {size / took:,.0f} keys/s", flush=True)


def measure_redis(port: int, count: int, are_names: bool) -> None:
    redis = __import__("redis")
    command = ["redis-server", "--port", str(port), "--bind", "127.0.0.1", "--save", ""]
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as server,
    ):
        try:
            assert server.stdout is not None
            if not any(b"Ready to accept" in line for line in server.stdout):
                raise SystemExit(f"Redis did not start on port {port}")
            client = redis.Redis("127.0.0.1", port)
            insert = client.register_script(INSERT)
            calls: Calls = {
                "insert": lambda keys: insert(args=keys.tolist()),
                "find": lambda keys: client.hmget("table", keys.tolist()),
                "delete": lambda keys: client.hdel("table", *keys.tolist()),
            }
            measure("Redis, one copy", calls, count, are_names)
        finally:
            server.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--redis-port", type=int)
    parser.add_argument("--names", action="store_true", help="names of 25 bytes, and not numbers")
    parser.add_argument("--memory-gib", type=int, help="for each node: 26 hold 100 million numbers")
    given = parser.parse_args()
    memory = given.memory_gib and given.memory_gib << 30
    with farline.LocalCluster(3, memory_bytes=memory) as cluster, farline.Client(cluster) as client:
        table = client.create_keyed_table("table", RECORD, key="S25" if given.names else "u8")
        calls: Calls = {"insert": table.insert, "find": table.find, "delete": table.delete}
        measure("farline, three copies", calls, given.keys, given.names)
    if given.redis_port:
        measure_redis(given.redis_port, given.keys, given.names)


if __name__ == "__main__":
    main()
