"""pandas has saved the sources as an untitled index, beside the targets and weights that are as large."""

import random
from pathlib import Path

from sandbox import conclude, farline


def shows():
    draws = random.Random(1)
    sources = draws.sample(range(1000), 300)
    rows = [(source, draws.randrange(1000), draws.randrange(1, 1000)) for source in sources]
    Path("edges.csv").write_text(",a,b\n" + "".join(f"{a},{b},{weight}\n" for a, b, weight in rows))
    farline("up", "--nodes=3")
    if (run := farline("louvain", "edges.csv", "--out", "out.txt", check=False)).returncode != 0:
        assert "--columns" in run.stderr, run.stderr
        return False
    found = {line.split()[0] for line in Path("out.txt").read_text().splitlines()}
    return not {str(source) for source in sources} <= found


conclude(shows)
