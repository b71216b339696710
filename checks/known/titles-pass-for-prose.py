"""NumPy has written titles in a comment. The weights come first, and are larger than all ids."""

from pathlib import Path

from sandbox import conclude, farline


def shows():
    rows = "".join(f"{5000 + 7 * row % 900} {100 + row % 300} {row % 40}\n" for row in range(600))
    Path("edges").write_text("# cost user item\n" + rows)
    farline("up", "--nodes=3")
    if (run := farline("louvain", "edges", "--out", "out.txt", check=False)).returncode != 0:
        assert "--columns" in run.stderr, run.stderr
        return False
    found = {line.rsplit(" ", 1)[0] for line in Path("out.txt").read_text().splitlines()}
    return "5000" in found


conclude(shows)
