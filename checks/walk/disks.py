"""Disks that are full, empty, old or another cluster's. What is taken off a disk goes on a shelf."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from machines import Machine, folder, say, shell


def copy(source: Path, target: Path) -> None:
    """The copy is sparse, since most of etcd's log is zeros. A redo log changes meanwhile."""
    attempt = f"rm -rf {target} && mkdir -p {target.parent} && cp -a --sparse=always {source} {target}"
    shell(f"for try in 1 2 3 4 5; do {attempt} && exit; done; false")


def checkpoints(machine: Machine) -> list[Path]:
    return sorted(machine.data.glob("checkpoint-*"))


def foreign() -> Path:
    """Where the disk of another cluster is kept."""
    return folder() / "foreign"


def own_checkpoints(machines: list[Machine]) -> list[str]:
    """The names of the confirmed ones on their disks and on the shelves, with the newest last."""
    places = [*(machine.data for machine in machines), *shelves()]
    folders = {path.parent.name for place in places for path in place.glob("checkpoint-*/confirmed")}
    return sorted(it.removeprefix("checkpoint-") for it in folders if not (foreign() / it).exists())


def shelve(machine: Machine, paths: list[Path]) -> None:
    for path in paths:
        copy(path, folder() / "shelf" / machine.name / path.name)
        shutil.rmtree(path)


def shelves() -> list[Path]:
    return sorted(folder().glob("shelf/*"))


def clear_shelves() -> None:
    for shelf in shelves():
        shutil.rmtree(shelf)


def image(machine: Machine) -> Path:
    """Where an earlier copy of its disk is kept."""
    return folder() / "images" / machine.name


def former(machine: Machine) -> Path:
    """Where a disk is kept that has been taken out of it, and is to come back."""
    return folder() / "former" / machine.name


def unmount_log(machine: Machine) -> None:
    """The machine must be off. Its node will find no log, but etcd and the checkpoints stay."""
    say(f"the log of {machine} is not mounted")
    shell(f"rm -rf {machine.disk}/unmounted && mv {machine.data}/redo {machine.disk}/unmounted")


def mount_log(machine: Machine) -> None:
    """The machine must be off. The log hides whatever has been written in its place."""
    say(f"the log of {machine} is mounted again")
    shell(f"rm -rf {machine.data}/redo && mv {machine.disk}/unmounted {machine.data}/redo")


def replace(machine: Machine, source: Path | None) -> None:
    """The machine must be off."""
    say(f"{machine} gets {f'a disk with {source}' if source else 'an empty disk'}")
    shelve(machine, checkpoints(machine))
    shell(f"rm -rf {machine.data}")
    if source:
        copy(source, machine.data)


@contextlib.contextmanager
def full(machine: Machine, free_bytes: int) -> Iterator[None]:
    say(f"the disk of {machine} has {free_bytes} bytes left")
    # The old options name the owner by an id that a user namespace does not have.
    resize = f"mount {machine.disk} --options-mode ignore -o remount,size"
    # A log may grow between the count and the change, which is then refused.
    size = f"$(( $(df -B1 --output=used {machine.disk} | tail -1) + {free_bytes} ))"
    shell(f"for try in $(seq 100); do {resize}={size} && exit; done; false")
    try:
        yield
    finally:
        shell(f"{resize}=1g")
