"""Bug 7: a plain restore clears a healthy cluster's map, if three new nodes are refused as the command is, and see a checkpoint.

In place of a firewall, the configuration store names addresses at which nothing listens.
"""
import glob, os, subprocess

from sandbox import FARLINE, conclude, farline, start


def shows():
    farline("up", "--nodes=3")
    farline("table", "create", "t", "--records=1", "x:u64")
    farline("checkpoint")
    farline("update", "t", "0.x=42")
    stored = [path for path in glob.glob(os.environ["FARLINE_CLUSTER"] + "/*") + glob.glob(os.environ["FARLINE_CLUSTER"] + "/*/*")
              if os.path.isfile(path) and b'"configuration"' in open(path, "rb").read()]
    assert stored, "the map was not found"
    for path in stored:
        changed = open(path).read().replace("127.0.0.1:", "127.0.0.9:")
        with open(path, "w") as file:
            file.write(changed)
    for machine in range(3):
        start(FARLINE, "node", "--nodes=3", f"--machine=new{machine}", f"--data=new{machine}", "--memory=64MiB", stderr=subprocess.DEVNULL)
    ended = farline("restore", check=False)
    print(f"beside a healthy cluster, a plain restore ends with {ended.returncode}:", ended.stdout, ended.stderr)
    return ended.returncode in (0, 4)


conclude(shows)
