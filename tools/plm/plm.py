#!/usr/bin/env python3
"""Times NetworKit's PLM, with its default settings, on a graph from `farline louvain --write-graph`.

    pip install networkit
    plm.py GRAPH [RUNS]

Prints one JSON object for each run. Reading the file is not timed.
"""
import json
import sys
import time

import networkit

if len(sys.argv) not in (2, 3):
    sys.exit(__doc__)
graph = networkit.graphio.EdgeListReader(" ", 0).read(sys.argv[1])
for _ in range(int(sys.argv[2]) if len(sys.argv) == 3 else 1):
    started = time.perf_counter()
    plm = networkit.community.PLM(graph)
    plm.run()
    seconds = time.perf_counter() - started
    modularity = networkit.community.Modularity().getQuality(plm.getPartition(), graph)
    print(json.dumps({"modularity": modularity, "seconds": seconds, "threads": networkit.getMaxNumberOfThreads()}))
