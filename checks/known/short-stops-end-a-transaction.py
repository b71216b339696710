"""Four stops of 0.15 s, three seconds apart, end a transaction as Paused, though none of them is a pause.

With --control there are two such stops.
"""

import os
import subprocess
import sys

import farline
from lab import Lab, main

STOPPER = """
import os, signal, sys, time
longest = 0
for _ in range(int(sys.argv[2])):
    began = time.monotonic()
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    time.sleep(0.15)
    os.kill(int(sys.argv[1]), signal.SIGCONT)
    longest = max(longest, time.monotonic() - began)
    time.sleep(3)
print(longest)
"""


def work(name):
    client, longest = farline.Client(name), []
    label = client.create_table("graph", [("label", "u8")], 1).field("label")

    def body(transaction):
        words = [sys.executable, "-c", STOPPER, str(os.getpid()), "2" if "--control" in sys.argv else "4"]
        longest.append(float(subprocess.check_output(words)))
        transaction.set(0, label, transaction.get(0, label) + 1)

    try:
        client.transact(body)
        print("committed", max(longest))
    except farline.PausedError:
        print("Paused", max(longest))


def story(_):
    with Lab(3, "--memory", "256MiB") as lab:
        ending, longest = subprocess.check_output([sys.executable, *sys.argv, "--work", lab.cluster]).split()
        assert float(longest) < 0.22, "a stop took too long"
        return (
            ending == b"Paused",
            f"the longest stop took {float(longest):.2f} s, and it ended as {ending.decode()}",
        )


if "--work" in sys.argv:
    work(sys.argv[-1])
else:
    main(story)
