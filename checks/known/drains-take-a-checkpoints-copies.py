"""Three nodes of six are drained, or two with --control. An earlier checkpoint can then not be restored."""

import json
import shutil
import sys

from sandbox import conclude, farline


def shows() -> bool:
    farline("up", "--nodes", "6", "--memory", "64MiB")
    farline("table", "create", "t", "--records", "20000", "a:u64")
    farline("update", "t", "7.a=5")
    name = farline("checkpoint").stdout.split()[1]
    nodes = json.loads(farline("status", "--json").stdout)["nodes"]
    for node in nodes[: 2 if "--control" in sys.argv else 3]:
        with open(f"/proc/{node['pid']}/cmdline") as file:
            words = file.read().split("\0")
        farline("drain", node["address"])
        shutil.rmtree(words[words.index("--data") + 1])
    restored = farline("restore", "--force", "--checkpoint", name, check=False)
    print(restored.stdout, restored.stderr)
    return restored.returncode != 0


conclude(shows)
