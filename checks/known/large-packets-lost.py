"""Bug 71: a client takes no bridge if its link to a node loses only large packets, and waits for as long as that lasts.

None of the three nodes can be spared. `--control` takes the link down altogether. It needs root, `ip` and `nft`, and runs
in a network namespace of its own."""
import os, subprocess, sys, time

from lab import CannotRun, Lab, main, wait_for


def shell(command):
    if subprocess.run(command, shell=True).returncode:
        raise CannotRun(f"`{command}` failed")


def story(is_control):
    if "--in-namespace" not in sys.argv:
        shell("unshare --net true")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    shell("ip link set lo up mtu 1500")
    # With proxies, each node calls from an address of its own, and so only the client calls from 127.0.0.1.
    with Lab(3, proxied=True) as lab:
        lab.must("table", "create", "t", "--records", 100_000, "value:u64")
        wait_for("the cluster is calm", lambda: lab.map().is_calm)
        port = lab.address(lab.map().members[-1]).split(":")[1]
        sizes = "" if is_control else "meta length > 1000"
        shell("nft 'add table ip lossy; add chain ip lossy input { type filter hook input priority 0; }'")
        shell(f"nft 'add rule ip lossy input tcp sport {port} ip daddr 127.0.0.1 {sizes} drop'")
        began = time.monotonic()
        status, output = lab.run("get", "t", "0..20000", seconds=12)
        if status:
            raise CannotRun(f"the read failed: {output[-400:]}")
        seconds = time.monotonic() - began
        return seconds > 5, f"the read {'was still waiting after' if status is None else 'took'} {seconds:.1f} s"


main(story)
