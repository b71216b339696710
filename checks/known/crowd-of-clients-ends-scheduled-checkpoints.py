"""Idle clients that fill the nodes' share of descriptors keep the cluster's own scheduled checkpoints from
being taken.

The nodes have a hard limit of 256 open files. Clients connect until one is turned away. The others go on
updating. Scheduled checkpoints must go on too. The control connects ten clients fewer. It needs the Python
package, and prlimit.
"""

import os
import resource
import time

import farline
from etcd_lab import ByHand
from lab import CannotRun, main, say


class Limited(ByHand):
    def start(self, number):
        node = [self.program, "node", "--listen", self.address(number), *self.node_options(number, [])]
        self.nodes[number] = self.launch(["prlimit", "--nofile=256", *node], f"node-{number}.log")


def story(control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Limited(3, "--checkpoint-every", "3s") as lab:
        os.environ.update(lab.environment)
        os.environ.pop("XDG_CONFIG_HOME", None)
        lab.must("table", "create", "t", "--records", 1000, "v:u64")
        clients, refusals = [], 0
        while refusals < 2:
            try:
                client = farline.Client(timeout_seconds=4, resend_after_pause=True)
                table = client.open_table("t")
                client.update(farline.Update().set(list(range(1000)), table.field("v"), 1))
                clients.append(client)
            except farline.Error as error:
                say(f"client {len(clients) + 1}: {error}")
                refusals += 1
            if len(clients) > 300:
                raise CannotRun("no client is turned away")
        client = None
        for _ in range(10 if control else 0):
            clients.pop().close()
        time.sleep(1)
        before, count, end = lab.on_disk(0), 0, time.monotonic() + 70
        while lab.on_disk(0)[-1:] == before[-1:] and time.monotonic() < end:
            count += bool(clients[count % len(clients)].update(farline.Update().add(0, table.field("v"), 1)))
            time.sleep(0.05)
        say(
            "".join(
                [
                    line
                    for it in range(3)
                    for line in lab.log(it).splitlines(True)
                    if "scheduled checkpoint" in line
                ][:2]
            )
        )
        is_stuck = lab.on_disk(0)[-1:] == before[-1:]
        return (
            is_stuck,
            f"""{len(clients)} clients had {count} updates acknowledged, and
            {"no checkpoint was taken in 23 intervals" if is_stuck else "checkpoints went on"}""",
        )


main(story)
