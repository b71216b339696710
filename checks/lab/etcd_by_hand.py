"""An etcd whose members a check starts itself, each on a host of its own, and the map that it holds."""

import base64
import gzip
import json
from typing import Any


def member_command(name: str, addresses: dict[str, str], folder: str) -> str:
    """`addresses` has that of each member, by its name."""
    clients, peers = (f"http://{addresses[name]}:{port}" for port in (2379, 2380))
    members = ",".join(f"{member}=http://{address}:2380" for member, address in addresses.items())
    return (
        f"etcd --name {name} --data-dir {folder}/etcd-{name} --pre-vote --initial-cluster {members} "
        f"--listen-client-urls {clients} --advertise-client-urls {clients} "
        f"--listen-peer-urls {peers} --initial-advertise-peer-urls {peers}"
    )


def opened_in(found: Any) -> Any:
    """What has opened, by etcd's answer to a read of the map. A large value is in gzip there."""
    value = base64.b64decode(found["kvs"][0]["value"])
    stored = json.loads(gzip.decompress(value) if value.startswith(b"\x1f\x8b") else value)
    return stored["configuration"]["opened"]
