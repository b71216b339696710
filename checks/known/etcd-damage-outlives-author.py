"""Bug 50: a map that reached etcd damaged stays unreadable if its author never writes it again.

The script plays that author: it stores the map with one bit flipped, beside the checksum of the true one.
"""
import base64, json, os, socket, subprocess, time, urllib.request

from sandbox import FARLINE, conclude, farline, start, until


def shows():
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        client, peer = (f"http://127.0.0.1:{it.getsockname()[1]}" for it in (one, other))
    start("etcd", "--name=a", "--data-dir=etcd", f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
          f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=a={peer}",
          stderr=subprocess.DEVNULL)
    os.environ.update(FARLINE_CLUSTER=f"{client.replace('http', 'etcd')}/lab", FARLINE_SECRET_FILE=os.path.abspath("secret"))
    farline("secret")
    for machine in range(3):
        start(FARLINE, "node", "--nodes=3", f"--machine=m{machine}", "--memory=64MiB", stderr=subprocess.DEVNULL)
    until("the cluster serves", lambda: farline("status", check=False).returncode == 0)
    farline("table", "create", "t", "--records=1", "x:u64")

    def ask(call, request):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"{client}/v3/kv/{call}", json.dumps(request).encode(), 10))

    encode = lambda value: base64.b64encode(value).decode()
    both = {"key": encode(b"/farline/lab/map"), "range_end": encode(b"/farline/lab/map/")}
    held = ask("range", both)["kvs"]
    damaged = bytearray(base64.b64decode(held[0]["value"]))
    damaged[len(damaged) // 2] ^= 0x80
    held[0]["value"] = encode(damaged)
    ask("txn", {"success": [{"request_put": {"key": it["key"], "value": it["value"]}} for it in held]})
    time.sleep(10)
    # A restore must read the map from etcd, while a client would go to the nodes that it remembers.
    ended = farline("restore", check=False)
    print("10 s later, a restore says:", ended.stderr)
    return "damaged" in ended.stderr


conclude(shows)
