"""Bug 37: an edge list that is cut so that it looks whole is read as another graph."""
import json

from sandbox import conclude, farline

WHOLE = "ann bob\nbob cat\ncat ann\ncat dan\ndan eve\neve fay\nfay dan\n"
# Each file, with the vertices and edges that it had when its last line was `fay annabel`.
FILES = {"between": (WHOLE, (7, 8)), "within": (WHOLE + "fay ann", (7, 8))}


def shows():
    farline("up", "--nodes=3")
    misread = False
    for name, (text, meant) in FILES.items():
        with open(name, "w") as file:
            file.write(text)
        ended = farline("louvain", name, "--workers=1", "--json", check=False)
        if ended.returncode == 0:
            summary = json.loads(ended.stdout)
            read = summary["vertices"], summary["edges"]
            print(f"{name}: exit status 0, with {read} vertices and edges, where {meant} were meant")
            misread |= read != meant
        else:
            assert f"{name}, line" in ended.stderr, ended.stderr
    return misread


conclude(shows)
