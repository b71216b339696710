"""A rack is cut off with all copies of a shard, so the cluster must wait.

Each waiting machine then opens more connections than if it called every member three times a second.
With --control, no rack is cut off. It needs root.
"""

import json
import time
from contextlib import nullcontext
from pathlib import Path

from hosts_lab import PYTHON, Lab, namespaces, opened_in, run
from lab import wait_for

COUNT, WORKERS_EACH = 24, 4
WORKER = """
import time, farline
client = farline.Client(timeout_seconds=170)
table, ids = client.open_table("t"), list(range(0, 4096, 64))
while True:
    client.update(farline.Update().add(ids, table.field("n"), 1))
    client.read(table, ids)
    print(time.monotonic(), flush=True), time.sleep(0.5)
"""


class Crowd(Lab):
    def lay_network(self):
        """The kernel's table of neighbours is shared by all namespaces, and would overflow."""
        switch = namespaces.Switch()
        macs = {ip: f"02:00:00:00:00:{number:02x}" for number, ip in enumerate(self.ip.values(), 1)}
        entries = [f"neigh replace {ip} lladdr {mac} dev eth0 nud permanent" for ip, mac in macs.items()]
        for host, ip in self.ip.items():
            switch.plug(f"{host}v", self.spaces[host], ip, mac=macs[ip])
            self.spaces[host].ip(*entries)


def rack_with_a_shard(lab):
    """A quarter of the machines, with the holders of one shard and no witness."""
    found = json.loads(lab.etcdctl(lab.etcd_hosts, "get /farline/lab/map -w json"))
    stored, witnesses = opened_in(found)["map"], lab.witnesses()
    hosts = [lab.host_at[it["address"]] for it in stored["members"]]
    witnesses += [hosts[it] for it in stored.get("five_witnesses") or []]
    free = [it for it in hosts if it not in witnesses]
    shards = [[hosts[it] for it in shard["holders"]] for shard in stored["shards"]]
    return list(dict.fromkeys(next(it for it in shards if set(it) <= set(free)) + free))[: COUNT // 4]


def scenario(lab, is_control):
    def opened(hosts):
        rows = [Path(f"/proc/{lab.node[it].pid}/net/snmp").read_text().split("Tcp: ")[2] for it in hosts]
        return sum(int(row.split()[4]) for row in rows) / len(hosts)

    def have_gone_on(moment):
        steps = [(lab.dir / f"{it.log}.log").read_text().split("\n")[:-1] for it in workers]
        return all(it and float(it[-1]) > moment for it in steps)

    assert lab.call("table create t --records 4096 n:u64:counter")[0] == 0
    (lab.dir / "worker.py").write_text(WORKER)
    workers, command = [], f"env OPENBLAS_NUM_THREADS=1 {PYTHON} worker.py"
    for index in range(WORKERS_EACH):
        workers += [lab.spawn(host, f"{host}-{index}", command) for host in lab.members]
        wait_for("the workers run", lambda: have_gone_on(0), 60)
    rack = rack_with_a_shard(lab)
    rest = [it for it in lab.members if it not in rack]
    with nullcontext() if is_control else lab.cut(rack, lab.rest(rack)):
        time.sleep(4)
        began, before = time.monotonic(), opened(rest)
        time.sleep(8)
        rate = (opened(rest) - before) / (time.monotonic() - began)
    healed = time.monotonic()
    wait_for("the workers go on", lambda: have_gone_on(healed), 60)
    return rate > 3 * COUNT, (
        f"Each of {COUNT} machines opened {rate:.0f} connections a second. "
        f"The last worker went on {time.monotonic() - healed:.1f} s after the healing."
    )


run(scenario, COUNT, Crowd, options="--history 8MiB --log 16MiB --agent-threads 1 --redo off")
