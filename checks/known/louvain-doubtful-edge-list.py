#!/usr/bin/env python3
"""Bug 37: an edge list that is cut in its last line, or has `#rust` only at the start of lines, is read as another graph.

It runs $FARLINE, and exits 1 while the bug shows, 0 if it does not, and 2 if it could not run.
"""
import json, os, signal, subprocess, sys, tempfile, traceback


def farline(*arguments, check=True):
    return subprocess.run([FARLINE, *arguments], capture_output=True, text=True, timeout=40, check=check)


WHOLE = "ann bob\nbob cat\ncat ann\ncat dan\ndan eve\neve fay\nfay dan\n"
# Each file, with the vertices and edges that its author meant.
FILES = {"cut": (WHOLE[:-2], (6, 7)), "tagged": (WHOLE + "#rust ann\n", (7, 8))}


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


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with tempfile.TemporaryDirectory() as folder:
    try:
        FARLINE = os.path.abspath(os.environ["FARLINE"])
        os.chdir(folder)
        os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
        status = int(shows())
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        if os.path.exists(f"{folder}/lab"):
            farline("down", check=False)
sys.exit(status)
