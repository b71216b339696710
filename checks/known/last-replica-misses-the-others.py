"""Bug 92: of five nodes, one misses two others, and the remaining two crash. Clients reach all three, but no read ends.

--control mends the links as the two crash.
"""
from lab import *


def story(is_control):
    with Lab(5, proxied=True) as lab:
        lab.must("table", "create", "t", "--records", 1024, "n:i64:counter")
        lab.must("update", "t", *(f"{id}.n+=1" for id in range(1024)))
        first = wait_for("the cluster is calm", lambda: (it := lab.map()).is_calm and it)
        lonely, other = (number for number in first.members if number not in first.holders[0])
        missed, victims = {other, first.holders[0][0]}, first.holders[0][1:]
        lab.network.is_cut = lambda caller, callee: lonely in (caller, callee) and bool({caller, callee} & missed)
        lab.run("update", "t", "0.n+=0")
        time.sleep(4)
        if lab.map().trailing != {lonely: "Late"} and lonely not in lab.map().active:
            raise CannotRun(f"node {lonely} is being replaced")
        lab.kill(*victims)
        if is_control:
            lab.network.is_cut = lambda *_: False
        began = time.monotonic()
        found = lab.get("t", 1, seconds=15)
        waited = time.monotonic() - began
        return waited > 5 or found != [1], f"a read gave {found} after {waited:.1f} s"


main(story)
