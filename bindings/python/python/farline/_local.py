"""A throw-away cluster, for notebooks and tests."""

from __future__ import annotations

from . import _native
from ._command import PROGRAM
from ._misuse import Unique

# Whoever has been given a cluster's name may be using it, in any process.
_named: set[_native.LocalCluster] = set()


class LocalCluster(Unique):
    """Starts nodes on this machine, each of which counts as a machine, and returns once they serve.

    Its processes and files go at the end of its `with` block, on `close`, or when this process dies,
    however it dies. They go sooner only if nothing can reach them: the cluster and its clients have been
    collected, and its name was never asked for. The two sizes are each node's room for tables, and for the
    older versions that snapshots read.
    """

    def __init__(
        self, nodes: int = 5, *, memory_bytes: int | None = None, history_bytes: int | None = None
    ) -> None:
        self._native = _native.LocalCluster(PROGRAM, nodes, memory_bytes, history_bytes)

    @property
    def name(self) -> str:
        """What a Client, or FARLINE_CLUSTER, takes."""
        _named.add(self._native)
        return self._native.name

    def pids(self) -> list[int]:
        """The nodes' processes, oldest first, those that have ended too."""
        return self._native.pids()

    def add_node(self) -> int:
        """Starts one more node, and returns its process id without waiting for it to join."""
        return self._native.add_node()

    def close(self) -> None:
        """Stops the nodes, and removes their files."""
        self._native.close()
        _named.discard(self._native)

    def __fspath__(self) -> str:
        return self.name

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
