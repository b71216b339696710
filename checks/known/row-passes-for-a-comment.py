"""pandas has saved an edge from the name `# tag` to a number, with no quotes."""

from pathlib import Path

from sandbox import conclude, farline


def shows():
    Path("edges").write_text("source,target\nann,1\nbob,1\n# tag,2\nbob,2\n")
    farline("up", "--nodes=3")
    if (run := farline("louvain", "edges", "--out", "out.txt", check=False)).returncode != 0:
        assert "comment" in run.stderr, run.stderr
        return False
    found = {line.rsplit(" ", 1)[0] for line in Path("out.txt").read_text().splitlines()}
    return not any("# tag" in name for name in found)


conclude(shows)
