"""pandas has saved a filtered frame of users and a few items, with its index and no header."""

from pathlib import Path

from sandbox import conclude, farline


def shows():
    Path("edges").write_text("".join(f"{1000 + 3 * row},{100 + row % 30},{row % 7}\n" for row in range(200)))
    farline("up", "--nodes=3")
    if (run := farline("louvain", "edges", "--out", "out.txt", check=False)).returncode != 0:
        assert "--columns" in run.stderr, run.stderr
        return False
    return "1000" in {line.split()[0] for line in Path("out.txt").read_text().splitlines()}


conclude(shows)
