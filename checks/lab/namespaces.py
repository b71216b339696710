"""Machines in network namespaces, for every check that is written in Python. It knows nothing of farline.

A `Host` is plugged into a `Switch`. It needs `unshare`, `nsenter` and `ip`, and for a `NamedHost` root.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

# What follows has ports and mounts of its own, and none of its processes outlives it.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
INIT = "import os, signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN); print(flush=True); os.read(0, 1)"


def enter() -> None:
    """Runs this script again apart, unless it is. Without root it exits with 2."""
    if os.getpid() != 1:
        if os.geteuid():
            print("the rig failed: it needs root")
            sys.exit(2)
        os.execvp(APART[0], [*APART, sys.executable, "-B", *sys.argv])


def parents() -> Iterator[tuple[int, int]]:
    """Each process, and its parent."""
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            yield int(path.parent.name), int(path.read_text().rsplit(")", 1)[1].split()[1])


class Host:
    """A network namespace. This class is the script's own."""

    def __init__(self, space: str = "", launcher: Iterable[str] = ()) -> None:
        self.space = space  # as `ip` knows it
        self.launcher = list(launcher)  # the words that run a command there

    def called(self, name: str, command: str) -> list[str]:
        """The words that run a shell's command there under this host name."""
        return [*self.launcher, "unshare", "--uts", "sh", "-c", f"hostname {name}; {command}"]

    def ip(self, *commands: str) -> None:
        lines = "".join(f"{it}\n" for it in commands)
        subprocess.run([*self.launcher, "ip", "-batch", "-"], input=lines, text=True, check=True)

    def take_address(self, address: str, device: str = "eth0") -> None:
        self.ip(f"address add {address}/24 dev {device}", f"link set {device} up", "link set lo up")


class NamedHost(Host):
    """It lasts until it is removed, and each of its commands has mounts of its own."""

    def __init__(self, name: str) -> None:
        subprocess.run(["ip", "netns", "add", name], check=True)
        super().__init__(name, ["ip", "netns", "exec", name])

    def remove(self) -> None:
        subprocess.run(["ip", "netns", "delete", self.space], check=True)


class HeldHost(Host):
    """It has one name, and ends with the script. If it `is_apart`, it has its own mounts and processes."""

    def __init__(self, name: str, is_apart: bool = False) -> None:
        command = [*(APART if is_apart else ["unshare", "--net"]), "--uts", sys.executable, "-S", "-c", INIT]
        self.holder = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        assert self.holder.stdout and self.holder.stdout.readline(), "no namespace could be made"
        self.init = self.holder.pid
        if is_apart:
            self.init = next(pid for pid, parent in parents() if parent == self.holder.pid)
        spaces = ["--net", "--uts", *["--mount", "--pid"] * is_apart]
        super().__init__(str(self.init), ["nsenter", "--target", str(self.init), *spaces])
        subprocess.run([*self.launcher, "hostname", name], check=True)

    def processes(self, word: str) -> list[int]:
        """Those whose command line has this word."""
        network, found = os.readlink(f"/proc/{self.init}/ns/net"), []
        for pid, _ in parents():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if word in words and os.readlink(f"/proc/{pid}/ns/net") == network:
                    found.append(pid)
        return [pid for pid in found if pid not in (self.init, self.holder.pid)]

    def end(self) -> None:
        """If it is apart, all its processes end too."""
        os.kill(self.init, signal.SIGKILL)
        self.holder.communicate()


class Switch:
    """The bridge `lan` of a host, by default of the script's own."""

    def __init__(self, hub: Host | None = None) -> None:
        self.hub = hub or Host()
        self.hub.ip("link add lan up type bridge")

    def plug(self, link: str, host: Host, address: str, device: str = "eth0", mac: str = "") -> None:
        """The cable is called `link` at the switch, and `device` at the host."""
        end = f"name {device} {f'address {mac}' if mac else ''} netns {host.space}"
        self.hub.ip(f"link add {link} master lan up type veth peer {end}")
        host.take_address(address, device)


def filter_packets(rules: Iterable[tuple[Host, str]]) -> None:
    """Gives each host its commands for `nft`, all at once."""
    for process in [subprocess.Popen([*host.launcher, "nft", commands]) for host, commands in rules]:
        if process.wait():
            raise subprocess.CalledProcessError(process.returncode, process.args)
