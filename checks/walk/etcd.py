"""Takes the members of etcd back to an earlier state, or empties them, behind the supervisors' backs."""

import contextlib
import signal
from collections.abc import Iterator

import disks
from machines import Machine, folder, say, wait_until


@contextlib.contextmanager
def frozen(machines: list[Machine], *words: str) -> Iterator[None]:
    def send(number: int) -> None:
        for word in words:
            for machine in machines:
                machine.signal(word, number)

    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


def back_up(machines: list[Machine]) -> list[Machine]:
    """Returns those that have a member."""
    with frozen(machines, "supervisor", "etcd"):
        hosts = [machine for machine in machines if (machine.data / "start/etcd").exists()]
        for machine in hosts:
            disks.copy(machine.data / "start/etcd", folder() / "etcd" / machine.name)
    return hosts


def restore(hosts: list[Machine]) -> None:
    say(f"etcd goes back on {hosts}")
    with frozen(hosts, "supervisor"):
        for machine in hosts:
            machine.signal("etcd", signal.SIGKILL)
        wait_until(lambda: not any(machine.runs("etcd") for machine in hosts), 60)
        for machine in hosts:
            disks.copy(folder() / "etcd" / machine.name, machine.data / "start/etcd")


def empty(hosts: list[Machine]) -> None:
    for machine in [it for it in hosts if it.runs("etcd")]:
        files = machine.data / "start/etcd"
        proof = f"--cacert {files}-trusted-ca.pem --cert {files}-cert.pem --key {files}-key.pem"
        answer = machine.run(f"etcdctl --endpoints https://{machine.address}:7401 {proof} del --prefix ''")
        say(f"{machine}$ etcdctl del  # {answer.status}: {answer.output[-100:]}")
        if answer.status == 0:
            return
