"""One machine of five loses the large packets that it sends. It also leads etcd, so everything waits until
it is mended.

With --control, another machine leads etcd. It needs root.
"""

import time

import hosts_lab


def scenario(lab, control):
    waits = hosts_lab.probers(lab, "c0")
    sick, *_, well = lab.ranks()
    lab.let_lead_etcd(well if control else sick)
    began = time.monotonic()
    with lab.cut([sick], lab.rest([sick]), "->", "meta length > 1000 drop"):
        time.sleep(15)
        found = waits(began)
    return max(found.values()) > 5, f"In 15 s, the longest waits were {found}."


hosts_lab.run(scenario, 5, etcds=5)
