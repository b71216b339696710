"""One node of four crashes, and each pair has 200 Mbit/s. An update of 131,000 wide records then keeps all
others waiting.

With --control, that update is of narrow records. It needs root.
"""

import time

import distance_lab
import hosts_lab


class Lab(distance_lab.Lab):
    def boot(self):
        self.memory = dict.fromkeys(self.members, 900)
        super().boot()


def scenario(lab, control):
    waits = hosts_lab.probers(lab, "c0")
    assert lab.call("table create wide --records 131000 p:u64 pad:bytes3900")[0] == 0
    assert lab.call("table create narrow --records 131000 p:u64")[0] == 0
    writer = hosts_lab.shell(lab, "c1", 60)
    writer(f"globals().update(t=client.open_table('{'narrow' if control else 'wide'}'))")
    update = "client.update(farline.Update().add(list(range(131000)), t.field('p'), 1)).committed"
    lab.shape(lab.members, lab.members, mbit=200), time.sleep(3)
    assert writer(update) == "True" and lab.whole(20)
    began = time.monotonic()
    lab.kill(lab.ranks()[3]), time.sleep(0.7)
    writer(update), time.sleep(1)
    found = waits(began)
    return found["update on c0"] > 5, f"The other client's longest waits were {found}."


hosts_lab.run(scenario, 4, Lab, options="--history 64MiB")
