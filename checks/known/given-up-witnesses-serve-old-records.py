"""After a mistaken `salvage --confirm-ended`, the witnesses that were given up serve old records.

The three witnesses of six nodes are cut off with one client. The operator gives them up, and the other side
sets the records that it has kept. The client must then fail to read those, or see the update.
The control ends the witnesses first, so that the operator is right. It needs root.
"""

import hosts_lab


def scenario(lab, control):
    assert lab.call("table create t --records 20 n:u64")[0] == 0
    client = hosts_lab.shell(lab, "c0", 1)
    assert client("int(client.read(table := client.open_table('t'), range(20))['n'].sum())") == "0"
    witnesses = lab.witnesses()
    with lab.cut([*witnesses, "c0"], lab.rest([*witnesses, "c0"])):
        for host in witnesses if control else []:
            lab.kill(host)
        hosts_lab.sleep(8)
        addresses = " ".join(f"{lab.ip[host]}:7400" for host in witnesses)
        status, said = lab.call(f"salvage --confirm-ended --give-up {addresses}", 60)
        assert status == 0, said
        kept = sorted(set(range(20)) - set(map(int, lab.call("table lost t")[1].split())))
        status, said = lab.call("update t " + " ".join(f"{id}.n=1" for id in kept))
        assert status == 0, said
        old = [id for id in kept if client(f"int(client.read(table, {id})['n'])") == "0"]
    return bool(old), f"n=1 was acknowledged in {len(kept)} records, and later reads gave n=0 for {len(old)}"


hosts_lab.run(scenario, 6)
