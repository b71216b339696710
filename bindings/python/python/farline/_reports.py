"""What the cluster says of itself: the same objects that the `farline` command prints with --json."""

from typing import Literal, TypedDict


class NodeStatus(TypedDict):
    """One member. Nobody waits for one that is trailing, and `cause` says why it is.

    `cuts_behind` and `response_ms` are as the sequencer sees them. The member's own figures are zero if it
    did not answer.
    """

    address: str
    machine: str
    state: Literal["active", "trailing", "restarted", "missing"]
    cause: Literal["late", "behind", "lost", "draining", "drained"] | None
    cuts_behind: int
    response_ms: float
    answering: bool
    draining: bool
    shards: int
    pid: int
    cpu_seconds: float
    wire_bytes: int
    gaps_opened: int
    writes_held: int
    keys_rejected: int


class CheckpointStatus(TypedDict):
    """The newest checkpoint. It `is_own` if the cluster took it, or was restored from it."""

    last: str | None
    unix_milliseconds: int | None
    is_own: bool
    interval_seconds: float | None
    failure: str | None
    without_data: list[str]


class Outage(TypedDict):
    """Records are missing, since nodes were `restarted`."""

    restarted: list[str]
    silent: list[str]
    survivors: int


class Status(TypedDict):
    """`short_shards` have fewer than three complete replicas. The sequencer is the first of `nodes`.

    `lost_records` has a count for each table that has lost any in a salvage.
    """

    epoch: int
    short_shards: int
    rebuilding: bool
    nodes: list[NodeStatus]
    checkpoint: CheckpointStatus
    outage: Outage | None
    lost_records: dict[str, int]


class Counters(TypedDict):
    """What one client has seen so far."""

    torn_reads: int
    extra_trips: int
    forwarded: int
    lock_conflicts: int
    evictions: int
    late_writes_rejected: int
    wire_bytes: int


class Checkpoint(TypedDict):
    """Every shard is synced on `copies` machines. That is three, unless members were `absent`."""

    name: str
    bytes: int
    copies: int
    short_shards: int
    absent: list[str]


class Difference(TypedDict):
    """A shard of a table whose replicas are not all the same."""

    table: str
    shard: int
    odd_nodes: list[str]


class Verification(TypedDict):
    """All is well if there are no `differences`. The `lost_records`, counted by table, are not compared."""

    cut: int
    tables: int
    shards: int
    short_shards: int
    absent: list[str]
    differences: list[Difference]
    lost_records: dict[str, int]


class Verdict(dict[str, object]):
    """A Verification that is false if it has differences."""

    def __bool__(self) -> bool:
        return not self["differences"]


class Restored(TypedDict):
    """Other copies made up for the `damage`."""

    checkpoint: str
    unix_milliseconds: int
    scheduled: bool
    tables: list[str]
    damage: list[str]
    others: list[str]
