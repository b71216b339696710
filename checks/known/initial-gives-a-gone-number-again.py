"""Bug 511: the highest community merges, the labels are stored, and a day later strangers get its number."""

import itertools

from sandbox import conclude
from sandbox import farline as command


def cliques(*bounds):
    groups = (range(first, end) for first, end in itertools.pairwise(bounds))
    return [edge for group in groups for edge in itertools.combinations(group, 2)]


def shows():
    import farline
    import numpy as np

    def find(edges, initial=None):
        return farline.communities(np.array(edges), initial=initial, workers=1, seed=1).labels.tolist()

    command("up", "--nodes=3")
    first = find(cliques(0, 12, 20, 24))
    third = find(cliques(0, 12, 24, 30), find(cliques(0, 12, 24), first))
    return third[-1] in first


conclude(shows)
