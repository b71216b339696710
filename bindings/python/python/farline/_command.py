"""The `farline` command, which comes with the package."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import cast

from ._reports import Restored
from .errors import FailedError, InvalidError, PartialError

PROGRAM = Path(__file__).parent / "bin" / "farline"
# The exit statuses of an error that changed nothing, and of a wrong command line.
NOTHING_CHANGED = (1, 2)


def main() -> None:
    os.execv(PROGRAM, ["farline", *sys.argv[1:]])


def cluster_name(cluster: str | os.PathLike[str] | None) -> str:
    name = os.environ.get("FARLINE_CLUSTER") if cluster is None else os.fspath(cluster)
    if not name:
        raise InvalidError("name a cluster, or set FARLINE_CLUSTER")
    return name


def restore(
    cluster: str | os.PathLike[str] | None = None,
    *,
    checkpoint: str | None = None,
    table: str | None = None,
    new_name: str | None = None,
    directories: list[str | os.PathLike[str]] | None = None,
    nodes: int | None = None,
    force: bool = False,
    confirm_ended: bool = False,
) -> Restored:
    """Runs `farline restore`, whose `--from` is `directories`, and whose `--as` is `new_name`.

    The tables that are restored must be opened again afterwards.
    """
    command = [str(PROGRAM), "restore", "--json", f"--cluster={cluster_name(cluster)}"]
    options = [("checkpoint", checkpoint), ("nodes", nodes), *(("from", path) for path in directories or ())]
    options += [("table", table), ("as", new_name)]
    command += [f"--{name}={value}" for name, value in options if value is not None]
    command += ["--force"] * force + ["--confirm-ended"] * confirm_ended
    try:
        ended = subprocess.run(command, capture_output=True, text=True)
    except KeyboardInterrupt as interruption:
        raise interruption from PartialError("the restore may have begun, and can be run again")
    if ended.returncode != 0:
        raise (FailedError if ended.returncode in NOTHING_CHANGED else PartialError)(ended.stderr.strip())
    return cast(Restored, json.loads(ended.stdout))
