"""Bug 7: a plain restore clears a healthy cluster's map, if its members' addresses lead to twins on the command's machine.

In place of a second machine with the same local addresses, the configuration store names the twins' addresses.
"""
import glob, json, os, subprocess, time

from sandbox import FARLINE, conclude, farline, start


def shows():
    farline("up", "--nodes=3")
    farline("table", "create", "t", "--records=1", "x:u64")
    farline("checkpoint")
    farline("update", "t", "0.x=42")
    members = json.loads(farline("status", "--json").stdout)["nodes"]
    stored = [path for path in glob.glob(os.environ["FARLINE_CLUSTER"] + "/*/*")
              if os.path.isfile(path) and b'"configuration"' in open(path, "rb").read()]
    assert stored, "the map was not found"
    for path in stored:
        changed = open(path).read().replace("127.0.0.1:", "127.0.0.9:")
        with open(path, "w") as file:
            file.write(changed)
    for number, member in enumerate(members):
        place = f"--machine={member['machine']}", "--listen=" + member["address"].replace("127.0.0.1:", "127.0.0.9:")
        start(FARLINE, "node", "--nodes=3", *place, f"--data=twin{number}", "--memory=64MiB", stderr=subprocess.DEVNULL)
    time.sleep(2)
    ended = farline("restore", check=False)
    print(f"beside a healthy cluster, a plain restore ends with {ended.returncode}:", ended.stdout, ended.stderr)
    return ended.returncode in (0, 4)


conclude(shows)
