"""pandas has saved the vertices 0 to 299 as its index, beside their neighbours and whole weights."""

from pathlib import Path

from sandbox import conclude, farline


def shows():
    rows = "".join(f"{vertex},{vertex // 2},{1 + vertex % 4}\n" for vertex in range(300))
    Path("edges").write_text(",nearest,calls\n" + rows)
    farline("up", "--nodes=3")
    if (run := farline("louvain", "edges", "--out", "out.txt", check=False)).returncode != 0:
        assert "--columns" in run.stderr, run.stderr
        return False
    found = {line.rsplit(" ", 1)[0] for line in Path("out.txt").read_text().splitlines()}
    return found != {str(vertex) for vertex in range(300)}


conclude(shows)
