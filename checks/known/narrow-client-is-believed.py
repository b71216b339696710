"""Bug 72: one writer behind an uplink of 1 Mbit/s has a healthy member set aside. It needs root, and shows in some runs."""
import os, subprocess, sys, time

from sandbox import FARLINE, conclude, farline, start

WRITER = """
import farline, numpy as np
client = farline.Client()
table = client.open_table("t")
while True:
    try:
        client.update_each(farline.Update().set(np.random.randint(0, 3000, 600), table.field("text"), b"x" * 4000))
    except farline.Error as error:
        print(error)
"""


def shows():
    apart = start("unshare", "--net", "sleep", "300")
    time.sleep(0.2)
    inside = f"nsenter -t {apart.pid} -n"
    subprocess.run(f"""set -e; ip link set lo up; ip link add name near type veth peer name far netns {apart.pid}
        ip address add 10.0.0.1/24 dev near; ip link set near up
        {inside} ip address add 10.0.0.2/24 dev far; {inside} ip link set far up
        {inside} tc qdisc add dev far root tbf rate 1mbit burst 32k latency 300ms""", shell=True, check=True)
    farline("secret")
    for node in range(5):
        start(FARLINE, "node", "--listen=10.0.0.1:0", f"--machine=m{node}", "--memory=1GiB", stderr=open(f"{node}.log", "w"))
    farline("table", "create", "t", "--records=3000", "text:bytes4000")
    writer = start(*inside.split(), sys.executable, "-c", WRITER)
    time.sleep(60)
    assert writer.poll() is None, "the writer has ended"
    aside = [line for node in range(5) for line in open(f"{node}.log") if "set_aside=[1" in line]
    print(*aside, sep="")
    return bool(aside)


if os.geteuid():
    sys.exit(2)
if "apart" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "apart"])
conclude(shows)
